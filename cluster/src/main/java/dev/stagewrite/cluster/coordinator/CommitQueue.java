package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.concurrent.TaskRunner;
import dev.stagewrite.core.storage.Location;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Runs the commits of each table one at a time, in order, so that they do not race for its pointer.
 * Safety does not depend on it, because every pointer update is conditional. A waiting commit has
 * no thread. Thread-safe.
 */
final class CommitQueue {
  /** A commit that runs for longer, as one with a large check does, continues beside the next. */
  static final Duration EXCLUSION_TIMEOUT = Duration.ofSeconds(2);

  private final TaskRunner tasks;

  /** The first commit of each queue has started. No queue is empty. */
  private final Map<Location, Queue<Commit>> queuesByTable = new HashMap<>();

  /** The tables whose queue has had a timeout. */
  private final Set<Location> delayedTables = new HashSet<>();

  /** One job's commit. An instance is submitted once. */
  interface Commit {
    /** {@code wasQueued} is true if it has waited for another commit of its table. */
    void runCommit(boolean wasQueued);
  }

  CommitQueue(TaskRunner tasks) {
    this.tasks = tasks;
  }

  /** Runs {@code commit} in the background, after the earlier commits of {@code table}. */
  synchronized void submitCommit(Location table, Commit commit) {
    Queue<Commit> queue = queuesByTable.computeIfAbsent(table, unused -> new ArrayDeque<>());
    queue.add(commit);
    if (queue.size() == 1) {
      startCommit(table, commit, /* wasQueued= */ false);
    }
  }

  private void startCommit(Location table, Commit commit, boolean wasQueued) {
    tasks.scheduleOnce(
        Duration.ZERO,
        () -> {
          tasks.scheduleOnce(EXCLUSION_TIMEOUT, () -> handleTimeout(table, commit));
          try {
            commit.runCommit(wasQueued);
          } finally {
            startSuccessor(table, commit);
          }
        });
  }

  /**
   * The second timeout of a queue starts all its commits, so that the delays of many slow ones do
   * not add up.
   */
  private synchronized void handleTimeout(Location table, Commit commit) {
    Queue<Commit> queue = queuesByTable.get(table);
    if (queue != null && commit.equals(queue.peek()) && !delayedTables.add(table)) {
      queue.stream().skip(1).forEach(waiting -> startCommit(table, waiting, /* wasQueued= */ true));
      removeQueue(table);
    } else {
      startSuccessor(table, commit);
    }
  }

  private void removeQueue(Location table) {
    queuesByTable.remove(table);
    delayedTables.remove(table);
  }

  /** Only the first call for {@code commit} has an effect. */
  private synchronized void startSuccessor(Location table, Commit commit) {
    Queue<Commit> queue = queuesByTable.get(table);
    if (queue == null || !commit.equals(queue.peek())) {
      return;
    }
    queue.remove();
    if (queue.isEmpty()) {
      removeQueue(table);
    } else {
      startCommit(table, queue.element(), /* wasQueued= */ true);
    }
  }
}
