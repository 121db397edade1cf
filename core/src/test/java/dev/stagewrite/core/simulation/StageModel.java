package dev.stagewrite.core.simulation;

import static dev.stagewrite.core.simulation.TableModel.checkInvariant;

import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobPlan;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.Stage;
import dev.stagewrite.core.job.StageRecord;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.InMemoryObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The part of {@link TableModel} that checks rules 12 to 16 against the first write of each record.
 */
final class StageModel {
  private final InMemoryObjectStore objects;
  private final Table table;
  private final Map<String, JobState> states = new HashMap<>();
  private final Map<String, JobPlan> plans = new HashMap<>();
  private final Map<Long, Integer> batchCountsByGeneration = new HashMap<>();
  private final Map<BatchKey, Fragment> firstFragments = new HashMap<>();
  private final Set<Long> usedGenerations = new HashSet<>();
  private final Set<Long> generationsWithMissingData = new HashSet<>();
  private final Set<String> jobsWithLoss = new HashSet<>();
  private final Set<String> jobsWithRestart = new HashSet<>();

  private int remainingLossCount;

  private record BatchKey(long generation, int batchIndex) {}

  StageModel(InMemoryObjectStore objects, Table table) {
    this.objects = objects;
    this.table = table;
  }

  static boolean isReplicated(int stageIndex) {
    return stageIndex != 1;
  }

  JobPlan getPlan(String jobId) {
    return plans.get(jobId);
  }

  /** Records that the user asked for a new plan. */
  void allowRestart(String jobId) {
    jobsWithRestart.add(jobId);
  }

  void allowLosses(int count) {
    remainingLossCount = count;
  }

  void reportMissingData(long generation) {
    generationsWithMissingData.add(generation);
  }

  /** Sometimes removes one of a job's exchange files, as the failure of a disk would. */
  void injectLoss(String jobId, RandomGenerator random) {
    if (remainingLossCount == 0 || random.nextInt(4) > 0) {
      return;
    }
    Location prefix = table.getLayout().getExchangePrefix().resolve(jobId);
    List<Location> files =
        objects.getObjects().keySet().stream()
            .filter(file -> prefix.relativize(file).isPresent())
            .toList();
    if (!files.isEmpty()) {
      jobsWithLoss.add(jobId);
      remainingLossCount--;
      objects.deleteObjects(List.of(files.get(random.nextInt(files.size()))));
    }
  }

  void addFragment(Location location) {
    Fragment fragment = Fragment.FORMAT.findRecord(objects, location).orElseThrow();
    firstFragments.putIfAbsent(
        new BatchKey(fragment.stageGeneration(), fragment.batchIndex()), fragment);
  }

  void addStageRecord(Location location) {
    batchCountsByGeneration.putIfAbsent(
        parseGeneration(location.getName()),
        StageRecord.FORMAT.findRecord(objects, location).orElseThrow().batchCount());
  }

  void checkStateUpdate(String jobId, JobState state) {
    JobState previous = states.put(jobId, state);
    boolean isNewPlan = previous == null || !previous.planId().equals(state.planId());
    int[] changedStages =
        IntStream.range(0, state.generations().size())
            .filter(
                index -> isNewPlan || previous.getGeneration(index) != state.getGeneration(index))
            .toArray();
    for (int index : changedStages) {
      checkInvariant(
          usedGenerations.add(state.getGeneration(index)),
          "Rule 16: job %s reused a generation",
          jobId);
    }
    if (isNewPlan) {
      checkInvariant(
          previous == null || jobsWithRestart.contains(jobId),
          "P5: job %s changed its plan",
          jobId);
      plans.put(jobId, Job.load(table, jobId, state).getPlan());
    } else if (changedStages.length > 0) {
      checkInvariant(
          jobsWithLoss.contains(jobId)
              && generationsWithMissingData.contains(previous.getGeneration(changedStages[0])),
          "Rule 16: job %s restarted stage %d, whose generation had lost nothing",
          jobId,
          changedStages[0]);
    }
  }

  /**
   * Checks the deletion of an unfinished job's file below the exchange prefix {@code stageName}.
   */
  void checkRelease(String jobId, String stageName) {
    int stageIndex = states.get(jobId).generations().indexOf(parseGeneration(stageName));
    // After a loss, a release may be overtaken by the restart of a consumer. That only costs time.
    checkInvariant(
        stageIndex < 0 || jobsWithLoss.contains(jobId) || isReleasable(jobId, stageIndex),
        "Rule 15: job %s released stage %d, which a batch may still read",
        jobId,
        stageIndex);
  }

  /** Returns the attempts whose files the job must publish in its current state. */
  Set<String> listPublishedAttempts(String jobId) {
    JobState state = states.get(jobId);
    Set<String> attemptIds = new HashSet<>();
    Set<String> lineage = new TreeSet<>(Set.of("plan=" + state.planId()));
    for (int index = 0; index < state.generations().size(); index++) {
      lineage.add("generation-" + index + "=" + state.getGeneration(index));
      Optional<List<Fragment>> fragments = findFragments(jobId, index);
      checkInvariant(
          fragments.isPresent(), "P5: job %s was published without all of stage %d", jobId, index);
      for (Fragment fragment : fragments.orElseThrow()) {
        fragment.producer().forEach(entry -> lineage.add(entry.textValue()));
        if (getPlan(jobId).stages().get(index).isPublished()) {
          attemptIds.add(fragment.attemptId());
        }
      }
    }
    checkInvariant(
        lineage.stream().map(entry -> entry.split("=")[0]).distinct().count() == lineage.size(),
        "P2: job %s mixes two computations: %s",
        jobId,
        lineage);
    return attemptIds;
  }

  private boolean isReleasable(String jobId, int stageIndex) {
    JobPlan plan = getPlan(jobId);
    return plan.streamDependents(stageIndex)
        .allMatch(
            consumer ->
                findFragments(jobId, consumer)
                    .filter(
                        fragments ->
                            (!fragments.isEmpty()
                                    && (isReplicated(consumer)
                                        || plan.stages().get(consumer).isPublished()))
                                || isReleasable(jobId, consumer))
                    .isPresent());
  }

  /** Returns empty unless the stage's current generation has all of its records. */
  private Optional<List<Fragment>> findFragments(String jobId, int stageIndex) {
    Stage stage = getPlan(jobId).stages().get(stageIndex);
    long generation = states.get(jobId).getGeneration(stageIndex);
    Integer batchCount = batchCountsByGeneration.getOrDefault(generation, stage.batchCount());
    if (batchCount == null) {
      return Optional.empty();
    }
    List<Fragment> fragments = new ArrayList<>();
    for (int offset = 0; offset < batchCount; offset++) {
      fragments.add(firstFragments.get(new BatchKey(generation, stage.firstBatchIndex() + offset)));
    }
    return fragments.contains(null) ? Optional.empty() : Optional.of(fragments);
  }

  private static long parseGeneration(String stageName) {
    return Long.parseLong(stageName.split("-")[1]);
  }
}
