package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.messages.MessageEndpoint;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.cluster.messages.WorkerVersions;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Speaks the worker's protocol, and runs the batches of {@link SimulatedBackend} in its slots. */
final class SimulatedWorker {
  /** The batches of a job with this id never end. */
  static final String ENDLESS_JOB_ID = "endless";

  private static final long RUNNING_OUTPUT_BYTES = 2_000_000;

  final SimulatedNetwork.Node node;
  final Map<Long, Assignment> assignments = new LinkedHashMap<>();
  final List<Connection> connections = new ArrayList<>();

  /** Whether the attempts that it starts hang, while it still sends heartbeats. */
  boolean isHung;

  int computedCount;

  private final SimulatedNetwork network;
  private final SimulatedDisks disks;
  private final String instanceId;
  private final String name;
  private final int slotCount;
  private final Set<Long> runningIds = new LinkedHashSet<>();
  private final Map<Assignment, WorkerMessage.Report> unsentReports = new LinkedHashMap<>();
  private final List<WorkerMessage.Computed> unsentComputed = new ArrayList<>();
  private Connection registeredConnection;
  private long registeredEpoch;

  SimulatedWorker(SimulatedNetwork network, SimulatedDisks disks, String name) {
    this.disks = disks;
    this.instanceId = disks.createInstanceId();
    this.network = network;
    this.name = name;
    this.node = network.new Node();
    this.slotCount = 1 + network.random.nextInt(3);
    node.exitActions.add(() -> disks.deleteDisk(instanceId));
    node.scheduleRepeatedly(Duration.ofMillis(500), () -> false, this::sendMessage);
  }

  /** A connection to a coordinator. It closes when either process exits. */
  final class Connection {
    private final Coordinator coordinator;
    private final SimulatedNetwork.Node peer;
    private final MessageEndpoint.Receiver<WorkerMessage> receiver;
    private final Consumer<WorkerMessage> sender;
    private long epoch;

    Connection(Coordinator coordinator, SimulatedNetwork.Node peer) {
      this.coordinator = coordinator;
      this.peer = peer;
      receiver = coordinator.acceptConnection(node.createChannel(this::receiveMessage));
      sender =
          peer.createChannel(
              message -> {
                if (connections.contains(this)) {
                  receiver.receiveMessage(message);
                }
              });
      connections.add(this);
      node.exitActions.add(this::closeConnection);
      peer.exitActions.add(this::closeConnection);
    }

    /** Drops the messages in flight, and reconnects later. */
    void closeConnection() {
      if (connections.remove(this)) {
        peer.scheduleOnce(Duration.ZERO, receiver::closeConnection);
        node.scheduleOnce(
            network.drawDelay(3000),
            () -> {
              if (peer.isAlive) {
                new Connection(coordinator, peer);
              }
            });
      }
    }

    private void receiveMessage(CoordinatorMessage message) {
      epoch = message.epoch();
      if (equals(findActiveConnection())) {
        message.assignments().forEach(assignment -> assignments.put(assignment.id(), assignment));
        message.cancelledIds().forEach(assignments::remove);
        fillSlots();
      }
    }
  }

  private Connection findActiveConnection() {
    Connection active =
        connections.stream()
            .filter(connection -> connection.epoch > 0)
            .max(Comparator.comparingLong(connection -> connection.epoch))
            .orElse(null);
    if (active == null || !active.equals(registeredConnection) || active.epoch != registeredEpoch) {
      registeredConnection = null;
    }
    return active;
  }

  private void fillSlots() {
    runningIds.retainAll(assignments.keySet());
    for (Assignment assignment :
        assignments.values().stream()
            .sorted(Comparator.comparing(waiting -> !waiting.isUrgent()))
            .toList()) {
      if (runningIds.size() < slotCount && runningIds.add(assignment.id())) {
        Duration duration = network.drawDelay(1000);
        node.scheduleOnce(duration, () -> finishAttempt(assignment, duration));
      }
    }
  }

  private void finishAttempt(Assignment assignment, Duration duration) {
    if (!runningIds.contains(assignment.id())
        || assignment.plan().job().jobId().equals(ENDLESS_JOB_ID)) {
      return;
    }
    if (isHung) {
      node.scheduleOnce(Duration.ofSeconds(1), () -> finishAttempt(assignment, duration));
      return;
    }
    assignments.remove(assignment.id());
    unsentComputed.add(new WorkerMessage.Computed(assignment.id(), 0, duration.toNanos(), 0, 0));
    unsentReports.put(assignment, runAttempt(assignment));
    fillSlots();
    sendMessage();
  }

  private WorkerMessage.Report runAttempt(Assignment assignment) {
    try {
      JobKey key = assignment.plan().job();
      Job job = Job.load(Table.at(node.environment, key.table()), key.jobId());
      if (!job.getExecutionId().equals(assignment.plan().planId())) {
        throw new IllegalStateException("The job has another execution id");
      }
      Optional<Fragment> staged =
          assignment.mayBeStaged()
              ? job.findFragment(assignment.batchIndex(), null)
              : Optional.empty();
      if (staged.isPresent()) {
        return new WorkerMessage.Report(assignment.id(), staged.get(), null, true);
      }
      computedCount++;
      return disks.addObject(
          job, assignment, SimulatedBackend.runBatch(job, assignment), instanceId);
    } catch (RuntimeException e) {
      return new WorkerMessage.Report(assignment.id(), null, Failure.of(e), false);
    }
  }

  private void sendMessage() {
    Connection active = findActiveConnection();
    long epoch = active == null ? CoordinatorMessage.STANDBY_EPOCH : active.epoch;
    for (Connection connection : connections) {
      if (!connection.equals(active)) {
        connection.sender.accept(
            new WorkerMessage(epoch, null, List.of(), List.of(), List.of(), List.of(), false));
        continue;
      }
      WorkerMessage.Registration registration =
          registeredConnection != null
              ? null
              : new WorkerMessage.Registration(
                  name,
                  slotCount,
                  assignments.values().stream()
                      .sorted(Comparator.comparing(held -> !runningIds.contains(held.id())))
                      .toList(),
                  List.copyOf(unsentReports.keySet()),
                  new WorkerVersions(Job.SUPPORTED_FORMAT_VERSIONS, Set.of()),
                  instanceId);
      connection.sender.accept(
          new WorkerMessage(
              epoch,
              registration,
              List.of(),
              List.copyOf(unsentComputed),
              List.copyOf(unsentReports.values()),
              runningIds.stream()
                  .filter(assignments::containsKey)
                  .map(id -> new WorkerMessage.OutputSize(id, RUNNING_OUTPUT_BYTES))
                  .toList(),
              false));
      registeredConnection = active;
      registeredEpoch = epoch;
      unsentComputed.clear();
      unsentReports.clear();
    }
  }
}
