package dev.stagewrite.core.job;

import static dev.stagewrite.core.ErrorCode.INVALID_INPUT;
import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static dev.stagewrite.core.testing.TestTable.stageBatch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestTable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** Calls of the Java API that could otherwise publish wrong rows. */
class CallerMistakeTest {
  private final TestTable fixture = new TestTable();

  @Test
  void refusesAnotherDefinitionUnderUsedId() {
    Job job = fixture.stageJob("job", APPEND, "a", "b");
    assertThat(fixture.openJob("job", APPEND, 2).getPlanId()).isEqualTo(job.getPlanId());
    assertFailure(
        () -> fixture.openJob("job", APPEND, 1),
        INVALID_INPUT,
        "batchCount was '2' and is now '1'");
    assertFailure(() -> fixture.openJob("job", APPEND, 2, "region"), INVALID_INPUT, "partitionBy");
    assertFailure(
        () -> fixture.openJob("job", APPEND, addColumn(Types.DateType.get()), 2),
        INVALID_INPUT,
        "column scanned_at");
    assertFailure(() -> fixture.openJob("job", OVERWRITE, 2), INVALID_INPUT, "mode was 'append'");
    new Committer(job).commitJob();
    assertFailure(() -> fixture.openJob("job", OVERWRITE, 2), INVALID_INPUT, "mode was 'append'");
  }

  @Test
  void resumesAfterAnotherJobChangedTheSchema() {
    fixture.commitJob("base", APPEND, "a");
    Job job = fixture.openJob("job", APPEND, 1);
    Schema widened =
        new Schema(
            TestTable.SCHEMA.findField(1),
            Types.NestedField.optional(2, "amount", Types.LongType.get()));
    new Committer(fixture.openJob("widening", APPEND, widened, 0)).commitJob();
    assertThat(fixture.openJob("job", APPEND, 1).getPlanId()).isEqualTo(job.getPlanId());
    new Committer(fixture.openJob("adding", APPEND, addColumn(Types.DateType.get()), 0))
        .commitJob();
    assertThat(fixture.openJob("job", APPEND, 1).getPlanId()).isEqualTo(job.getPlanId());
    assertFailure(() -> fixture.openJob("job", APPEND, 2), INVALID_INPUT, "batchCount");
  }

  @Test
  void refusesFragmentOfAnotherTable() {
    Job job = fixture.openJob("job", APPEND, 2);
    Table otherTable =
        Table.at(fixture.table.getEnvironment(), Location.parse("s3://warehouse/other"));
    Job otherJob =
        requireNonNull(
            new JobOpener(otherTable)
                .openJob(
                    "job",
                    Map.of(),
                    head -> JobDefinition.of(APPEND, job.getPlan().definition(), 2))
                .job());
    Committer committer = new Committer(job);
    assertFailure(
        () -> committer.addFragment(stageBatch(otherJob, 0, "a")),
        INVALID_INPUT,
        "does not belong");
    assertFailure(
        () -> committer.addFragment(stageBatch(otherJob, 1)), INVALID_INPUT, "another job");
  }

  @Test
  void copiesReusedListAndBuffer() {
    Job job = fixture.openJob("job", APPEND, 1, "region");
    Attempt attempt = job.startAttempt(0);
    ByteBuffer buffer = ByteBuffer.allocate(2);
    List<ByteBuffer> partition = new ArrayList<>();
    for (String region : List.of("eu", "us")) {
      partition.add(buffer.put(0, region.getBytes(UTF_8)));
      attempt.writeFile(
          Payload.of(region.getBytes(UTF_8)), new FileMetrics(1, partition, List.of(), List.of()));
      partition.clear();
    }
    attempt.stageFragment();
    new Committer(job).commitJob();
    assertThat(
            fixture.readRows(
                fixture.loadIcebergTable().newScan().filter(Expressions.equal("region", "eu"))))
        .containsExactly("eu");
  }

  @Test
  void refusesTypeOfLaterFormatVersion() {
    fixture.commitJob("base", APPEND, "a");
    assertFailure(
        () -> fixture.openJob("job", APPEND, addColumn(Types.TimestampNanoType.withZone()), 1),
        INVALID_INPUT,
        "scanned_at",
        "v3");
  }

  private static Schema addColumn(Type type) {
    return TypeUtil.join(
        TestTable.SCHEMA, new Schema(Types.NestedField.optional(3, "scanned_at", type)));
  }
}
