package dev.stagewrite.query.inspect;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.ScratchDirectory;
import dev.stagewrite.query.input.FetchedInput;
import dev.stagewrite.query.input.InputFetcher;
import dev.stagewrite.query.input.InputFile;
import dev.stagewrite.query.input.PinnedInput;
import dev.stagewrite.query.input.parquet.ParquetFooter;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.iceberg.Schema;
import org.jspecify.annotations.Nullable;

/** Compares data files with their manifest entries, and sums their rows. Thread-safe. */
final class FileVerifier {
  private final Environment environment;
  private final Schema schema;
  private final Map<Location, RecordedFile> recordedFiles;
  private final Consumer<String> problems;

  /**
   * What the table's metadata states about a file. {@code crc32c} is null if its record is
   * unreadable.
   */
  record RecordedFile(Location location, long sizeBytes, long rowCount, @Nullable Integer crc32c) {}

  FileVerifier(
      Environment environment, Schema schema, List<RecordedFile> files, Consumer<String> problems) {
    this.environment = environment;
    this.schema = schema;
    this.problems = problems;
    this.recordedFiles = new HashMap<>();
    for (RecordedFile file : files) {
      if (recordedFiles.put(file.location(), file) != null) {
        problems.accept(file.location() + " is listed twice");
      }
    }
  }

  /** Verifies a few files, and returns the checksum of the rows of those that are intact. */
  RowChecksum verifyFiles(Engine engine, List<InputFile> files) {
    PinnedInput input = PinnedInput.ofIceberg("t", schema, files);
    try (FetchedInput fetched =
        new InputFetcher(environment, ScratchDirectory.getDefaultRoot())
            .fetchInput(input, input.listColumnNames(), this::verifyFile)) {
      try {
        return RowChecksum.compute(engine, fetched.getSelectSql(), input.columns());
      } catch (StagewriteException e) {
        throw fetched.explainFailure(e);
      }
    } catch (StagewriteException e) {
      reportDamage(e, problems);
      return RowChecksum.EMPTY;
    }
  }

  /**
   * Reports missing or corrupt content as a problem. Any other failure, such as an outage, says
   * nothing about the table and is thrown.
   */
  static void reportDamage(StagewriteException failure, Consumer<String> problems) {
    if (failure.getCode() != ErrorCode.OBJECT_CHANGED
        && failure.getCode() != ErrorCode.INVALID_INPUT) {
      throw failure;
    }
    problems.accept(StagewriteException.describeFailure(failure));
  }

  private Optional<ParquetFooter> verifyFile(InputFile file) {
    RecordedFile recorded = requireNonNull(recordedFiles.get(file.location()));
    try {
      ObjectInfo object =
          environment
              .store()
              .headObject(file.location())
              .orElseThrow(
                  () -> StagewriteException.ofInvalidInput("%s does not exist", file.location()));
      requireEqual(file, "sizeBytes", object.sizeBytes(), recorded.sizeBytes());
      ParquetFooter footer =
          ParquetFooter.read(environment.store(), file.location(), object.etag(), file.sizeBytes());
      if (recorded.crc32c() != null) {
        requireEqual(
            file,
            "crc32c",
            HexFormat.of().toHexDigits(footer.computeCrc32c()),
            HexFormat.of().toHexDigits(recorded.crc32c().intValue()));
      }
      requireEqual(file, "rowCount", footer.getMetadata().getNum_rows(), recorded.rowCount());
      return Optional.of(footer);
    } catch (StagewriteException e) {
      reportDamage(e, problems);
      return Optional.empty();
    }
  }

  private static void requireEqual(
      InputFile file, String property, Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw StagewriteException.ofInvalidInput(
          "%s has %s=%s; expected %s", file.location(), property, actual, expected);
    }
  }
}
