package dev.stagewrite.systemtests.readers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Independent readers must get the query's rows from a table on the bundled store, in every
 * encoding.
 */
class PublishedTableTest {
  /**
   * Each column has distinct, repeated and NULL values, so that pages use a dictionary first and
   * then another encoding.
   */
  private static final String SQL =
      """
      SELECT id::INT AS id, n % 2 = 0 AS flag, (n % 4294967296 - 2147483648)::INT AS small, n AS large,
        (n / 8)::FLOAT AS single, n / 8 AS ratio, ((n % 999999999) * 0.01)::DECIMAL(9, 2) AS fee,
        (n * 0.01)::DECIMAL(18, 2) AS amount, (-n::HUGEINT * n * 0.01)::DECIMAL(38, 2) AS total,
        DATE '1950-01-01' + (n % 40000)::INT AS date, make_timestamp(n)::TIME AS time,
        make_timestamp(n) AS local_time, make_timestamp(n)::TIMESTAMPTZ AS instant,
        'é' || n AS "text with space", md5(n::VARCHAR)::UUID AS uuid, unhex(md5(n::VARCHAR)) AS digest, NULL::VARCHAR AS empty,
        CASE WHEN id % 7 > 0 THEN list_slice([n, NULL, id], 1, id % 4) END AS items,
        CASE WHEN id % 5 > 0 THEN {'name': n::VARCHAR, 'tags': [[id], [], NULL]} END AS detail,
        CASE WHEN id % 3 > 0 THEN MAP {'k' || id: [n], 'other': NULL} END AS attributes,
        [{'value': n}, NULL] AS structs
      FROM (
        SELECT id, CASE WHEN id % 11 > 0 THEN (md5_number(
          (CASE WHEN id < 15000 THEN id % 40 ELSE id END)::VARCHAR) % 1000000000000000)::BIGINT END AS n
        FROM range(31000) r(id))""";

  @TempDir private Path directory;

  @Test
  void everyReaderGetsTheRowsOfTheQuery() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.start(directory.resolve("cluster"), new ClusterSize(1, 1, 1, 1));
        Engine engine = new Engine(directory, 1)) {
      Environment environment = Environment.fromVariables(cluster.getVariables());
      TestTable table = new TestTable("all types", "s3://warehouse/all-types", SQL, false);
      table.publishRows(environment, engine, spec -> spec, 30_900);

      List<Record> records =
          TestTable.readRecords(table.loadIcebergTable(environment), Expressions.alwaysTrue());
      records.sort(Comparator.comparing(record -> record.get(0, Integer.class)));
      List<Object> expectedRows =
          engine.query(
              "SELECT t FROM (" + SQL + ") t ORDER BY id", row -> normalizeValue(row.getObject(1)));
      assertThat(records).hasSameSizeAs(expectedRows);
      for (int index = 0; index < records.size(); index++) {
        assertThat(normalizeValue(records.get(index))).isEqualTo(expectedRows.get(index));
      }

      TestTable.checkPythonReaders(
          List.of(table, publishVectors(cluster, environment)), cluster.getVariables(), directory);
    }
  }

  /**
   * Returns a partitioned table with merged deletion vectors, which Iceberg's reader has checked.
   */
  private static TestTable publishVectors(LocalCluster cluster, Environment environment)
      throws IOException {
    TestTable table =
        new TestTable(
            "deletion vectors",
            "s3://warehouse/vectors",
            "SELECT range AS id, range % 2 AS part, if(range % 7 = 0, -range, range) AS v FROM range(1000) WHERE range % 5 > 0",
            false);
    QueryRequest load =
        QueryRequest.of(
                "load",
                Location.parse(table.location()),
                "SELECT range AS id, range % 2 AS part, range AS v FROM range(1000)",
                Map.of())
            .withPartitionBy(List.of("part"))
            .withProperties(
                Map.of(
                    "format-version",
                    "3",
                    "write.delete.mode",
                    "merge-on-read",
                    "write.update.mode",
                    "merge-on-read"));
    CoordinatorClient client =
        CoordinatorClient.fromVariables(cluster.getVariables()).orElseThrow();
    Stream.of(
            load,
            QueryRequest.of(
                    "update",
                    load.table(),
                    "UPDATE stagewrite_target SET v = -v WHERE id % 7 = 0",
                    Map.of())
                .withMode(WriteMode.MERGE),
            QueryRequest.ofDelete("delete", load.table(), "id % 5 = 0"))
        .forEach(request -> client.runJob(new JobSubmission(request, 0, 0), progress -> {}));

    org.apache.iceberg.Table iceberg = table.loadIcebergTable(environment);
    assertThat(iceberg.currentSnapshot().summary()).containsEntry("total-delete-files", "4");
    assertThat(TestTable.readRecords(iceberg, Expressions.alwaysTrue()))
        .extracting(record -> record.getField("v"))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, 1000)
                .filter(id -> id % 5 > 0)
                .map(id -> id % 7 == 0 ? -id : id)
                .boxed()
                .toList());
    return table;
  }

  /** Converts a value of Iceberg or of JDBC to a form that both share. */
  private static Object normalizeValue(Object value) throws SQLException {
    if (value instanceof Record record) {
      return normalizeValue(IntStream.range(0, record.size()).mapToObj(record::get).toList());
    }
    if (value instanceof java.sql.Struct struct) {
      return normalizeValue(Arrays.asList(struct.getAttributes()));
    }
    if (value instanceof java.sql.Array array) {
      return normalizeValue(Arrays.asList((Object[]) array.getArray()));
    }
    if (value instanceof Map<?, ?> map) {
      return normalizeValue(List.of(map.keySet(), map.values()));
    }
    if (value instanceof Collection<?> elements) {
      List<Object> normalized = new ArrayList<>();
      for (Object element : elements) {
        normalized.add(normalizeValue(element));
      }
      return normalized;
    }
    if (value instanceof java.sql.Blob blob) {
      return ByteBuffer.wrap(blob.getBytes(1, (int) blob.length()));
    }
    if (value instanceof java.sql.Timestamp timestamp) {
      return timestamp.toLocalDateTime();
    }
    return value instanceof java.time.OffsetDateTime time ? time.toInstant() : value;
  }
}
