package dev.stagewrite.query.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.parquet.encoder.OutputTypes;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Verification does not trust what manifests and footers state about the rows. */
class ManifestEntryVerificationTest {
  private static final String ROWS_SQL =
      "FROM (VALUES (1, '-0.0'::DOUBLE), (1, NULL), (1, 'nan')) t(depot, fee)";
  private static final String FIELD_IDS = "{depot: 1, fee: 2}";

  private final Environment environment = Environment.of(new LocalObjectStore());
  @TempDir private Path root;

  private byte[] writeParquet(String sql, String options) throws IOException {
    try (Engine engine = new Engine(root, 1)) {
      Path path = engine.getDirectory().resolve("file.parquet");
      engine.execute("COPY (" + sql + ") TO " + Sql.quoteLiteral(path) + " (" + options + ")");
      return Files.readAllBytes(path);
    }
  }

  private String verifyEntry(String partitionBy, String fieldIds, FileMetrics metrics)
      throws IOException {
    Table table = Table.at(environment, Location.of(Files.createTempDirectory(root, "table")));
    Schema schema;
    try (Engine engine = new Engine(root, 1)) {
      schema = OutputTypes.toSchema(engine, ROWS_SQL);
    }
    Job job =
        new JobOpener(table)
            .openJob(
                "job",
                Map.of(),
                head ->
                    JobDefinition.of(
                        WriteMode.APPEND,
                        SchemaAssigner.assignDefinition(
                            schema, List.of(partitionBy), WriteMode.APPEND, head),
                        1))
            .job();
    Attempt attempt = job.startAttempt(0);
    attempt.writeFile(Payload.of(writeParquet(ROWS_SQL, "FIELD_IDS " + fieldIds)), metrics);
    attempt.stageFragment();
    new Committer(job).commitJob();
    return String.join(
        "\n",
        new TableVerifier(environment).verifyTable(table.getLocation(), null, false).problems());
  }

  private String verifyColumn(FileMetrics.Column column) throws IOException {
    return verifyEntry(
        "depot",
        FIELD_IDS,
        new FileMetrics(3, List.of(encodeInteger(1)), List.of(column), List.of(4L)));
  }

  private static FileMetrics createMetrics(int partition, Long... splitOffsets) {
    return new FileMetrics(3, List.of(encodeInteger(partition)), List.of(), List.of(splitOffsets));
  }

  private static ByteBuffer encodeInteger(int value) {
    return Conversions.toByteBuffer(Types.IntegerType.get(), value);
  }

  @Test
  void reportsWrongPartitionsOffsetsAndFieldIds() throws IOException {
    assertThat(verifyEntry("depot", FIELD_IDS, createMetrics(1 << 24)))
        .contains("depot=1; expected 16777216");
    assertThat(verifyEntry("bucket(16, depot)", FIELD_IDS, createMetrics(1)))
        .contains("=4; expected 1");
    assertThat(verifyEntry("depot", FIELD_IDS, createMetrics(1, 90L)))
        .contains("splitOffsets=[4]; expected [90]");
    assertThat(verifyEntry("depot", "{depot: 2, fee: 1}", createMetrics(1)))
        .contains("'depot' with fieldId=2");
    assertThat(verifyEntry("depot", "{depot: 1}", createMetrics(1)))
        .contains("'fee' with fieldId=none");
  }

  @Test
  void reportsWrongBoundsAndCounts() throws IOException {
    assertThat(
            verifyColumn(
                new FileMetrics.Column(1, null, 3L, 0L, null, encodeInteger(0), encodeInteger(1))))
        .isEmpty();
    assertThat(
            verifyColumn(
                new FileMetrics.Column(1, null, 2L, 0L, null, encodeInteger(2), encodeInteger(0))))
        .contains("valueCount=3; expected 2", "lower bound 2", "upper bound 0");
    assertThat(
            verifyColumn(new FileMetrics.Column(2, null, 3L, 0L, 0L, ByteBuffer.allocate(8), null)))
        .contains(
            "nullCount=1; expected 0",
            "nanCount=1; expected 0",
            "-0.0, outside its lower bound 0.0");
    assertThat(
            verifyColumn(
                new FileMetrics.Column(1, null, 3L, 0L, null, ByteBuffer.allocate(1), null)))
        .contains("not of its column's type");
  }

  private VerificationReport runAndVerify(String sql, byte[] input, String... partitionBy)
      throws IOException {
    Location table = Location.of(root.resolve("table"));
    Location file = Location.of(Files.write(root.resolve("input.parquet"), input));
    QueryRequest request =
        QueryRequest.of("job", table, sql, Map.of("events", List.of(file)))
            .withPartitionBy(List.of(partitionBy));
    JobRunner.runJob(new QueryPlanner(environment).openJob(request).job(), root, 1);
    return new TableVerifier(environment).verifyTable(table, null, true);
  }

  @Test
  void acceptsTheMetricsOfEveryType() throws IOException {
    String sql =
        """
        SELECT id, id > 0 AS flag, nullif(id, 0)::FLOAT AS ratio, (id / 4)::DECIMAL(30,2) AS amount, repeat('é', 40) || id AS text,
          encode(text) AS bytes, md5(text)::UUID AS uuid, make_timestamp(id * 999999999999) AS local, local::TIMESTAMPTZ AS instant,
          local::DATE AS date, local::TIME AS time, CASE WHEN id > 0 THEN {'file': nullif(id, 1), 'l': [id]} END AS file FROM events
        """;
    byte[] input = writeParquet("SELECT range AS id FROM range(-3, 4)", "FORMAT parquet");
    assertThat(
            runAndVerify(
                    sql,
                    input,
                    "flag",
                    "bucket(2, uuid)",
                    "truncate(2, bytes)",
                    "truncate(3, text)",
                    "year(instant)",
                    "bucket(2, time)",
                    "truncate(100, amount)",
                    "month(date)")
                .problems())
        .isEmpty();
  }

  @Test
  void rerunFindsRowsThatFalseStatisticsHid() throws IOException {
    String file =
        new String(
            writeParquet(
                "FROM (VALUES ('lane-1'), ('lane-9')) t(lane)", "COMPRESSION uncompressed"),
            StandardCharsets.ISO_8859_1);
    int pageEnd = file.indexOf("lane-9") + 1;
    byte[] input =
        (file.substring(0, pageEnd) + file.substring(pageEnd).replace("lane-9", "lane-2"))
            .getBytes(StandardCharsets.ISO_8859_1);
    VerificationReport report = runAndVerify("FROM events WHERE lane > 'lane-5'", input);
    assertThat(List.of(report.rowCount(), report.rerun().rowCount())).containsExactly(0L, 1L);
  }
}
