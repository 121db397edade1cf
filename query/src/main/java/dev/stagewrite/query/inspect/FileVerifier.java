package dev.stagewrite.query.inspect;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.parquet.ParquetFooter;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** Compares data files with their manifest entries, and sums their rows. Thread-safe. */
final class FileVerifier {
  private final Environment environment;
  private final Path scratchRoot;
  private final Schema schema;
  private final List<Schema> allSchemas;
  private final MetricsVerifier metricsVerifier;
  private final Consumer<String> problems;

  /**
   * What the table's metadata states about a file. {@code crc32c} is null if its record is
   * unreadable.
   */
  record RecordedFile(
      Location location,
      long sizeBytes,
      @Nullable Integer crc32c,
      PartitionSpec spec,
      FileMetrics metrics) {}

  /** A file is read with {@code schema}, and was written with one of {@code allSchemas}. */
  FileVerifier(
      Environment environment,
      Path scratchRoot,
      Schema schema,
      List<Schema> allSchemas,
      Consumer<String> problems) {
    this.environment = environment;
    this.scratchRoot = scratchRoot;
    this.schema = schema;
    this.allSchemas = allSchemas;
    this.metricsVerifier = new MetricsVerifier(schema);
    this.problems = problems;
  }

  /** Verifies a file, and returns the checksum of its rows if they can be read. */
  RowChecksum verifyFile(Engine engine, RecordedFile file) {
    PinnedInput input =
        PinnedInput.ofIceberg(
            PinnedInput.TABLE_NAME,
            schema,
            List.of(new InputFile(file.location(), file.sizeBytes(), null)));
    try (FetchedInput fetched =
        new InputFetcher(environment, scratchRoot)
            .fetchInput(
                input, input.listColumnNames(), unused -> Optional.of(verifyFooter(file)))) {
      try {
        metricsVerifier.verifyMetrics(
            engine,
            fetched.getSelectSql(),
            file.spec(),
            file.metrics(),
            problem -> problems.accept(file.location() + " has " + problem));
        return RowChecksum.compute(engine, fetched.getSelectSql(), input.columns());
      } catch (StagewriteException e) {
        throw fetched.explainFailure(e);
      } catch (BufferUnderflowException | IndexOutOfBoundsException | UncheckedIOException e) {
        throw StagewriteException.ofInvalidInput(
            "%s has a bound or a partition value that is not of its column's type: %s",
            file.location(), e);
      }
    } catch (StagewriteException e) {
      reportDamage(e, problems);
      return RowChecksum.EMPTY;
    }
  }

  /** Reads each file of {@code input} with and without its delete files. */
  RowChecksum sumDeletedRows(Engine engine, PinnedInput input) {
    RowChecksum rows = RowChecksum.EMPTY;
    try {
      for (InputFile file : input.files()) {
        rows =
            rows.addRows(computeChecksum(engine, input.withFiles(List.of(file.withDeletes(null)))))
                .subtractRows(computeChecksum(engine, input.withFiles(List.of(file))));
      }
    } catch (StagewriteException e) {
      reportDamage(e, problems);
    }
    return rows;
  }

  private RowChecksum computeChecksum(Engine engine, PinnedInput input) {
    try (FetchedInput fetched =
        new InputFetcher(environment, scratchRoot).fetchInput(input, input.listColumnNames())) {
      try {
        return RowChecksum.compute(engine, fetched.getSelectSql(), input.columns());
      } catch (StagewriteException e) {
        throw fetched.explainFailure(e);
      }
    }
  }

  /**
   * Reports missing or corrupt content as a problem. Any other failure, such as an outage, says
   * nothing about the table and is thrown.
   */
  static void reportDamage(StagewriteException failure, Consumer<String> problems) {
    if (failure.getCode() != ErrorCode.OBJECT_CHANGED
        && failure.getCode() != ErrorCode.CORRUPT_DATA
        && failure.getCode() != ErrorCode.INVALID_INPUT) {
      throw failure;
    }
    problems.accept(StagewriteException.describeFailure(failure));
  }

  /** A response to HEAD has no error code, so only a GET tells absence from a gateway's 404. */
  private StagewriteException explainAbsence(Location location) {
    return environment.store().getBoundedObject(location, 0).isEmpty()
        ? StagewriteException.ofInvalidInput("%s does not exist", location)
        : StagewriteException.of(
            ErrorCode.STORE_UNAVAILABLE, "HEAD %s answered 404, but the object exists", location);
  }

  private ParquetFooter verifyFooter(RecordedFile file) {
    ObjectInfo object =
        environment
            .store()
            .headObject(file.location())
            .orElseThrow(() -> explainAbsence(file.location()));
    requireEqual(file, "sizeBytes", object.sizeBytes(), file.sizeBytes());
    ParquetFooter footer =
        ParquetFooter.read(environment.store(), file.location(), object.etag(), file.sizeBytes());
    if (file.crc32c() != null) {
      requireEqual(
          file,
          "crc32c",
          HexFormat.of().toHexDigits(footer.computeCrc32c()),
          HexFormat.of().toHexDigits(file.crc32c().intValue()));
    }
    requireEqual(file, "rowCount", footer.getMetadata().getNum_rows(), file.metrics().rowCount());
    List<Long> offsets =
        footer.getMetadata().getRow_groups().stream()
            .filter(group -> group.getNum_rows() > 0)
            .map(ParquetFooter::getOffset)
            .sorted()
            .toList();
    if (!file.metrics().splitOffsets().isEmpty()) {
      requireEqual(file, "splitOffsets", offsets, file.metrics().splitOffsets());
    }
    footer.getMetadata().getSchema().stream()
        .skip(1)
        .forEach(element -> verifyFieldId(file, element));
    return QueryRerun.removeStatistics(footer);
  }

  /** The repeated group of a list or a map has no id, and writers name a list's element freely. */
  private void verifyFieldId(RecordedFile file, SchemaElement element) {
    boolean isValid =
        element.isSetField_id()
            ? MetadataColumns.isMetadataColumn(element.getField_id())
                || allSchemas.stream()
                    .map(candidate -> candidate.findField(element.getField_id()))
                    .filter(Objects::nonNull)
                    .map(Types.NestedField::name)
                    .anyMatch(
                        name ->
                            name.equals("element")
                                || name.equalsIgnoreCase(element.getName())
                                || AvroSchemaUtil.makeCompatibleName(name)
                                    .equals(element.getName()))
            : !element.isSetType();
    if (!isValid) {
      throw StagewriteException.ofInvalidInput(
          "%s has the column '%s' with fieldId=%s, which is not the id of that column in the table",
          file.location(),
          element.getName(),
          element.isSetField_id() ? element.getField_id() : "none");
    }
  }

  private static void requireEqual(
      RecordedFile file, String property, Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw StagewriteException.ofInvalidInput(
          "%s has %s=%s; expected %s", file.location(), property, actual, expected);
    }
  }
}
