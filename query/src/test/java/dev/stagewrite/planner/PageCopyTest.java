package dev.stagewrite.planner;

import static dev.stagewrite.planner.LayoutAssertions.listFiles;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.TableVerifier;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compacts files whose pages are large enough to be copied. */
class PageCopyTest {
  private final List<String> appendedQueries = new ArrayList<>();
  private QueryFixture fixture;
  private Table table;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws SQLException {
    fixture = new QueryFixture(directory);
    table = Table.at(fixture.getEnvironment(), fixture.createRequest("SELECT 1").table());
  }

  @AfterEach
  void closeFixture() throws SQLException {
    fixture.close();
  }

  @Test
  void copiesPlainColumnsBesideTheEncodedOnes() {
    for (int index = 0; index < 2; index++) {
      appendRows(
          """
          SELECT {'id': -i, 'legs': [i]} AS route, i AS id, i %% 2 AS part, 'status ' || i %% 5 AS status,
            (-i)::INT AS negative, if(i %% 11 = 0, NULL, md5(i::VARCHAR)) AS text, repeat('é', 70) || i AS long_text,
            unhex(md5(i::VARCHAR)) AS bytes, (i * 1000003 - 1e10)::DECIMAL(18, 2) AS amount, i::DECIMAL(30, 2) AS wide,
            to_timestamp(i * 977) AS time, if(i = 7, 'nan'::DOUBLE, i / 3) AS ratio
          FROM range(%s, %s) t(i)"""
              .formatted(21_001 * index, 21_001 * (index + 1)),
          "part");
    }

    assertThat(compactAndListCopiedColumns())
        .contains("id", "negative", "text", "long_text", "bytes", "amount", "time")
        .doesNotContain("status", "part");
    assertThat(listFiles(table)).hasSize(2);
  }

  @Test
  void endsARowGroupOnlyWhereACopiedOneEnds() {
    for (int index = 0; index < 3; index++) {
      appendRows(
          "SELECT range * 3 + %s AS id, range %% 7 AS code FROM range(%s)"
              .formatted(index, index < 2 ? 530_001 : 20_000));
    }

    assertThat(compactAndListCopiedColumns()).contains("id");
    assertThat(listFiles(table))
        .singleElement()
        .satisfies(file -> assertThat(file.splitOffsets()).hasSize(2));
  }

  @Test
  void copiesEveryColumnInSeveralBatches() {
    for (int index = 0; index < 8; index++) {
      appendRows(
          "SELECT range AS id, md5(range::VARCHAR) AS text FROM range(%s, %s)"
              .formatted(5000 * index, 5000 * (index + 1)));
    }

    assertThat(compactAndListCopiedColumns(createCompaction().withTargetFileSizeBytes(320_000L)))
        .containsExactlyInAnyOrder("id", "text");
    assertThat(listFiles(table)).hasSizeBetween(2, 4);
  }

  @Test
  void encodesAColumnWhoseTypeWasWidened() {
    for (String start : List.of("0", "20000")) {
      appendRows(
          "SELECT (range + "
              + start
              + ")::INT AS id, md5(id::VARCHAR) AS text, 0 AS part FROM range(20000)",
          "part");
    }
    appendRows("SELECT 5000000000 AS id, '' AS text, 1 AS part, 'new' AS added", "part");

    assertThat(compactAndListCopiedColumns()).contains("text").doesNotContain("id");
  }

  @Test
  void encodesSmallPagesAgain() {
    appendRows("SELECT md5(range::VARCHAR) AS text FROM range(300)");
    appendRows("SELECT md5(range::VARCHAR) AS text FROM range(300, 600)");

    assertThat(compactAndListCopiedColumns()).isEmpty();
  }

  private void appendRows(String sql, String... partitionBy) {
    appendedQueries.add(sql);
    fixture.runJob(
        fixture.openJob(
            QueryRequest.of("append-" + appendedQueries.size(), table.getLocation(), sql, Map.of())
                .withMode(WriteMode.APPEND)
                .withPartitionBy(List.of(partitionBy))),
        1);
  }

  private QueryRequest createCompaction() {
    return QueryRequest.ofCompaction("compact", table.getLocation());
  }

  private List<String> compactAndListCopiedColumns() {
    return compactAndListCopiedColumns(createCompaction());
  }

  /** Checks the rows and the statistics, and returns the columns whose stored size is unchanged. */
  private List<String> compactAndListCopiedColumns(QueryRequest compaction) {
    Map<String, Long> previousSizes = sumColumnSizes();
    fixture.runJob(fixture.openJob(compaction), 1);

    new TableVerifier(fixture.getEnvironment())
        .verifyTable(table.getLocation(), null, false)
        .requireValid();
    // A copy has the current schema in every file.
    fixture.setInput("compacted", table.getLocation());
    Job copy = fixture.openJob(fixture.createRequest("FROM compacted").withBatchSizeBytes(null));
    fixture.runJob(copy, 1);
    fixture.assertSameRows(copy.getTable(), String.join(" UNION ALL BY NAME ", appendedQueries));
    return sumColumnSizes().entrySet().stream()
        .filter(previousSizes.entrySet()::contains)
        .map(Map.Entry::getKey)
        .toList();
  }

  private Map<String, Long> sumColumnSizes() {
    Schema schema = table.loadHead().metadata().schema();
    return listFiles(table).stream()
        .flatMap(file -> file.columnSizes().entrySet().stream())
        .collect(
            Collectors.toMap(
                entry -> schema.findColumnName(entry.getKey()), Map.Entry::getValue, Long::sum));
  }
}
