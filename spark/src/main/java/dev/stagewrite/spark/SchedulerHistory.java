package dev.stagewrite.spark;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.SparkListenerTaskStart;

/** Records what Spark does not keep, from the first write of an application on. Thread-safe. */
final class SchedulerHistory extends SparkListener {
  private static final String HISTORY_QUEUE = "stagewrite";
  private static final Map<SparkContext, SchedulerHistory> HISTORY_BY_CONTEXT = new WeakHashMap<>();

  private final Map<Long, Long> replacementOrderByTaskId = new ConcurrentHashMap<>();

  // Only the listener's thread uses the remaining fields.
  private final Map<StagePartition, Set<Long>> runningTaskIds = new HashMap<>();

  /** Running tasks whose partition another task has finished. */
  private final Set<Long> redundantTaskIds = new HashSet<>();

  private long lastTaskId;

  private record StagePartition(int stageId, int partitionId) {}

  /** Not a record, since listeners of other libraries may convert it to JSON. */
  private static final class Barrier implements SparkListenerEvent {
    private final CountDownLatch arrival = new CountDownLatch(1);

    @Override
    public boolean logEvent() {
      return false;
    }
  }

  private SchedulerHistory() {}

  /** Returns the history, with every event that Spark posted before this call. */
  static SchedulerHistory loadHistory(SparkContext context) {
    SchedulerHistory history;
    synchronized (HISTORY_BY_CONTEXT) {
      history = HISTORY_BY_CONTEXT.get(context);
      if (history == null) {
        history = new SchedulerHistory();
        // In a shared queue, a slow listener would make Spark drop events.
        context.listenerBus().addToQueue(history, HISTORY_QUEUE);
        HISTORY_BY_CONTEXT.put(context, history);
      }
    }
    Barrier barrier = new Barrier();
    try {
      do {
        context.assertNotStopped();
        context.listenerBus().post(barrier);
      } while (!barrier.arrival.await(1, TimeUnit.SECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StagewriteException(
          ErrorCode.FAILURE, "Interrupted while waiting for Spark's listener bus", e);
    }
    return history;
  }

  /**
   * Returns the highest id of a task that had started when the output of {@code taskId} replaced
   * that of a concurrent attempt, or -1 if it replaced none.
   */
  long getReplacementOrder(long taskId) {
    return replacementOrderByTaskId.getOrDefault(taskId, -1L);
  }

  @Override
  public void onTaskStart(SparkListenerTaskStart event) {
    long taskId = event.taskInfo().taskId();
    lastTaskId = Math.max(lastTaskId, taskId);
    runningTaskIds
        .computeIfAbsent(
            new StagePartition(event.stageId(), event.taskInfo().partitionId()),
            key -> new HashSet<>())
        .add(taskId);
  }

  @Override
  public void onTaskEnd(SparkListenerTaskEnd event) {
    long taskId = event.taskInfo().taskId();
    boolean hasMapOutput =
        event.reason() instanceof org.apache.spark.Success$
            && event.taskType().equals("ShuffleMapTask");
    if (redundantTaskIds.remove(taskId) && hasMapOutput) {
      replacementOrderByTaskId.put(taskId, lastTaskId);
    }
    runningTaskIds.computeIfPresent(
        new StagePartition(event.stageId(), event.taskInfo().partitionId()),
        (key, taskIds) -> {
          taskIds.remove(taskId);
          if (hasMapOutput) {
            redundantTaskIds.addAll(taskIds);
          }
          return taskIds.isEmpty() ? null : taskIds;
        });
  }

  @Override
  public void onOtherEvent(SparkListenerEvent event) {
    if (event instanceof Barrier barrier) {
      barrier.arrival.countDown();
    }
  }
}
