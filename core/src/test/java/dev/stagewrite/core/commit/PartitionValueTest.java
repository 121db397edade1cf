package dev.stagewrite.core.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.testing.TestTable;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PartitionValueTest {
  private static final Map<Type, List<Object>> VALUES =
      Map.of(
          Types.BooleanType.get(), List.of(true, false),
          Types.DateType.get(), List.of(-1, 0, 20_000),
          Types.TimestampType.withZone(), List.of(-1L, 0L, 1L << 50),
          Types.DecimalType.of(38, 2),
              List.of(
                  new BigDecimal("-0.01"),
                  new BigDecimal("0.00"),
                  new BigDecimal("12345678901234567890.12")),
          Types.StringType.get(), List.of("", "null", "a/b", "\uD83D\uDE00", "\uFFFD"),
          Types.BinaryType.get(),
              List.of(
                  ByteBuffer.wrap(new byte[] {-1, 2, 3}),
                  ByteBuffer.wrap(new byte[] {-1}),
                  ByteBuffer.allocate(0)),
          Types.FixedType.ofLength(1),
              List.of(ByteBuffer.wrap(new byte[] {-1}), ByteBuffer.wrap(new byte[] {1})));

  @Test
  void overwritesEachPartitionOfEachTypeByItself() throws IOException {
    for (Map.Entry<Type, List<Object>> entry : VALUES.entrySet()) {
      TestTable fixture = new TestTable();
      Schema schema = new Schema(Types.NestedField.optional(1, "partition key", entry.getKey()));
      List<@Nullable ByteBuffer> values =
          new ArrayList<>(
              entry.getValue().stream()
                  .map(value -> Conversions.toByteBuffer(entry.getKey(), value))
                  .toList());
      values.add(null);
      commitPartitions(fixture, schema, "base", values);
      for (int index = 0; index < values.size(); index++) {
        commitPartitions(fixture, schema, "new" + index, values.subList(index, index + 1));
        assertThat(fixture.readRows())
            .as("%s at index %d", entry.getKey(), index)
            .hasSameSizeAs(values)
            .filteredOn("base"::equals)
            .hasSize(values.size() - index - 1);
        try (CloseableIterable<FileScanTask> tasks =
            fixture.loadIcebergTable().newScan().planFiles()) {
          assertThat(tasks)
              .extracting(
                  task -> PartitionReplacer.encodePartition(task.spec(), task.partition()).get(0))
              .containsExactlyInAnyOrderElementsOf(values);
        }
      }
    }
  }

  private static void commitPartitions(
      TestTable fixture, Schema schema, String jobId, List<@Nullable ByteBuffer> values) {
    Job job = fixture.openJob(jobId, WriteMode.OVERWRITE_PARTITIONS, schema, 1, "partition key");
    Attempt attempt = job.startAttempt(0);
    values.forEach(
        value ->
            attempt.writeFile(
                Payload.of(jobId.getBytes(UTF_8)),
                new FileMetrics(1, Collections.singletonList(value), List.of(), List.of())));
    attempt.stageFragment();
    new Committer(job).commitJob();
  }
}
