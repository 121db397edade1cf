package dev.stagewrite.store.raft;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.disk.DurableFiles;
import dev.stagewrite.store.peer.PeerOperation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a closed replica that has no space to catch up, if a snapshot of the other members fits
 * in its stead. Its stale entries would otherwise keep it from the deletes that free the disk. Like
 * every replica that may be intact, it needs {@link ReplacementRule#arePeersCurrent}.
 */
final class ReplicaDiscarder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaDiscarder.class);

  /** A disk that is full only for a few seconds causes no copy. Safety does not depend on it. */
  private static final int INITIAL_CALL_COUNT = 3;

  /** The other members then spend a twentieth of their time on snapshots that do not fit. */
  private static final int IDLE_FACTOR = 20;

  private final ReplicaEnvironment environment;
  private final int groupIndex;
  private final Path directory;
  private ReplacementRule rule = new ReplacementRule();
  private int callCount;
  private long nextRequestNanos = System.nanoTime();

  ReplicaDiscarder(ReplicaEnvironment environment, int groupIndex, Path directory) {
    this.environment = environment;
    this.groupIndex = groupIndex;
    this.directory = directory;
  }

  /** Is called whenever the replica has closed, because the rule needs later statuses. */
  void resetEvidence() {
    rule = new ReplacementRule();
    callCount = 0;
  }

  /** Is called each second while the replica lacks space. Returns whether it was deleted. */
  boolean discardIfSnapshotFits() {
    try {
      if (++callCount <= INITIAL_CALL_COUNT
          || Files.notExists(directory)
          || !rule.arePeersCurrent(new StatusPoller(environment, groupIndex).readRecoveryStatuses())
          || !requestSnapshots()) {
        return false;
      }
      deleteRemains();
      // A crash must not leave a part of the log.
      DurableFiles.movePath(directory, getDiscardedPath());
      LOGGER.warn(
          "group={} has no space to catch up, so it deletes its stale replica and copies the group from its peers",
          groupIndex);
      deleteRemains();
      return true;
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("group={} cannot discard its replica: {}", groupIndex, e.toString());
      return false;
    }
  }

  /** Completes an interrupted deletion. */
  void deleteRemains() {
    try {
      DurableFiles.deleteTree(getDiscardedPath());
    } catch (IOException e) {
      LOGGER.warn("group={} cannot delete {}: {}", groupIndex, getDiscardedPath(), e.toString());
    }
  }

  private Path getDiscardedPath() {
    return directory.resolveSibling("discarded-replica");
  }

  /** Returns whether each other member, of which either may lead, has a snapshot that fits. */
  private boolean requestSnapshots() throws IOException {
    long startNanos = System.nanoTime();
    if (startNanos - nextRequestNanos < 0) {
      return false;
    }
    long limitBytes =
        DurableFiles.measureTree(directory)
            + environment.directory().getFreeBytes()
            - Replica.REOPEN_FREE_BYTES / environment.topology().getLocalGroups().size();
    byte[] request = Codec.encodeBytes(limitBytes);
    try {
      List<Boolean> answers =
          environment.topology().getOtherMembers(groupIndex).stream()
              .map(
                  member ->
                      environment.sendRequest(
                          member, PeerOperation.PREPARE_SNAPSHOT, groupIndex, request))
              .map(response -> Codec.decodeBytes(response.join(), Boolean.class))
              .toList();
      return !answers.contains(false);
    } finally {
      nextRequestNanos = startNanos + IDLE_FACTOR * (System.nanoTime() - startNanos);
    }
  }
}
