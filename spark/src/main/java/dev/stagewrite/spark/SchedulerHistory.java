package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.LiveListenerBus$;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerBlockUpdated;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.SparkListenerTaskStart;
import org.apache.spark.scheduler.SparkListenerUnpersistRDD;
import org.apache.spark.status.api.v1.JobData;
import org.apache.spark.status.api.v1.StageData;
import org.apache.spark.storage.RDDBlockId;

/** Records what Spark does not keep, from the first write of an application on. Thread-safe. */
final class SchedulerHistory extends SparkListener {
  private static final String HISTORY_QUEUE = "stagewrite";
  private static final String STATUS_QUEUE = LiveListenerBus$.MODULE$.APP_STATUS_QUEUE();
  private static final Map<SparkContext, SchedulerHistory> HISTORY_BY_CONTEXT = new WeakHashMap<>();

  private final Map<Integer, Integer> removalCountByRddId = new ConcurrentHashMap<>();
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
    private final String queueName;

    Barrier(String queueName) {
      this.queueName = queueName;
    }

    @Override
    public boolean logEvent() {
      return false;
    }
  }

  private static final class BarrierListener extends SparkListener {
    private final String queueName;

    BarrierListener(String queueName) {
      this.queueName = queueName;
    }

    @Override
    public void onOtherEvent(SparkListenerEvent event) {
      if (event instanceof Barrier barrier && barrier.queueName.equals(queueName)) {
        barrier.arrival.countDown();
      }
    }
  }

  private SchedulerHistory() {}

  /** Returns the history, with every event that Spark posted before this call. */
  static SchedulerHistory loadHistory(SparkContext context) {
    return awaitQueue(context, HISTORY_QUEUE);
  }

  /**
   * Waits until Spark's stores of stages and executions have every event posted before this call.
   */
  static void awaitStatusStore(SparkContext context) {
    awaitQueue(context, STATUS_QUEUE);
  }

  /** Returns the stages that Spark retains, also from before the first write. */
  static List<StageData> listStages(SparkContext context) {
    return asJava(
        context.statusStore().stageList(List.of(), false, false, new double[0], List.of()));
  }

  /** Returns the jobs that Spark retains, also from before the first write. */
  static List<JobData> listJobs(SparkContext context) {
    return asJava(context.statusStore().jobsList(List.of()));
  }

  private static SchedulerHistory awaitQueue(SparkContext context, String queueName) {
    SchedulerHistory history;
    synchronized (HISTORY_BY_CONTEXT) {
      history = HISTORY_BY_CONTEXT.get(context);
      if (history == null) {
        history = new SchedulerHistory();
        // In a shared queue, a slow listener would make Spark drop events.
        context.listenerBus().addToQueue(history, HISTORY_QUEUE);
        for (String name : List.of(HISTORY_QUEUE, STATUS_QUEUE)) {
          context.listenerBus().addToQueue(new BarrierListener(name), name);
        }
        HISTORY_BY_CONTEXT.put(context, history);
      }
    }
    Barrier barrier = new Barrier(queueName);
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

  /** Returns how often an executor has dropped a partition of a persisted RDD. */
  int getRemovalCount(int rddId) {
    return removalCountByRddId.getOrDefault(rddId, 0);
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
  public void onBlockUpdated(SparkListenerBlockUpdated event) {
    if (event.blockUpdatedInfo().blockId() instanceof RDDBlockId block
        && !event.blockUpdatedInfo().storageLevel().isValid()) {
      removalCountByRddId.merge(block.rddId(), 1, Integer::sum);
    }
  }

  @Override
  public void onUnpersistRDD(SparkListenerUnpersistRDD event) {
    removalCountByRddId.merge(event.rddId(), 1, Integer::sum);
  }
}
