package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An untyped NULL takes the type of the table's column, also as a partition or sort key. */
class UntypedNullLayoutTest extends GuardedQueryTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          TIMESTAMP '2027-01-07 08:00' | NULL | day(v) | id
          TIMESTAMPTZ '2027-01-07 08:00' | NULL | bucket(4, v) | v
          DATE '2027-01-07' | NULL | month(v) | v
          TIME '08:00' | NULL | bucket(4, v) |
          1.5 | NULL | truncate(10, v) | v
          'a'::BLOB | NULL | truncate(1, v) | id
          {d: DATE '2027-01-07'} | {d: NULL} | year(v.d) | v.d
          {d: DATE '2027-01-07'} | NULL | year(v.d) | v.d
          """)
  void appendsRowsToTheNullPartition(
      String typedValue, String nullValue, String partitionField, @Nullable String sortBy) {
    fixture.addInput("t", "SELECT range AS id FROM range(3000)", 3);
    Table table =
        publishRows(
            fixture
                .createRequest("SELECT 0::BIGINT AS id, " + typedValue + " AS v")
                .withPartitionBy(List.of(partitionField))
                .withSortBy(sortBy));
    String sql = "SELECT id, " + nullValue + " AS v FROM t";

    publishRows(
        QueryRequest.of("append", table.getLocation(), sql, fixture.createRequest(sql).inputs())
            .withMode(WriteMode.APPEND)
            .withBatchSizeBytes(0L)
            .withTargetFileSizeBytes(4_000));

    assertThat(queryRows(table, "SELECT count(*), count(DISTINCT id) FROM t"))
        .containsExactly("3001|3000");
  }
}
