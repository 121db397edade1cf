package dev.stagewrite.benchmarks.suite;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** The inputs of the nightly suite, with one file for each day. */
final class NightlyData {
  private static final int DAY_COUNT = 38;

  /** A correction or duplicate is ingested at most this many days after its event. */
  private static final int CORRECTION_DAY_COUNT = 3;

  private static final Duration SOURCE_TIMEOUT = Duration.ofMinutes(30);
  private final Environment environment;
  private final Location root;
  private final long shipmentsPerDay;

  NightlyData(Environment environment, Location root, long shipmentsPerDay) {
    this.environment = environment;
    this.root = root;
    this.shipmentsPerDay = shipmentsPerDay;
  }

  /** Returns the files; those that derive from others come last. */
  List<GeneratedFile> listFiles() {
    List<GeneratedFile> files =
        new ArrayList<>(List.of(defineFile("customers", 0), defineFile("rates", 0)));
    for (String table : List.of("events", "shipments")) {
      for (int day = 0; day < DAY_COUNT; day++) {
        files.add(defineFile(table, day));
      }
    }
    addDeduplicatedFiles("current_events", DAY_COUNT, files);
    addDeduplicatedFiles("previous_events", DAY_COUNT - 1, files);
    return files;
  }

  private GeneratedFile defineFile(String table, int day) {
    return new GeneratedFile(
        table,
        day,
        directory ->
            SqlResources.readSql("workload/nightly/generator/" + table)
                .replace("${shipments_per_day}", Long.toString(shipmentsPerDay))
                .replace("${customer_count}", Long.toString(Math.max(1, shipmentsPerDay / 20)))
                .replace("${day_index}", Integer.toString(day)));
  }

  private void addDeduplicatedFiles(String table, int dayCount, List<GeneratedFile> files) {
    for (int index = 0; index < dayCount; index++) {
      int day = index;
      files.add(
          new GeneratedFile(
              table, day, directory -> prepareDeduplication(day, dayCount, directory)));
    }
  }

  private String prepareDeduplication(int day, int dayCount, Path directory) throws IOException {
    List<Path> paths = new ArrayList<>();
    for (int index = day; index <= day + CORRECTION_DAY_COUNT && index < dayCount; index++) {
      Location source = root.resolve(GeneratedFile.formatPath("events", index));
      awaitObject(source);
      paths.add(
          Files.write(
              directory.resolve(index + ".parquet"), environment.store().readObject(source)));
    }
    // Equal to this day of deduplicate_events, which would sort every column of all these days.
    return """
    WITH day_events AS NOT MATERIALIZED (FROM read_parquet(%s))
    FROM day_events ANTI JOIN (
      SELECT event_id, ingested_at FROM read_parquet(%s) SEMI JOIN day_events USING (event_id)
      QUALIFY row_number() OVER (PARTITION BY event_id ORDER BY revision DESC, ingested_at DESC) > 1
    ) USING (event_id, ingested_at)
    ORDER BY ingested_at, event_id
    """
        .formatted(Sql.quoteLiteral(paths.get(0)), Sql.quoteList(paths));
  }

  /** Another thread or machine may still be generating the object. */
  private void awaitObject(Location location) throws IOException {
    Instant deadline = Instant.now().plus(SOURCE_TIMEOUT);
    while (environment.store().headObject(location).isEmpty()) {
      if (Instant.now().isAfter(deadline)) {
        throw new IOException(location + " was not generated within " + SOURCE_TIMEOUT);
      }
      environment.sleeper().sleep(Duration.ofSeconds(1));
    }
  }
}
