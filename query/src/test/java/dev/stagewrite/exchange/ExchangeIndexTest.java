package dev.stagewrite.exchange;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.StageDefinition;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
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
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stages records without data, to check the index and the stage record of a large exchange. */
class ExchangeIndexTest {
  /** The system property lets the test run with the 9,600 producers of an exchange of 20 TB. */
  private static final int PRODUCER_COUNT = Integer.getInteger("stagewrite.producer-count", 300);

  private static final int PARTITION_COUNT = 4800;
  private static final long SEGMENT_BYTES = 20_000_000_000_000L / PRODUCER_COUNT / PARTITION_COUNT;

  private final InMemoryObjectStore store = new InMemoryObjectStore();
  private final Queue<Location> readLocations = new ConcurrentLinkedQueue<>();

  private volatile boolean isIndexUnavailable;

  @Test
  void storingIndexesFailsUntilTheStoreHasEveryGroup() {
    Job job = openJob();
    StageResolver resolver = new StageResolver(job);
    isIndexUnavailable = true;
    IntStream.range(0, PRODUCER_COUNT)
        .forEach(index -> resolver.addFragment(stageProducer(job, index)));

    assertThatThrownBy(() -> resolver.storeSourceIndexes(1)).hasMessage("Injected outage");
    isIndexUnavailable = false;
    resolver.storeSourceIndexes(1);

    assertSegments(findFirstPartition(createReader(job)), 0);
  }

  @Test
  void successorStoresTheGroupsThatAreMissing() {
    Job job = openJob();
    IntStream.range(0, PRODUCER_COUNT).forEach(index -> stageProducer(job, index));

    new StageResolver(job).storeSourceIndexes(1);

    assertSegments(findFirstPartition(createReader(job)), 0);
  }

  @ParameterizedTest
  @CsvSource({"index-0, false", "index-0, true", "table-0-0, false", "table-0-0, true"})
  void workerReportsUnreadableGroupAndReadsItsReplacement(String name, boolean isDamaged) {
    Job job = openJob();
    IntStream.range(0, PRODUCER_COUNT).forEach(index -> stageProducer(job, index));
    StageResolver resolver = new StageResolver(job);
    resolver.storeSourceIndexes(1);
    Location location = job.getStageLayout(0).getExchangeIndex(name);
    byte[] content = store.readObject(location).clone();
    content[5] ^= 1;
    store.deleteObjects(List.of(location));
    if (isDamaged) {
      store.putObject(location, Payload.of(content), WriteCondition.NONE);
    }
    ExchangeIndex reader = createReader(job);
    readLocations.clear();

    assertThatThrownBy(() -> findFirstPartition(reader))
        .isInstanceOfSatisfying(
            MissingIndexException.class,
            e -> assertThat(e.getGroupId()).isEqualTo(new IndexGroupId(0, 0)));
    assertThat(readLocations).hasSizeBetween(1, 2 * ((PRODUCER_COUNT + 255) / 256));
    resolver.rebuildIndexGroup(new IndexGroupId(0, 0));

    assertSegments(findFirstPartition(reader), 0);
  }

  private static ExchangeIndex createReader(Job job) {
    return new ExchangeIndex(new JobStages(job), IndexAccess.READ_ONLY);
  }

  private static List<ObjectRange> findFirstPartition(ExchangeIndex index) {
    return index.findSegments(
        0, ReadMode.PARTITIONED, new ExchangeRange(0, PRODUCER_COUNT, 0, 1, PARTITION_COUNT, 0));
  }

  @Test
  void consumerOf20TerabytesReadsOnlyItsRowsOfTheIndex() {
    Job job = openJob();
    StageResolver resolver = new StageResolver(job);
    Parallelism.ofThreads(4)
        .forEachIndex(PRODUCER_COUNT, index -> resolver.addFragment(stageProducer(job, index)));
    assertThat(resolver.resolveStage(1)).isEqualTo(PARTITION_COUNT);
    JobStages stages = new JobStages(job);
    ExchangeRange range =
        requireNonNull(stages.readBatch(PRODUCER_COUNT + 77, null).ranges().get("x"));
    // A consumer that read the first row would rebuild the index from the records.
    Location table = job.getStageLayout(0).getExchangeIndex("table-0-0");
    byte[] content = store.readObject(table).clone();
    content[5] ^= 1;
    store.putObject(table, Payload.of(content), WriteCondition.NONE);
    readLocations.clear();
    ExchangeIndex index = new ExchangeIndex(stages, IndexAccess.READ_WRITE);

    assertSegments(index.findSegments(0, ReadMode.PARTITIONED, range), 77);
    assertThat(readLocations).hasSize(2 * ((PRODUCER_COUNT + 255) / 256));
    readLocations.clear();
    assertSegments(index.findSegments(0, ReadMode.PARTITIONED, range), 77);
    assertThat(readLocations).isEmpty();
    // One of these rows lies in two shards.
    for (int partition = 78; partition < 120; partition++) {
      assertSegments(
          index.findSegments(
              0,
              ReadMode.PARTITIONED,
              new ExchangeRange(0, PRODUCER_COUNT, partition, partition + 1, PARTITION_COUNT, 0)),
          partition);
    }
    assertThat(readLocations).hasSizeBetween(1, 2 * ((PRODUCER_COUNT + 255) / 256));
    assertSegments(findFirstPartition(index), 0);
  }

  @Test
  void refusesAWholeSourceAboveTheLimitBeforeReadingIt(@TempDir Path directory) {
    Job job = openJob();
    stageProducer(job, 0);
    ExchangeFetcher fetcher = new ExchangeFetcher(job, directory);
    JobStages stages = new JobStages(job);
    OutputHandle output =
        new ExchangeOutputs(stages, new ExchangeIndex(stages, IndexAccess.READ_WRITE, 1, 0))
            .resolveOutput(0);

    assertThatThrownBy(
            () ->
                fetcher.fetchRange(
                    output,
                    new ExchangeSource("x", 0, ReadMode.WHOLE),
                    ExchangeRange.ofAll(1),
                    () -> {}))
        .hasMessageContaining("the limit is");
  }

  private static void assertSegments(List<ObjectRange> objects, int partition) {
    assertThat(objects).extracting(ObjectRange::batchIndex).hasSize(PRODUCER_COUNT).isSorted();
    assertThat(objects)
        .allSatisfy(
            object ->
                assertThat(object.segments())
                    .containsExactly(createSegment(object.batchIndex(), partition)));
  }

  private static Segment createSegment(int batchIndex, int partition) {
    return new Segment(
        partition, partition * SEGMENT_BYTES, SEGMENT_BYTES, 1000, -batchIndex * partition);
  }

  private static Fragment stageProducer(Job job, int batchIndex) {
    Attempt attempt = job.startAttempt(batchIndex);
    attempt.writeFile(Payload.of(new byte[1]), FileMetrics.ofRowCount(1));
    List<Segment> segments =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(partition -> createSegment(batchIndex, partition))
            .toList();
    return attempt
        .stageFragment(
            Json.MAPPER.valueToTree(ExchangeOutput.of(PARTITION_COUNT, 0, 0, false, segments)))
        .orElseThrow();
  }

  private Job openJob() {
    ObjectStore recordingStore =
        new InterceptingObjectStore() {
          @Override
          protected <T> T intercept(
              Operation operation, Location location, Function<ObjectStore, T> request) {
            readLocations.add(location);
            if (operation == Operation.PUT
                && location.getName().equals("index-0")
                && isIndexUnavailable) {
              throw StagewriteException.of(ErrorCode.STORE_UNAVAILABLE, "Injected outage");
            }
            return request.apply(store);
          }
        };
    ExchangeSink sink =
        new ExchangeSink(List.of(new ExchangeColumn("k", "NULL::INT")), List.of("k"))
            .withPartitionCount(PARTITION_COUNT);
    QueryPlan plan =
        GraphFixture.createPlan(
            List.of(),
            List.of(
                createStage(List.of(), sink),
                createStage(
                    List.of(new ExchangeSource("x", 0, ReadMode.PARTITIONED)), new TableSink())),
            new SizingSettings(PARTITION_COUNT, null, 0));
    return GraphFixture.openJob(
        Table.at(Environment.of(recordingStore), Location.parse("s3://warehouse/table")),
        new Schema(Types.NestedField.optional(1, "k", Types.IntegerType.get())),
        new StageGraph(
            plan,
            List.of(
                StageDefinition.ofFixed(
                    Collections.nCopies(PRODUCER_COUNT, BatchDescription.EMPTY), List.of(), false),
                StageDefinition.ofAdaptive(List.of(), 4 * PARTITION_COUNT, List.of(0), true))));
  }

  private static StagePlan createStage(List<StageSource> sources, StageSink sink) {
    return new StagePlan(
        "FROM x", "", sources, sink, 0, 0, Reproducibility.NONE, false, StageHints.NONE);
  }
}
