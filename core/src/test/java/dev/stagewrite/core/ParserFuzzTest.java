package dev.stagewrite.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.Fuzzer;
import dev.stagewrite.core.testing.ReleasedFormat;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class ParserFuzzTest {
  private static final int CASE_COUNT = 5000;

  @Test
  void parsesLocationsIdempotently() {
    assertThat(
            Fuzzer.fuzzText(
                List.of("s3://bucket/a/b", "s3a://bucket", "file:///a/../b", "file:/a", "a/b"),
                "/:.% \0\ns3#?*",
                CASE_COUNT,
                text -> {
                  Location location = Location.parse(text);
                  assertThat(Location.parse(location.uri())).as(text).isEqualTo(location);
                }))
        .isBetween(1, CASE_COUNT - 1);
  }

  @Test
  void acceptsOrRefusesPartitionFields() {
    Schema schema =
        new Schema(
            Types.NestedField.optional(1, "a", Types.LongType.get()),
            Types.NestedField.optional(2, "t", Types.TimestampType.withZone()),
            Types.NestedField.optional(3, "a,b", Types.StringType.get()),
            Types.NestedField.optional(4, "t_day", Types.StringType.get()));
    assertThat(
            Fuzzer.fuzzText(
                List.of(
                    "bucket(16, a),day(t)",
                    "truncate(2147483647,\"a,b\")",
                    "a,\"a,b\",t_day",
                    "hour(t),year(t)"),
                "(),\" at09-\n",
                CASE_COUNT,
                text ->
                    SchemaAssigner.assignDefinition(
                        schema, List.of(text), WriteMode.OVERWRITE, Optional.empty())))
        .isBetween(1, CASE_COUNT - 1);
  }

  @Test
  void decodesWholeJobStateOrRefusesIt() {
    String sample =
        new String(
            ReleasedFormat.encodeRecord(
                1,
                new JobState(
                    JobState.Status.ABORTED,
                    1,
                    "plan",
                    "hash",
                    List.of(),
                    "options",
                    2,
                    3,
                    null,
                    null,
                    "reason",
                    null,
                    false,
                    null)),
            UTF_8);
    assertThat(
            Fuzzer.fuzzText(
                List.of(sample),
                "{}[]\":,n09-.e",
                CASE_COUNT,
                text -> {
                  JobState state = JobState.FORMAT.decodeRecord(text.getBytes(UTF_8), "state");
                  assertThat(
                          Arrays.asList(
                              state.status(),
                              state.planId(),
                              state.planHash(),
                              state.optionsHash()))
                      .as(text)
                      .doesNotContainNull();
                }))
        .isBetween(1, CASE_COUNT - 1);
  }

  @Test
  void namesFragmentRecordWithoutFiles() {
    byte[] content =
        "{\"formatVersion\":1,\"value\":{\"batchIndex\":0,\"attemptId\":\"a\"}}".getBytes(UTF_8);
    assertThatThrownBy(() -> Fragment.FORMAT.decodeRecord(content, "fragments/0"))
        .hasMessageContainingAll("fragments/0 is corrupt", "files is missing");
  }
}
