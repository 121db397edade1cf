package dev.stagewrite.query.inspect;

import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.query.ParquetImporter;
import java.nio.file.Path;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Compares the files of a repeated {@code job stage} with the staged batch. */
public final class StagedRowComparer {
  private StagedRowComparer() {}

  /**
   * Returns whether local Parquet files have the rows of {@code stagedFiles}, which were written
   * for {@code schema}, in any order.
   */
  public static boolean hasSameRows(
      Engine engine,
      List<Path> files,
      Environment environment,
      Schema schema,
      List<InputFile> stagedFiles) {
    PinnedInput staged = PinnedInput.ofIceberg("staged", schema, List.of());
    RowChecksum expected = new RowChecksum(0, 0);
    for (InputFile file : stagedFiles) {
      try (FetchedInput fetched =
          new InputFetcher(environment, ScratchDirectory.getDefaultRoot())
              .fetchInput(staged.withFiles(List.of(file)), staged.listColumnNames())) {
        expected =
            expected.addRows(RowChecksum.compute(engine, fetched.getSelectSql(), staged.columns()));
      }
    }
    boolean hasNanoseconds =
        TypeUtil.find(schema, Types.TimestampNanoType.class::isInstance) != null;
    return ParquetImporter.mapFiles(
            files,
            schema,
            hasNanoseconds,
            sql -> RowChecksum.compute(engine, sql, staged.columns()))
        .stream()
        .reduce(new RowChecksum(0, 0), RowChecksum::addRows)
        .equals(expected);
  }
}
