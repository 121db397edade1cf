package dev.stagewrite.exchange;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.InMemoryObjectStore;
import dev.stagewrite.executor.GraphFixture;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StageSink;
import dev.stagewrite.plan.StageSource;
import dev.stagewrite.plan.TableSink;
import dev.stagewrite.planner.adaptive.StageGraph;
import dev.stagewrite.planner.adaptive.StageResolver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** Decides the stages of large exchanges with default options, from records without data. */
class MergePlanTest {
  private static final int PRODUCER_COUNT = 1400;
  private static final long PRODUCER_BYTES = 400_000_000;
  private static final int SLOT_COUNT = 4800;
  private static final long MAXIMUM_BATCH_BYTES = 500_000_000;

  private final Job job = openJob(PRODUCER_COUNT, PRODUCER_BYTES, SLOT_COUNT);
  private final JobStages stages = new JobStages(job);
  private final StageResolver resolver = new StageResolver(job);

  @Test
  void keyThatIsHotOnlyInLateProducersLeavesMergeBatchesShort() {
    assertThat(decideMerge(PRODUCER_BYTES * 3 / 10))
        .allMatch(batch -> batch.sumSizeBytes() <= MAXIMUM_BATCH_BYTES);
  }

  @Test
  void batchesAreShortAndFillTheSlotsAndReadsStayLarge() {
    List<BatchDescription> merges = decideMerge(0);
    int mergeCount = merges.size();
    assertThat(mergeCount).isGreaterThanOrEqualTo(SLOT_COUNT);
    assertThat(merges).allMatch(batch -> batch.sumSizeBytes() <= MAXIMUM_BATCH_BYTES);
    assertThat(job.findStageRecord(1).orElseThrow().producer().toString().length())
        .isLessThan(40 * mergeCount);

    int fineCount = ((ExchangeSink) stages.readDecision(1).plan().sink()).partitionCount();
    int firstIndex = job.getPlan().stages().get(1).firstBatchIndex();
    for (int offset = 0; offset < mergeCount; offset++) {
      ExchangeRange range = merges.get(offset).ranges().values().iterator().next();
      resolver.addFragment(
          stageBatch(
              job,
              firstIndex + offset,
              PartitionWindow.of(range, fineCount),
              range.sizeBytes(),
              0));
    }
    assertThat(resolver.resolveStage(2)).isGreaterThanOrEqualTo(SLOT_COUNT);
    List<BatchDescription> consumers = stages.readDecision(2).listExchangeBatches();
    assertThat(consumers).allMatch(batch -> batch.sumSizeBytes() <= MAXIMUM_BATCH_BYTES);
    assertThat(
            new ExchangeOutputs(stages, IndexAccess.READ_WRITE)
                .resolveOutput(0)
                .findSegments(
                    ReadMode.PARTITIONED, requireNonNull(consumers.get(0).ranges().get("x"))))
        .hasSizeBetween(1, 40)
        .allMatch(object -> object.sumSizeBytes() >= 1_000_000);
  }

  @Test
  void smallRangesThatShareTheirRequestsStayDirectAndFillTheSlots() {
    Job direct = openJob(4000, 19_000_000, 600);
    JobStages directStages = new JobStages(direct);
    StageResolver directResolver = new StageResolver(direct);
    int partitionCount =
        ((ExchangeSink) directStages.readDecision(0).plan().sink()).partitionCount();
    for (int index = 0; index < 4000; index++) {
      directResolver.addFragment(
          stageBatch(direct, index, PartitionWindow.ofAll(partitionCount), 19_000_000, 0));
    }

    assertThat(directStages.getPlan().hasMergeStage(0)).isTrue();
    assertThat(directResolver.resolveStage(1)).isZero();
    assertThat(directResolver.resolveStage(2)).isEqualTo(600);
  }

  /** Stages the producers, of which the last third has {@code lateHotBytes} in one partition. */
  private List<BatchDescription> decideMerge(long lateHotBytes) {
    int coarseCount = ((ExchangeSink) stages.readDecision(0).plan().sink()).partitionCount();
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      long hotBytes = index >= PRODUCER_COUNT * 2 / 3 ? lateHotBytes : 0;
      resolver.addFragment(
          stageBatch(
              job, index, PartitionWindow.ofAll(coarseCount), PRODUCER_BYTES - hotBytes, hotBytes));
    }
    resolver.resolveStage(1);
    return stages.readDecision(1).listExchangeBatches();
  }

  private static Fragment stageBatch(
      Job job, int batchIndex, PartitionWindow window, long evenBytes, long hotBytes) {
    List<Segment> segments = new ArrayList<>();
    for (int partition = window.first(); partition < window.end(); partition++) {
      long length =
          evenBytes / window.countPartitions() + (partition == window.first() ? hotBytes : 0);
      segments.add(new Segment(partition, 0, length, length / 32, 0));
    }
    Attempt attempt = job.startAttempt(batchIndex);
    attempt.writeFile(Payload.of(new byte[1]), FileMetrics.ofRowCount(1));
    return attempt
        .stageFragment(
            Json.MAPPER.valueToTree(ExchangeOutput.of(window.totalCount(), 0, 0, false, segments)))
        .orElseThrow();
  }

  private static Job openJob(int producerCount, long producerBytes, int slotCount) {
    QueryPlan plan =
        GraphFixture.createPlan(
            List.of(),
            List.of(
                createStage(
                    producerCount * producerBytes,
                    List.of(),
                    new ExchangeSink(List.of(new ExchangeColumn("k", "NULL::INT")), List.of("k"))),
                createStage(
                    producerCount * producerBytes,
                    List.of(new ExchangeSource("x", 0, ReadMode.PARTITIONED)),
                    new TableSink())),
            new SizingSettings(slotCount, null, 0));
    return GraphFixture.openJob(
        Table.at(Environment.of(new InMemoryObjectStore()), Location.parse("s3://warehouse/table")),
        new Schema(Types.NestedField.optional(1, "k", Types.IntegerType.get())),
        StageGraph.of(
            plan,
            List.of(Collections.nCopies(producerCount, BatchDescription.EMPTY), List.of()),
            true));
  }

  private static StagePlan createStage(long sizeBytes, List<StageSource> sources, StageSink sink) {
    return new StagePlan(
        "FROM x",
        "",
        sources,
        sink,
        sizeBytes,
        sizeBytes,
        Reproducibility.SAME_ORDER,
        false,
        StageHints.NONE);
  }
}
