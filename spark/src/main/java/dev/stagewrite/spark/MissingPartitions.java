package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.spark.Dependency;
import org.apache.spark.NarrowDependency;
import org.apache.spark.rdd.RDD;
import org.apache.spark.status.AppStatusStore;
import org.apache.spark.status.api.v1.StageData;

/** Distinguishes the lost partitions of a persisted RDD from those that were never computed. */
final class MissingPartitions {
  private MissingPartitions() {}

  /** Returns false if no partition is missing, or no task has read one, as after {@code show()}. */
  static boolean canBeLost(RDD<?> rdd) {
    BitSet storedIndexes = CacheLocations.readStoredIndexes(rdd);
    return storedIndexes.cardinality() < rdd.getNumPartitions()
        && (canHaveOtherTasks(rdd, storedIndexes) || hasOtherDerivedBlocks(rdd, storedIndexes));
  }

  /**
   * Returns whether a partition is missing, and Spark has dropped stages that may have read it. If
   * {@link #canBeLost} is false, only a shuffle, a broadcast or a subquery can hold its rows.
   */
  static boolean hasUnknownReaders(RDD<?> rdd) {
    if (CacheLocations.readStoredIndexes(rdd).cardinality() == rdd.getNumPartitions()) {
      return false;
    }
    SchedulerHistory.awaitStatusStore(rdd.sparkContext());
    return rdd.sparkContext().statusStore().appSummary().numCompletedStages()
        > SchedulerHistory.listStages(rdd.sparkContext()).size();
  }

  private static boolean canHaveOtherTasks(RDD<?> rdd, BitSet storedIndexes) {
    SchedulerHistory.awaitStatusStore(rdd.sparkContext());
    AppStatusStore store = rdd.sparkContext().statusStore();
    List<StageData> stages = SchedulerHistory.listStages(rdd.sparkContext());
    return stages.stream()
        .filter(stage -> stage.rddIds().contains(rdd.id()))
        .anyMatch(
            stage ->
                stage.shuffleWriteRecords() > 0
                    || asJava(store.taskList(stage.stageId(), stage.attemptId(), Integer.MAX_VALUE))
                        .stream()
                        .anyMatch(task -> !storedIndexes.get(task.partitionId())));
  }

  /** After {@code coalesce}, a task also reads partitions with other indexes than its own. */
  private static boolean hasOtherDerivedBlocks(RDD<?> rdd, BitSet storedIndexes) {
    // An RDD has a higher id than its parents.
    TreeMap<RDD<?>, BitSet> readIndexesByRdd = new TreeMap<>(Comparator.comparingInt(RDD::id));
    readIndexesByRdd.put(rdd, new BitSet());
    for (RDD<?> other : asJava(rdd.sparkContext().getPersistentRDDs()).values()) {
      if (other.id() > rdd.id()) {
        readIndexesByRdd.put(other, CacheLocations.readStoredIndexes(other));
      }
    }
    while (readIndexesByRdd.lastKey().id() > rdd.id()) {
      Map.Entry<RDD<?>, BitSet> child = readIndexesByRdd.pollLastEntry();
      if (child.getValue().isEmpty()) {
        continue;
      }
      for (Dependency<?> dependency : asJava(child.getKey().dependencies())) {
        BitSet indexes = readIndexesByRdd.computeIfAbsent(dependency.rdd(), key -> new BitSet());
        if (dependency instanceof NarrowDependency<?> narrow) {
          child.getValue().stream()
              .forEach(
                  index ->
                      asJava(narrow.getParents(index))
                          .forEach(parent -> indexes.set((Integer) parent)));
        } else {
          indexes.set(0, dependency.rdd().getNumPartitions());
        }
      }
    }
    return !readIndexesByRdd.lastEntry().getValue().stream().allMatch(storedIndexes::get);
  }
}
