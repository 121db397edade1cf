package dev.stagewrite.benchmarks.suite;

import dev.stagewrite.cli.demo.Workload;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** A set of generated input tables. */
public enum Dataset {
  /** At scale 1, 880,000 shipments a day, which give 5 GB of events. */
  NIGHTLY("events shipments customers rates current_events previous_events"),
  /** At scale 1, TPC-H's scale factor 10. */
  TPCH("lineitem orders customer part partsupp supplier nation region"),
  /** At scale 1, 32 files of 160 MB. */
  REFERENCE("events rates");

  private final String tableNames;

  Dataset(String tableNames) {
    this.tableNames = tableNames;
  }

  List<String> listTables() {
    return List.of(tableNames.split(" ", -1));
  }

  /** Returns the prefix of a table's files, relative to the data's root. */
  String getTablePath(String table) {
    return name().toLowerCase(Locale.ROOT) + "/" + table;
  }

  /** Writes the missing files whose index is {@code shardIndex} modulo {@code shardCount}. */
  public void generateFiles(
      Environment environment, Location root, double scale, int shardIndex, int shardCount) {
    Location directory = root.resolve(name().toLowerCase(Locale.ROOT));
    List<GeneratedFile> files =
        switch (this) {
          case NIGHTLY ->
              new NightlyData(environment, directory, Math.round(880_000 * scale)).listFiles();
          case TPCH -> TpchData.listFiles(10 * scale);
          case REFERENCE -> listReferenceFiles((int) Math.max(1, Math.round(32 * scale)));
        };
    environment
        .parallelism()
        .withLimit(Math.max(1, Runtime.getRuntime().availableProcessors() / 2))
        .forEach(
            IntStream.range(0, files.size())
                .filter(index -> index % shardCount == shardIndex)
                .mapToObj(files::get)
                .toList(),
            file ->
                generateFile(
                    environment,
                    directory.resolve(GeneratedFile.formatPath(file.table(), file.index())),
                    file));
  }

  private static List<GeneratedFile> listReferenceFiles(int fileCount) {
    return IntStream.rangeClosed(0, fileCount)
        .mapToObj(
            index ->
                index == fileCount
                    ? new GeneratedFile(
                        "rates", 0, directory -> SqlResources.readSql("workload/generate_rates"))
                    : new GeneratedFile(
                        "events",
                        index,
                        directory ->
                            SqlResources.readSql("workload/generate_events")
                                .replace("getvariable('seed')", "42")
                                .replace("getvariable('file_index')", Integer.toString(index))
                                .replace(
                                    "getvariable('row_count')",
                                    Integer.toString(Workload.REFERENCE_ROWS_PER_FILE))))
        .toList();
  }

  private static void generateFile(Environment environment, Location location, GeneratedFile file) {
    if (environment.store().headObject(location).isPresent()) {
      return;
    }
    try (PlainDuckDb database = new PlainDuckDb()) {
      Path path = database.getDirectory().resolve("generated.parquet");
      database.execute(
          "SET threads = 1; SET memory_limit = '5GB'; COPY ("
              + file.source().prepareQuery(database.getDirectory())
              + "\n) TO "
              + Sql.quoteLiteral(path)
              + " (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 3, ROW_GROUP_SIZE 1048576)");
      environment.store().putObject(location, Payload.ofFile(path), WriteCondition.NONE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
