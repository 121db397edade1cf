package dev.stagewrite.benchmarks.cluster;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.messages.MessageEndpoint;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.cluster.messages.WorkerVersions;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.exchange.CachedCopy;
import dev.stagewrite.core.exchange.ExchangeStorage;
import dev.stagewrite.core.exchange.LossUpdate;
import dev.stagewrite.core.exchange.Replacement;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.storage.Location;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A worker of a {@link ModelledCluster}. Each slot fetches one batch and computes another. */
public final class ModelledWorker {
  private static final double FETCH_BYTES_PER_SECOND = 70e6;
  private static final double UPLOAD_BYTES_PER_SECOND = 30e6;
  private static final double REQUEST_SECONDS = 0.02;
  private static final double HEARTBEAT_SECONDS = 0.5;

  /** The standard deviation of the logarithm of a batch's duration. */
  private static final double DURATION_SPREAD = 0.15;

  private enum Phase {
    QUEUED,
    FETCHING,
    FETCHED,
    COMPUTING,
    UPLOADING
  }

  private final ModelledCluster cluster;
  private final String instanceId;
  private final int slotCount;
  private final MessageEndpoint.Receiver<WorkerMessage> connection;
  private final Map<Long, Assignment> assignments = new LinkedHashMap<>();
  private final Map<Long, Phase> phases = new HashMap<>();

  /** By batch index, the objects that a fetch which this worker keeps still lacks. */
  private final Map<Integer, List<Integer>> missingSources = new HashMap<>();

  /** The batches whose only object is on this worker's disk. */
  private final TreeSet<Integer> heldIndexes = new TreeSet<>();

  private final List<WorkerMessage.InputSize> inputSizes = new ArrayList<>();
  private final List<WorkerMessage.Computed> computed = new ArrayList<>();
  private final List<WorkerMessage.Report> reports = new ArrayList<>();
  private final List<Location> storedObjects = new ArrayList<>();
  private double slowdown = 1;
  private long lostWorkerCount;
  private boolean isDraining;
  private boolean hasExited;

  ModelledWorker(ModelledCluster cluster, String instanceId, int slotCount) {
    this.cluster = cluster;
    this.instanceId = instanceId;
    this.slotCount = slotCount;
    connection =
        cluster.scheduler.acceptConnection(
            message -> scheduleOnce(0.001, () -> applyMessage(message)));
    sendMessage(
        new WorkerMessage.Registration(
            instanceId,
            slotCount,
            List.of(),
            List.of(),
            new WorkerVersions(Job.SUPPORTED_FORMAT_VERSIONS, Set.of()),
            instanceId));
    scheduleOnce(cluster.random.nextDouble(HEARTBEAT_SECONDS), this::sendHeartbeat);
  }

  /** Multiplies the durations of all later steps. */
  public void setSlowdown(double factor) {
    slowdown = factor;
  }

  /** Loses the attempts and the objects. */
  public void killWorker() {
    if (!hasExited) {
      hasExited = true;
      heldIndexes.forEach(cluster.lostIndexes::set);
      connection.closeConnection();
    }
  }

  /** Returns the batches that have no slot, and uploads objects until the notice ends. */
  public void drainWorker(double noticeSeconds) {
    isDraining = true;
    returnWaitingBatches();
    uploadNextObject();
    scheduleOnce(noticeSeconds, this::killWorker);
  }

  private void returnWaitingBatches() {
    for (long id : List.copyOf(assignments.keySet())) {
      if (phases.get(id) != Phase.COMPUTING && phases.get(id) != Phase.UPLOADING) {
        finishAttempt(WorkerMessage.Report.ofReturned(id));
      }
    }
  }

  private void uploadNextObject() {
    heldIndexes.removeIf(index -> !cluster.isUnreleased(index));
    if (heldIndexes.isEmpty()) {
      sendMessage(null);
      scheduleOnce(
          HEARTBEAT_SECONDS, assignments.isEmpty() ? this::killWorker : this::uploadNextObject);
      return;
    }
    int index = heldIndexes.last();
    scheduleOnce(
        getUploadSeconds(index),
        () -> {
          heldIndexes.remove(index);
          storedObjects.add(CachedCopy.getStoredLocation(getLocation(index, true)));
          uploadNextObject();
        });
  }

  private double getUploadSeconds(int batchIndex) {
    return (double) cluster.getStage(batchIndex).outputBytes() / UPLOAD_BYTES_PER_SECOND;
  }

  private void scheduleOnce(double seconds, Runnable action) {
    cluster.scheduleOnce(
        seconds,
        () -> {
          if (!hasExited) {
            action.run();
          }
        });
  }

  private void applyMessage(CoordinatorMessage message) {
    if (message.lossUpdate() != null) {
      Optional.ofNullable(message.lossUpdate().lostInstanceIds())
          .ifPresent(ids -> lostWorkerCount = LossUpdate.countAbruptLosses(ids));
      cluster.announcementCount += message.lossUpdate().replacements().size();
    }
    for (Assignment assignment : message.assignments()) {
      assignments.put(assignment.id(), assignment);
      phases.put(assignment.id(), Phase.QUEUED);
      inputSizes.add(
          new WorkerMessage.InputSize(
              assignment.id(), cluster.getStage(assignment.batchIndex()).inputBytes()));
    }
    message.cancelledIds().forEach(this::removeAssignment);
    if (isDraining) {
      returnWaitingBatches();
    }
    startSteps();
  }

  private void removeAssignment(long id) {
    assignments.remove(id);
    phases.remove(id);
  }

  private void startSteps() {
    for (Assignment assignment : listAssignments(Phase.QUEUED)) {
      if (assignment.mayBeStaged()
          || assignment.kind() == Assignment.Kind.RECOVERY
          || listAssignments(Phase.FETCHING).size() < slotCount) {
        long sizeBytes =
            missingSources.containsKey(assignment.batchIndex())
                ? 0
                : cluster.getStage(assignment.batchIndex()).inputBytes();
        runStep(
            assignment,
            Phase.FETCHING,
            drawSeconds((double) sizeBytes / FETCH_BYTES_PER_SECOND),
            () -> finishFetch(assignment));
      }
    }
    for (Assignment assignment : listAssignments(Phase.FETCHED)) {
      if (listAssignments(Phase.COMPUTING).size() < slotCount) {
        double seconds = drawSeconds(cluster.getStage(assignment.batchIndex()).computeSeconds());
        runStep(assignment, Phase.COMPUTING, seconds, () -> finishComputation(assignment, seconds));
      }
    }
  }

  private List<Assignment> listAssignments(Phase phase) {
    return assignments.values().stream()
        .filter(assignment -> phases.get(assignment.id()) == phase)
        .sorted(Comparator.comparing(assignment -> !assignment.isUrgent()))
        .toList();
  }

  private double drawSeconds(double meanSeconds) {
    return REQUEST_SECONDS
        + meanSeconds * slowdown * Math.exp(DURATION_SPREAD * cluster.random.nextGaussian());
  }

  private void runStep(Assignment assignment, Phase phase, double seconds, Runnable completion) {
    phases.put(assignment.id(), phase);
    scheduleOnce(
        seconds,
        () -> {
          if (assignments.containsKey(assignment.id())) {
            completion.run();
            startSteps();
          }
        });
  }

  private void finishFetch(Assignment assignment) {
    int index = assignment.batchIndex();
    List<Integer> lostIndexes =
        Optional.ofNullable(missingSources.remove(index))
            .map(missing -> missing.stream().filter(cluster.lostIndexes::get).toList())
            .orElseGet(() -> cluster.listLostSources(index));
    if (lostIndexes.isEmpty()) {
      phases.put(assignment.id(), Phase.FETCHED);
      return;
    }
    missingSources.put(index, lostIndexes);
    finishAttempt(
        new WorkerMessage.Report(
            assignment.id(),
            null,
            new Failure(
                ErrorCode.FRAGMENTS_MISSING, "lost", new Failure.ExchangeLoss(lostIndexes, true)),
            false));
  }

  private void finishComputation(Assignment assignment, double seconds) {
    int index = assignment.batchIndex();
    ModelledStage stage = cluster.getStage(index);
    boolean isRecovery = assignment.kind() == Assignment.Kind.RECOVERY;
    boolean isLocal =
        stage.kind() == ModelledStage.Kind.DIRECT
            && !isDraining
            && !(lostWorkerCount >= ExchangeStorage.REPEATED_LOSS_COUNT
                && cluster.readsSingleCopies(stage))
            && !(isRecovery && cluster.replacedIndexes.get(index));
    computed.add(
        new WorkerMessage.Computed(
            assignment.id(), stage.inputBytes(), (long) (seconds * 1e9), 0, 0));
    sendMessage(null);
    runStep(
        assignment,
        Phase.UPLOADING,
        drawSeconds(isLocal ? 0 : getUploadSeconds(index)),
        () -> {
          Location location = getLocation(index, isLocal);
          if (isRecovery) {
            cluster.lostIndexes.clear(index);
            cluster.replacedIndexes.set(index);
          }
          if (isLocal && (isRecovery || !cluster.stagedIndexes.get(index))) {
            heldIndexes.add(index);
          }
          cluster.stagedIndexes.set(index);
          StagedFile file =
              new StagedFile(location, stage.outputBytes(), 0, FileMetrics.ofRowCount(1));
          finishAttempt(
              new WorkerMessage.Report(
                  assignment.id(),
                  new Fragment(index, 1, null, "attempt", List.of(file), null),
                  null,
                  false,
                  isRecovery ? new Replacement(index, location, true) : null));
        });
  }

  private Location getLocation(int batchIndex, boolean isLocal) {
    return new Location(
        "s3://warehouse/table/stage/00/"
            + batchIndex
            + (isLocal ? "@http,worker,1," + instanceId : ""));
  }

  private void finishAttempt(WorkerMessage.Report report) {
    removeAssignment(report.assignmentId());
    reports.add(report);
    sendMessage(null);
  }

  private void sendHeartbeat() {
    sendMessage(null);
    scheduleOnce(HEARTBEAT_SECONDS, this::sendHeartbeat);
  }

  private void sendMessage(WorkerMessage.@Nullable Registration registration) {
    connection.receiveMessage(
        new WorkerMessage(
            ModelledCluster.EPOCH,
            registration,
            List.copyOf(inputSizes),
            List.copyOf(computed),
            List.copyOf(reports),
            listAssignments(Phase.COMPUTING).stream()
                .map(assignment -> new WorkerMessage.OutputSize(assignment.id(), 0))
                .toList(),
            isDraining,
            List.copyOf(storedObjects),
            List.of()));
    List.of(inputSizes, computed, reports, storedObjects).forEach(List::clear);
  }
}
