package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.MessageEndpoint;
import dev.stagewrite.cluster.messages.PlanKey;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.cluster.messages.WorkerVersions;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.exchange.LossUpdate;
import dev.stagewrite.core.exchange.Replacement;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.exchange.IndexGroupId;
import dev.stagewrite.plan.MergeRanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** A scheduler with scripted workers and a manual clock. */
abstract class SchedulerFixture {
  static final long EPOCH = 7;
  static final WorkerVersions VERSIONS =
      new WorkerVersions(Job.SUPPORTED_FORMAT_VERSIONS, Set.of());
  final AtomicLong clock = new AtomicLong();
  final Scheduler scheduler = new Scheduler(EPOCH, clock::get, new EventCounters(), key -> {});
  final List<Integer> collectedIndexes = new ArrayList<>();
  final List<Failure> jobFailures = new ArrayList<>();
  final List<FakeWorker> workers = new ArrayList<>();
  final List<List<Integer>> restarts = new ArrayList<>();
  final List<IndexGroupId> rebuiltIndexGroups = new ArrayList<>();
  boolean isCommitterStalled;
  boolean isPublishing = true;
  final Map<Integer, MergeRanges.Readers> mergeBatchesByProducer = new HashMap<>();

  final class FakeWorker {
    final List<Assignment> held = new ArrayList<>();
    final MessageEndpoint.Receiver<WorkerMessage> connection;
    final String instanceId = Integer.toHexString(workers.size());
    final List<Replacement> replacements = new ArrayList<>();
    Set<String> lostInstanceIds = Set.of();
    boolean isSilent;

    FakeWorker(int slotCount, Assignment... adopted) {
      this(slotCount, VERSIONS, adopted);
    }

    FakeWorker(int slotCount, WorkerVersions versions, Assignment... adopted) {
      this("worker-" + workers.size(), slotCount, versions, adopted);
    }

    FakeWorker(String name, int slotCount, WorkerVersions versions, Assignment... adopted) {
      held.addAll(List.of(adopted));
      connection =
          scheduler.acceptConnection(
              message -> {
                LossUpdate update = message.lossUpdate();
                if (update != null) {
                  replacements.addAll(update.replacements());
                  lostInstanceIds =
                      Objects.requireNonNullElse(update.lostInstanceIds(), lostInstanceIds);
                }
                held.addAll(message.assignments());
                held.removeIf(assignment -> message.cancelledIds().contains(assignment.id()));
              });
      connection.receiveMessage(
          new WorkerMessage(
              EPOCH,
              new WorkerMessage.Registration(
                  name, slotCount, List.of(adopted), List.of(), versions, instanceId),
              List.of(),
              List.of(),
              List.of(),
              List.of(),
              false));
      workers.add(this);
    }

    /** Reports that the oldest assignment has released its slot, and is uploading. */
    void computeOldest(long computeMillis) {
      sendEvents(
          List.of(
              new WorkerMessage.Computed(
                  held.get(0).id(), 160_000_000, computeMillis * 1_000_000, 0, 0)),
          List.of());
    }

    Assignment stageOldest(long computeMillis) {
      Assignment assignment = held.remove(0);
      sendEvents(
          List.of(
              new WorkerMessage.Computed(
                  assignment.id(), 160_000_000, computeMillis * 1_000_000, 0, 0)),
          List.of(
              new WorkerMessage.Report(
                  assignment.id(),
                  new Fragment(assignment.batchIndex(), 1, null, "attempt", List.of(), null),
                  null,
                  false)));
      return assignment;
    }

    void failOldest(ErrorCode code) {
      sendEvents(
          List.of(),
          List.of(
              new WorkerMessage.Report(
                  held.remove(0).id(), null, new Failure(code, "the cause"), false)));
    }

    void sendEvents(List<WorkerMessage.Computed> computed, List<WorkerMessage.Report> reports) {
      connection.receiveMessage(
          new WorkerMessage(EPOCH, null, List.of(), computed, reports, List.of(), false));
    }

    List<Integer> getIndexes() {
      return held.stream().map(Assignment::batchIndex).toList();
    }
  }

  static PlanKey createPlanKey(String jobId) {
    return new PlanKey(new JobKey(Location.parse("s3://warehouse/table"), jobId), "plan");
  }

  void openStage(JobSchedule job, int stageIndex, int firstBatchIndex, int batchCount) {
    BitSet missingOffsets = new BitSet();
    missingOffsets.set(0, batchCount);
    scheduler.openStages(
        job,
        List.of(
            new OpenedStage(
                stageIndex,
                firstBatchIndex,
                isPublishing,
                missingOffsets,
                null,
                BatchInputs.NONE)));
  }

  JobSchedule addJob(String jobId, int batchCount, int priority, InjectedFaults faults) {
    AtomicReference<JobSchedule> added = new AtomicReference<>();
    JobSchedule job =
        new JobSchedule(
            createPlanKey(jobId),
            priority,
            faults,
            new JobListener() {
              @Override
              public void collectFragment(Fragment fragment) {
                collectedIndexes.add(fragment.batchIndex());
                if (!isCommitterStalled) {
                  scheduler.finishCollection(added.get(), fragment.batchIndex(), null);
                }
              }

              @Override
              public boolean canRunOn(WorkerVersions versions) {
                return versions.equals(VERSIONS);
              }

              @Override
              public void rebuildIndexGroup(IndexGroupId id) {
                rebuiltIndexGroups.add(id);
              }

              @Override
              public void restartStage(int lostBatchIndex, int consumerBatchIndex) {
                if (isPublishing) {
                  throw new AssertionError("A job without exchange data restarted a stage");
                }
                restarts.add(List.of(lostBatchIndex, consumerBatchIndex));
              }

              @Override
              public List<Integer> listReaders(int stageIndex) {
                return List.of(stageIndex + 1);
              }

              @Override
              public Optional<MergeRanges.Readers> findMergeBatches(int batchIndex) {
                return Optional.ofNullable(mergeBatchesByProducer.get(batchIndex));
              }

              @Override
              public void failJob(Failure failure) {
                jobFailures.add(failure);
              }
            });
    added.set(job);
    scheduler.addJob(job);
    openStage(job, 0, 0, batchCount);
    return job;
  }

  JobSchedule addJob(int batchCount) {
    return addJob("job", batchCount, 0, InjectedFaults.NONE);
  }

  void advanceClock(long millis) {
    for (long elapsed = 0; elapsed < millis; elapsed += 20) {
      clock.addAndGet(20_000_000);
      workers.stream()
          .filter(worker -> !worker.isSilent)
          .forEach(worker -> worker.sendEvents(List.of(), List.of()));
      scheduler.runTick();
    }
  }
}
