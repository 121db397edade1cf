package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.spark.SparkEnv;
import org.apache.spark.rdd.RDD;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.RDDBlockId;

/**
 * Where the partitions of a persisted RDD were at one time.
 *
 * @param replicaSets the distinct sets of executors that hold one partition
 * @param isComplete whether every partition was stored
 */
record CacheLocations(Set<Set<BlockManagerId>> replicaSets, boolean isComplete) {
  static CacheLocations readLocations(RDD<?> rdd) {
    Set<Set<BlockManagerId>> replicaSets = new HashSet<>(listReplicas(rdd));
    boolean isComplete = !replicaSets.remove(Set.of());
    return new CacheLocations(replicaSets, isComplete);
  }

  static List<Set<BlockManagerId>> listReplicas(RDD<?> rdd) {
    BlockId[] ids =
        IntStream.range(0, rdd.getNumPartitions())
            .mapToObj(index -> new RDDBlockId(rdd.id(), index))
            .toArray(BlockId[]::new);
    return asJava(SparkEnv.get().blockManager().master().getLocations(ids)).stream()
        .map(replicas -> Set.copyOf(asJava(replicas)))
        .toList();
  }

  /** Returns false if every executor that held one of the partitions is lost. */
  boolean hasLiveReplicas() {
    Set<BlockManagerId> liveExecutors =
        asJava(SparkEnv.get().blockManager().master().getMemoryStatus()).keySet();
    return replicaSets.stream()
        .noneMatch(replicas -> Collections.disjoint(liveExecutors, replicas));
  }
}
