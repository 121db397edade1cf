package dev.stagewrite.benchmarks.cluster;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.messages.PlanKey;
import dev.stagewrite.cluster.messages.WorkerVersions;
import dev.stagewrite.cluster.scheduling.BatchInputs;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.scheduling.JobListener;
import dev.stagewrite.cluster.scheduling.JobSchedule;
import dev.stagewrite.cluster.scheduling.OpenedStage;
import dev.stagewrite.cluster.scheduling.Scheduler;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.exchange.IndexGroupId;
import dev.stagewrite.plan.MergeRanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.stream.IntStream;

/** Runs one job on the real scheduler and on {@link ModelledWorker}s, in simulated time. */
public final class ModelledCluster implements JobListener {
  static final long EPOCH = 1;
  private static final int STAGE_INDEX_BITS = 21;

  /** From a stage's last record to the first assignment of its consumer. */
  private static final double DECISION_SECONDS = 0.5;

  private record Event(long nanos, long sequenceNumber, Runnable action) {}

  final Scheduler scheduler;
  final Random random;

  /** By batch index, the objects that were on workers that have exited. */
  final BitSet lostIndexes = new BitSet();

  final BitSet stagedIndexes = new BitSet();
  final BitSet replacedIndexes = new BitSet();
  long announcementCount;

  private final List<ModelledStage> stages;
  private final int slotCount;
  private final JobSchedule job;
  private final List<ModelledWorker> workers = new ArrayList<>();
  private final int[] stagedCounts;
  private final BitSet openedStages = new BitSet();
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequenceNumber));
  private long nowNanos;
  private long eventCount;
  private int startedWorkerCount;

  /** Starts {@code workerCount} workers of {@code slotCount} slots, and a job with 4% replays. */
  public ModelledCluster(List<ModelledStage> stages, int workerCount, int slotCount, long seed) {
    this.stages = stages;
    this.slotCount = slotCount;
    random = new Random(seed);
    stagedCounts = new int[stages.size()];
    scheduler = new Scheduler(EPOCH, () -> nowNanos, new EventCounters(), key -> {});
    job =
        new JobSchedule(
            new PlanKey(new JobKey(Location.parse("s3://warehouse/table"), "job"), "plan"),
            0,
            new InjectedFaults(0.04, 0, 0, 0),
            this);
    IntStream.range(0, workerCount).forEach(unused -> startWorker());
    scheduler.addJob(job);
    scheduleRepeatedly(Scheduler.TICK_INTERVAL.toNanos() / 1e9, scheduler::runTick);
    openStages();
  }

  /** Adds an empty worker. */
  public void startWorker() {
    workers.add(new ModelledWorker(this, Integer.toHexString(startedWorkerCount++), slotCount));
  }

  /** Returns a random worker, which no later call returns. */
  public ModelledWorker drawWorker() {
    return workers.remove(random.nextInt(workers.size()));
  }

  /** Runs {@code action} after {@code seconds}. */
  public void scheduleOnce(double seconds, Runnable action) {
    events.add(new Event(nowNanos + (long) (seconds * 1e9), eventCount++, action));
  }

  /** Runs {@code action} after every {@code seconds}. */
  public void scheduleRepeatedly(double seconds, Runnable action) {
    scheduleOnce(
        seconds,
        () -> {
          action.run();
          scheduleRepeatedly(seconds, action);
        });
  }

  /** Runs until {@code fraction} of a stage's batches are staged, and returns the job's seconds. */
  public double runUntilStaged(int stageIndex, double fraction) {
    while (stagedCounts[stageIndex] < fraction * stages.get(stageIndex).batchCount()) {
      Event event = events.remove();
      nowNanos = event.nanos();
      event.action().run();
    }
    return nowNanos / 1e9;
  }

  /** Describes the extra attempts, and the replacements that all workers have received. */
  public String describeOverhead() {
    return scheduler.getReplayCounts(job) + ", announcements=" + announcementCount;
  }

  ModelledStage getStage(int batchIndex) {
    return stages.get(batchIndex >> STAGE_INDEX_BITS);
  }

  boolean readsSingleCopies(ModelledStage stage) {
    return stage.sources().stream()
        .anyMatch(source -> stages.get(source).kind() == ModelledStage.Kind.DIRECT);
  }

  /** Returns whether an object of a batch may still be read, also by a recomputation. */
  boolean isUnreleased(int batchIndex) {
    return isUnreleasedStage(batchIndex >> STAGE_INDEX_BITS);
  }

  private boolean isUnreleasedStage(int stageIndex) {
    return listReaders(stageIndex).stream()
        .anyMatch(
            reader ->
                !isComplete(reader)
                    || (stages.get(reader).kind() == ModelledStage.Kind.DIRECT
                        && isUnreleasedStage(reader)));
  }

  /** Returns the lost batches that a batch reads. */
  List<Integer> listLostSources(int batchIndex) {
    ModelledStage stage = getStage(batchIndex);
    int rangeIndex = stage.getRangeIndex(batchIndex % (1 << STAGE_INDEX_BITS));
    List<Integer> indexes = new ArrayList<>();
    for (int source : stage.sources()) {
      int firstIndex = source << STAGE_INDEX_BITS;
      int count = stages.get(source).batchCount();
      int start = firstIndex + stage.getRangeStart(rangeIndex, count);
      lostIndexes.get(start, firstIndex + stage.getRangeStart(rangeIndex + 1, count)).stream()
          .forEach(offset -> indexes.add(start + offset));
    }
    return indexes;
  }

  private boolean isComplete(int stageIndex) {
    return stagedCounts[stageIndex] == stages.get(stageIndex).batchCount();
  }

  private void openStages() {
    List<OpenedStage> opened = new ArrayList<>();
    for (int index = 0; index < stages.size(); index++) {
      ModelledStage stage = stages.get(index);
      if (!openedStages.get(index) && stage.sources().stream().allMatch(this::isComplete)) {
        openedStages.set(index);
        BitSet missingOffsets = new BitSet();
        missingOffsets.set(0, stage.batchCount());
        opened.add(
            new OpenedStage(
                index,
                index << STAGE_INDEX_BITS,
                stage.kind() == ModelledStage.Kind.PUBLISHED,
                missingOffsets,
                null,
                BatchInputs.NONE));
      }
    }
    scheduler.openStages(job, opened);
  }

  @Override
  public void collectFragment(Fragment fragment) {
    scheduler.finishCollection(job, fragment.batchIndex(), null);
    int stageIndex = fragment.batchIndex() >> STAGE_INDEX_BITS;
    stagedCounts[stageIndex]++;
    if (isComplete(stageIndex)) {
      scheduleOnce(DECISION_SECONDS, this::openStages);
    }
  }

  @Override
  public void failJob(Failure failure) {
    throw new IllegalStateException(failure.message());
  }

  @Override
  public void rebuildIndexGroup(IndexGroupId id) {
    throw new IllegalStateException("A modelled worker reported the missing index " + id);
  }

  @Override
  public void restartStage(int lostBatchIndex, int consumerBatchIndex) {
    throw new IllegalStateException("The stage of lostBatchIndex=" + lostBatchIndex + " restarted");
  }

  @Override
  public boolean canRunOn(WorkerVersions versions) {
    return true;
  }

  @Override
  public List<Integer> listReaders(int stageIndex) {
    return IntStream.range(0, stages.size())
        .filter(index -> stages.get(index).sources().contains(stageIndex))
        .boxed()
        .toList();
  }

  @Override
  public Optional<MergeRanges.Readers> findMergeBatches(int batchIndex) {
    int stageIndex = (batchIndex >> STAGE_INDEX_BITS) + 1;
    ModelledStage merge = stages.get(stageIndex);
    if (merge.kind() != ModelledStage.Kind.MERGE || !openedStages.get(stageIndex)) {
      return Optional.empty();
    }
    int rangeIndex =
        (int)
            ((long) (batchIndex % (1 << STAGE_INDEX_BITS))
                * merge.rangeCount()
                / getStage(batchIndex).batchCount());
    int firstIndex = stageIndex << STAGE_INDEX_BITS;
    return Optional.of(
        new MergeRanges.Readers(
            stageIndex,
            firstIndex + merge.getRangeStart(rangeIndex, merge.batchCount()),
            firstIndex + merge.getRangeStart(rangeIndex + 1, merge.batchCount())));
  }
}
