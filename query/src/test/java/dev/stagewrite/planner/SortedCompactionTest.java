package dev.stagewrite.planner;

import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compaction of a table whose manifests have no exact bounds of the first sort column. */
class SortedCompactionTest {
  private static final long TARGET_SIZE_BYTES = 100_000;

  private final Environment environment = Environment.fromVariables(Map.of());
  @TempDir private Path directory;
  private Location location;

  @BeforeEach
  void chooseLocation() {
    location = Location.of(directory.resolve("invoices"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
      digest::UUID; k; ASC
      {'v': if(id % 9 = 0, NULL, digest::UUID)}; k.v; DESC
      'https://example.com/invoices/' || digest; k; ASC
      repeat('é', 70) || digest; k; DESC
      unhex(repeat('00', 20) || digest); k; ASC
      if(id = 0, 'NaN'::DOUBLE, hash(digest)::DOUBLE - 9e18); k; ASC
      {'v': if(id % 9 = 0, NULL, if(id = 1, 'NaN'::FLOAT, hash(digest)::FLOAT)), 'd': digest}; k.v; DESC
      """)
  void removesOverlapAndThenRewritesNothing(String keySql, String column, String direction)
      throws SQLException {
    appendOverlappingFiles(keySql, column + " " + direction);
    String checksumSql = "SELECT sum(hash(id, k) >> 20)::BIGINT FROM files";
    long expectedChecksum = queryFiles(checksumSql);

    compactTable("first");
    List<Path> files = listFiles();
    compactTable("second");

    assertThat(listFiles()).hasSizeGreaterThan(2).containsExactlyInAnyOrderElementsOf(files);
    assertThat(queryFiles(checksumSql)).isEqualTo(expectedChecksum);
    assertThat(
            queryFiles(
                """
                SELECT count(*) FILTER (has_overlap) FROM (
                  SELECT min(%1$s) < lag(max(%1$s)) OVER (ORDER BY min(%1$s)) AS has_overlap
                  FROM files GROUP BY filename)"""
                    .formatted(column)))
        .isZero();
  }

  @Test
  void reportsDamagedFileByItsChecksum() throws IOException {
    appendOverlappingFiles("digest::UUID", "k");
    Path file = listFiles().get(0);
    byte[] content = Files.readAllBytes(file);
    Arrays.fill(content, 4, content.length / 2, (byte) 0);
    Files.write(file, content);

    assertFailure(() -> compactTable("first"), ErrorCode.CORRUPT_DATA, file.toString());
  }

  private void appendOverlappingFiles(String keySql, String sortBy) {
    for (int index = 0; index < 2; index++) {
      String sql =
          "SELECT id, %s AS k FROM (SELECT id, md5('%s-' || id) AS digest FROM range(15000) ids(id))"
              .formatted(keySql, index);
      runJob(
          QueryRequest.of("append-" + index, location, sql, Map.of())
              .withMode(WriteMode.APPEND)
              .withSortBy(sortBy));
    }
  }

  private void compactTable(String jobId) {
    runJob(QueryRequest.ofCompaction(jobId, location));
  }

  private void runJob(QueryRequest request) {
    JobRunner.runJob(
        requireNonNull(
            new QueryPlanner(environment, 1)
                .openJob(request.withTargetFileSizeBytes(TARGET_SIZE_BYTES))
                .job()),
        directory.resolve("scratch"),
        1);
  }

  private List<Path> listFiles() {
    TableMetadata metadata = Table.at(environment, location).loadHead().metadata();
    return SnapshotFiles.mapDataFiles(
        environment,
        metadata,
        metadata.currentSnapshot(),
        file -> Location.parse(file.location()).toPath());
  }

  private long queryFiles(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "WITH files AS (FROM read_parquet(%s, filename = true)) %s"
                    .formatted(Sql.quoteList(listFiles()), sql))) {
      result.next();
      return result.getLong(1);
    }
  }
}
