package dev.stagewrite.systemtests.promises;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.job.WriteMode;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One job of the load: its SQL, and the same query in Java as the independent source of expected
 * rows.
 *
 * @param factor makes the rows of each job different; it also selects the partition of a partition
 *     overwrite
 * @param isAggregate true for a GROUP BY, which needs an exchange between batches
 */
record JobSpecification(String jobId, WriteMode mode, int factor, boolean isAggregate) {
  /**
   * The first id of each input file. The repeated entries give byte-identical files and batches.
   */
  private static final int[] FIRST_IDS = {
    0, 10_000, 20_000, 30_000, 40_000, 50_000, 60_000, 70_000, 80_000, 10_000, 10_000, 20_000
  };

  private static final int REGION_COUNT = 3;
  private static final int KEY_COUNT = 20;

  /** Writes the input files, {@code 0.parquet} and so on, and returns their paths. */
  static List<Path> generateInputs(Path directory) throws SQLException {
    List<Path> files = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      for (int firstId : FIRST_IDS) {
        Path file = directory.resolve(files.size() + ".parquet");
        statement.execute(
            String.format(
                Locale.ROOT,
                "COPY (SELECT range AS id, range // 10000 %% %d AS region FROM range(%d, %d)) TO '%s'",
                REGION_COUNT,
                firstId,
                firstId + countRows(firstId),
                file.toString().replace("'", "''")));
        files.add(file);
      }
    }
    return files;
  }

  /** One batch's output exceeds 64 KiB, above which the store replicates a value as a body file. */
  private static int countRows(int firstId) {
    return firstId == 0 ? 6000 : 100;
  }

  String toSql() {
    String filter =
        "id % 7 <> "
            + factor % 7
            + (mode == WriteMode.OVERWRITE_PARTITIONS
                ? " AND region = " + factor % REGION_COUNT
                : "");
    String columns =
        isAggregate
            ? "id % "
                + KEY_COUNT
                + " AS item, sum(id * "
                + factor
                + ")::BIGINT AS amount, count(*)::VARCHAR AS note"
            : "id AS item, id * " + factor + " AS amount, md5(id::VARCHAR) AS note";
    return "SELECT '"
        + jobId
        + "' AS job, region, "
        + columns
        + " FROM events WHERE "
        + filter
        + (isAggregate ? " GROUP BY region, id % " + KEY_COUNT : "");
  }

  /** Computes the result of {@link #toSql} without a SQL engine. */
  Map<RowGroup, RowDigest> computeExpectedRows() {
    Map<RowGroup, RowDigest> groups = new HashMap<>();
    for (long region = 0; region < REGION_COUNT; region++) {
      if (mode != WriteMode.OVERWRITE_PARTITIONS || region == factor % REGION_COUNT) {
        groups.put(
            new RowGroup(jobId, region),
            computeRegion(region).reduce(RowDigest::addRows).orElseThrow());
      }
    }
    return groups;
  }

  private Stream<RowDigest> computeRegion(long region) {
    Stream<Long> ids =
        IntStream.of(FIRST_IDS)
            .filter(firstId -> firstId / 10_000 % REGION_COUNT == region)
            .boxed()
            .flatMap(firstId -> LongStream.range(firstId, firstId + countRows(firstId)).boxed())
            .filter(id -> id % 7 != factor % 7);
    if (!isAggregate) {
      return ids.map(
          id -> RowDigest.ofRow(jobId, region, id, id * factor, computeMd5(id.toString())));
    }
    return ids
        .collect(
            Collectors.groupingBy(
                id -> id % KEY_COUNT, Collectors.summarizingLong(id -> id * factor)))
        .entrySet()
        .stream()
        .map(
            key ->
                RowDigest.ofRow(
                    jobId,
                    region,
                    key.getKey(),
                    key.getValue().getSum(),
                    key.getValue().getCount()));
  }

  private static String computeMd5(String text) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("MD5").digest(text.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
