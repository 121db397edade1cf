package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.Dependency;
import org.apache.spark.Partition;
import org.apache.spark.SparkContext;
import org.apache.spark.api.python.PythonFunction;
import org.apache.spark.api.python.PythonRDD;
import org.apache.spark.rdd.CoalescedRDD;
import org.apache.spark.rdd.HadoopRDD;
import org.apache.spark.rdd.MapPartitionsRDD;
import org.apache.spark.rdd.NewHadoopRDD;
import org.apache.spark.rdd.ParallelCollectionPartition;
import org.apache.spark.rdd.ParallelCollectionRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.rdd.UnionRDD;

/** Identifies an RDD that a query scans, for {@link QueryDigest}. */
final class RddDigest {
  private RddDigest() {}

  /**
   * Adds the local rows, paths and functions that define {@code root}. A lineage with any other
   * kind of RDD is equal only to itself, or to a replay of the same micro-batch.
   */
  static void addLineage(ObjectDigest digest, RDD<?> root) {
    findDefinitions(root)
        .ifPresentOrElse(
            definitions -> definitions.forEach(digest::addObject),
            () -> digest.addText(formatIdentity(root)));
  }

  static boolean isComparable(RDD<?> root) {
    return findDefinitions(root).isPresent();
  }

  private static Optional<List<Object>> findDefinitions(RDD<?> root) {
    Map<RDD<?>, Integer> indexByRdd = new HashMap<>();
    List<Object> definitions = new ArrayList<>();
    Deque<RDD<?>> pending = new ArrayDeque<>(List.of(root));
    while (!pending.isEmpty()) {
      RDD<?> rdd = pending.pop();
      Integer index = indexByRdd.putIfAbsent(rdd, indexByRdd.size());
      if (index != null) {
        definitions.add(index);
      } else if (addDefinition(rdd, definitions)) {
        definitions.add(rdd.getClass().getName() + "/" + rdd.dependencies().size());
        for (Dependency<?> dependency : asJava(rdd.dependencies())) {
          pending.push(dependency.rdd());
        }
      } else {
        return Optional.empty();
      }
    }
    return Optional.of(definitions);
  }

  /** Returns false if the definition of {@code rdd} is unknown. */
  private static boolean addDefinition(RDD<?> rdd, List<Object> definitions) {
    if (rdd instanceof ParallelCollectionRDD) {
      // One list, since the number of partitions depends on the size of the cluster.
      List<Object> rows = new ArrayList<>();
      for (Partition partition : rdd.partitions()) {
        rows.addAll(asJava(((ParallelCollectionPartition<?>) partition).values()));
      }
      boolean isPickled =
          rows.stream().allMatch(byte[].class::isInstance)
              && definitions.stream().anyMatch(PythonFunction.class::isInstance);
      return definitions.add(
          isPickled
              ? PythonDigest.computeRowDigest(rows.stream().map(byte[].class::cast).toList())
              : rows);
    }
    if (rdd.getClass() == MapPartitionsRDD.class) {
      return definitions.add(readField(rdd, "f"));
    }
    if (rdd.getClass() == PythonRDD.class) {
      return definitions.add(readField(rdd, "func"));
    }
    if (rdd instanceof HadoopRDD<?, ?> || rdd instanceof NewHadoopRDD<?, ?>) {
      // SparkContext names such an RDD by its path.
      return rdd.name() != null && rdd.name().contains("/") && definitions.add(rdd.name());
    }
    return rdd instanceof UnionRDD || rdd instanceof CoalescedRDD;
  }

  private static Object readField(RDD<?> rdd, String name) {
    try {
      Field field = rdd.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(rdd);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Field '" + name + "' of " + rdd + " is not readable", e);
    }
  }

  private static String formatIdentity(RDD<?> rdd) {
    SparkContext context = rdd.sparkContext();
    String batchId = context.getLocalProperty(MicroBatchWrites.BATCH_ID_PROPERTY);
    return batchId == null
        ? context.applicationId() + " " + context.startTime() + " " + rdd.id()
        : context.getLocalProperty(MicroBatchWrites.QUERY_ID_PROPERTY) + " " + batchId;
  }
}
