package dev.stagewrite.spark;

import static java.util.Objects.requireNonNullElse;

import dev.stagewrite.spark.ShuffleGraph.Readers;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.ShuffleStatus;
import org.apache.spark.SparkEnv;
import org.apache.spark.scheduler.MapStatus;
import org.apache.spark.sql.internal.SQLConf;
import scala.Option;

/**
 * Keeps two computations of a shuffle out of one version.
 *
 * <p>Spark recomputes lost map outputs and reruns only the unfinished readers. If the map is not
 * deterministic, rows are then lost or duplicated. The driver's map output tracker keeps the id of
 * the task that wrote each output, and ids increase in launch order, so they show whether an output
 * was written after its first reader started. {@link SchedulerHistory} knows the tasks that
 * finished out of that order. See journal/spark-connector.md.
 */
final class ShuffleGuard {

  private static final List<String> CHECKSUM_SETTINGS =
      List.of(
          "spark.sql.shuffle.orderIndependentChecksum.enabled",
          "spark.sql.shuffle.orderIndependentChecksum.enableFullRetryOnMismatch");

  /**
   * One map partition's output.
   *
   * @param taskId the task that wrote it last
   * @param lostTaskId the last task whose output was lost, or {@code taskId} if none was
   * @param hasChanged whether two of its computations had different checksums
   * @param replacementOrder the last task that had started when the output of a concurrent attempt
   *     replaced this one, or -1
   */
  private record MapOutput(
      long taskId, long lostTaskId, boolean wasLost, boolean hasChanged, long replacementOrder) {
    /** Returns whether the output cannot have been written while the tasks in the range ran. */
    boolean isConstantIn(LongSummaryStatistics taskIds) {
      return lostTaskId < taskIds.getMin()
          && replacementOrder < taskIds.getMin()
          && (taskId < taskIds.getMin() || taskId > taskIds.getMax());
    }

    boolean wasRecomputed() {
      return wasLost || replacementOrder >= 0;
    }
  }

  private ShuffleGuard() {}

  /** Turns on each checksum setting that the user has not set. */
  static void enableChecksums(SQLConf configuration) {
    for (String setting : CHECKSUM_SETTINGS) {
      if (!configuration.contains(setting)) {

        configuration.setConfString(setting, "true");
      }
    }
  }

  /**
   * Throws unless all readers of each shuffle had the same input.
   *
   * @param firstWriteTaskId the lowest id of a task whose result Spark accepted
   */
  static void checkShuffles(ShuffleGraph graph, long firstWriteTaskId) {
    graph
        .getReadersByShuffle()
        .forEach(
            (shuffle, readers) -> {
              if (!hasConsistentReaders(shuffle, readers, firstWriteTaskId)) {
                throw new InconsistentInputException(
                    "shuffle "
                        + shuffle.shuffleId()
                        + " ("
                        + shuffle.rdd().getCreationSite()
                        + ")");
              }
            });
  }

  private static boolean hasConsistentReaders(
      ShuffleDependency<?, ?, ?> shuffle, Readers readers, long firstWriteTaskId) {
    List<MapOutput> unverifiedOutputs =
        listOutputs(shuffle).stream()
            .filter(
                output -> output.hasChanged() || (output.wasRecomputed() && !hasChecksums(shuffle)))
            .toList();
    if (unverifiedOutputs.isEmpty()) {
      return true;
    }
    // The old protocol identifies an output by its partition index instead of its task id.
    if (readers.hasUntrackedReader()
        || SparkEnv.get().conf().getBoolean("spark.shuffle.useOldFetchProtocol", false)) {
      return false;
    }
    return Stream.of(
            getReaderTaskIds(readers, ShuffleGuard::listLatestTaskIds, firstWriteTaskId),
            getReaderTaskIds(readers, ShuffleGuard::listEquivalentTaskIds, firstWriteTaskId))
        .anyMatch(
            range -> unverifiedOutputs.stream().allMatch(output -> output.isConstantIn(range)));
  }

  private static LongSummaryStatistics getReaderTaskIds(
      Readers readers,
      Function<ShuffleDependency<?, ?, ?>, LongStream> listMapTaskIds,
      long firstWriteTaskId) {
    return LongStream.concat(
            readers.shuffles().stream().flatMapToLong(listMapTaskIds),
            readers.hasWritingStage() ? toOpenRange(firstWriteTaskId) : LongStream.empty())
        .summaryStatistics();
  }

  private static LongStream listLatestTaskIds(ShuffleDependency<?, ?, ?> shuffle) {
    return listOutputs(shuffle).stream().flatMapToLong(output -> toOpenRange(output.taskId()));
  }

  /** An output that was recomputed with the same checksum also counts as the earlier task's. */
  private static LongStream listEquivalentTaskIds(ShuffleDependency<?, ?, ?> shuffle) {
    List<MapOutput> outputs = listOutputs(shuffle);
    return hasChecksums(shuffle) && outputs.stream().noneMatch(MapOutput::hasChanged)
        ? outputs.stream().mapToLong(MapOutput::lostTaskId)
        : listLatestTaskIds(shuffle);
  }

  /** A task may fetch its input at any time after its launch. */
  private static LongStream toOpenRange(long taskId) {
    return LongStream.of(taskId, Long.MAX_VALUE);
  }

  private static boolean hasChecksums(ShuffleDependency<?, ?, ?> shuffle) {
    return shuffle.rowBasedChecksums().length > 0;
  }

  /** Returns the outputs that were ever computed. */
  private static List<MapOutput> listOutputs(ShuffleDependency<?, ?, ?> shuffle) {
    Option<ShuffleStatus> registered =
        ((MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker())
            .shuffleStatuses()
            .get(shuffle.shuffleId());
    if (registered.isEmpty()) {
      return List.of();
    }
    ShuffleStatus status = registered.get();
    SchedulerHistory history = SchedulerHistory.loadHistory(shuffle.rdd().sparkContext());
    MapStatus[] lost = status.mapStatusesDeleted();
    // The callback holds the read lock of all three collections.
    return status.withMapStatuses(
        current ->
            IntStream.range(0, current.length)
                .filter(index -> current[index] != null || lost[index] != null)
                .mapToObj(
                    index ->
                        new MapOutput(
                            requireNonNullElse(current[index], lost[index]).mapId(),
                            requireNonNullElse(lost[index], current[index]).mapId(),
                            lost[index] != null,
                            status.checksumMismatchIndices().contains(index),
                            Stream.of(current[index], lost[index])
                                .filter(Objects::nonNull)
                                .mapToLong(output -> history.getReplacementOrder(output.mapId()))
                                .max()
                                .orElseThrow()))
                .toList());
  }
}
