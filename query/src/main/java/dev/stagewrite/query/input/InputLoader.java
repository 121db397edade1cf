package dev.stagewrite.query.input;

import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Makes a pinned input visible to SQL under its name. */
public final class InputLoader {
  private InputLoader() {}

  /**
   * Fetches {@code columnNames} of the input's files into the new {@code directory}, and creates or
   * replaces the input's view.
   */
  public static void loadInput(
      Environment environment,
      Engine engine,
      PinnedInput input,
      Set<String> columnNames,
      Path directory) {
    List<Path> paths =
        IntStream.range(0, input.files().size())
            .mapToObj(index -> directory.resolve(index + ".parquet"))
            .toList();
    try {
      Files.createDirectories(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    environment
        .parallelism()
        .withLimit(8)
        .forEachIndex(
            paths.size(),
            index ->
                ParquetFetcher.fetchColumns(
                    environment, input.files().get(index), columnNames, paths.get(index)));
    engine.execute(
        "CREATE OR REPLACE VIEW "
            + Sql.quoteIdentifier(input.name())
            + " AS FROM read_parquet("
            + Sql.quoteList(paths)
            + ", hive_partitioning = false)");
  }
}
