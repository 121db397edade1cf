package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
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
import org.apache.spark.rdd.ZippedPartitionsRDD2;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.execution.SQLExecutionRDD;
import org.apache.spark.sql.execution.ShuffledRowRDD;
import org.apache.spark.sql.execution.datasources.FileScanRDD;
import org.apache.spark.sql.execution.datasources.v2.DataSourceRDD;

/** Identifies an RDD that a query scans, for {@link QueryDigest}. */
final class RddDigest {
  /** A write initializes lazy fields of an RDD's functions, which must not change its digest. */
  private static final Map<RDD<?>, String> DIGEST_BY_SQL_RDD =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** The operations whose result can depend on how their input is partitioned. */
  private static final Set<String> PARTITION_OPERATIONS =
      Set.of("mapPartitions", "mapPartitionsWithIndex", "glom", "zipWithUniqueId");

  /** The scopes in which Spark SQL calls {@code parallelize}. */
  private static final Set<String> SQL_SCANS =
      Set.of("LocalTableScan", "CommandResult", "Range", "Scan", "WholeStageCodegen");

  private RddDigest() {}

  /**
   * Adds the local rows, paths and functions that define {@code root}. A lineage with any other
   * kind of RDD is equal only to itself, or to a replay of the same micro-batch.
   */
  static void addLineage(ObjectDigest digest, RDD<?> root) {
    Optional<List<Object>> definitions = findDefinitions(root, RddDigest::addDefinition);
    if (definitions.isPresent()) {
      definitions.get().forEach(digest::addObject);
      addSliceCounts(digest, root);
    } else if (root.sparkContext().getLocalProperty(MicroBatchWrites.BATCH_ID_PROPERTY) != null) {
      digest.addText(formatIdentity(root));
    } else {
      digest.addText(DIGEST_BY_SQL_RDD.computeIfAbsent(root, RddDigest::computeSqlDigest));
    }
  }

  /** The default parallelism is omitted, since it depends on the size of the cluster. */
  private static void addSliceCounts(ObjectDigest digest, RDD<?> root) {
    Set<RDD<?>> rdds = PlanNodes.listLineage(List.of(root), rdd -> true);
    int defaultCount = root.sparkContext().defaultParallelism();
    List<Integer> sliceCounts =
        rdds.stream()
            .filter(ParallelCollectionRDD.class::isInstance)
            // Spark SQL derives the slices of its own scans from the size of the cluster.
            .filter(rdd -> !hasScope(rdd, SQL_SCANS))
            .map(rdd -> rdd.getNumPartitions() == defaultCount ? 0 : rdd.getNumPartitions())
            .toList();
    if (sliceCounts.stream().anyMatch(count -> count != 0) && canDependOnSlices(rdds)) {
      digest.addText("sliceCounts=" + sliceCounts);
    }
  }

  /** {@link #describeSplits} omits the number of splits. */
  private static void addSplitCounts(ObjectDigest digest, RDD<?> root) {
    Set<RDD<?>> rdds = PlanNodes.listLineage(List.of(root), rdd -> true);
    List<Integer> splitCounts =
        rdds.stream().filter(DataSourceRDD.class::isInstance).map(RDD::getNumPartitions).toList();
    if (!splitCounts.isEmpty() && canDependOnSlices(rdds)) {
      digest.addText("splitCounts=" + splitCounts);
    }
  }

  private static boolean canDependOnSlices(Set<RDD<?>> rdds) {
    List<RDD<?>> pythonRdds = rdds.stream().filter(PythonRDD.class::isInstance).toList();
    // PySpark's own conversions of rows call mapPartitions.
    return pythonRdds.isEmpty()
        ? rdds.stream()
            .anyMatch(rdd -> hasScope(rdd, PARTITION_OPERATIONS) && !isRowConversion(rdd))
        : !pythonRdds.stream()
            .allMatch(rdd -> PythonDigest.isElementwise((PythonFunction) readField(rdd, "func")));
  }

  private static boolean hasScope(RDD<?> rdd, Set<String> names) {
    return rdd.scope().isDefined() && names.contains(rdd.scope().get().name().split(" ", -1)[0]);
  }

  /** {@code Dataset.rdd} calls mapPartitions to convert each row. */
  private static boolean isRowConversion(RDD<?> rdd) {
    return asJava(rdd.dependencies()).stream()
        .anyMatch(dependency -> dependency.rdd() instanceof SQLExecutionRDD);
  }

  /** Returns false if a micro-batch identifies {@code root} only by its batch id. */
  static boolean isComparable(RDD<?> root) {
    return findDefinitions(root, RddDigest::addDefinition).isPresent();
  }

  /** The RDD of a DataFrame has no link to its logical plan, so its tasks' code is compared. */
  private static String computeSqlDigest(RDD<?> root) {
    ObjectDigest digest = new ObjectDigest(new TaskCodeNormalizer()::normalizeObject);
    Optional<List<Object>> definitions = findDefinitions(root, RddDigest::addSqlDefinition);
    definitions.ifPresent(values -> values.forEach(digest::addObject));
    addSliceCounts(digest, root);
    addSplitCounts(digest, root);
    return definitions.isPresent() && digest.isComparable()
        ? digest.formatDigest()
        : formatIdentity(root);
  }

  private static Optional<List<Object>> findDefinitions(
      RDD<?> root, BiPredicate<RDD<?>, List<Object>> addDefinition) {
    Map<RDD<?>, Integer> indexByRdd = new HashMap<>();
    List<Object> definitions = new ArrayList<>();
    Deque<RDD<?>> pending = new ArrayDeque<>(List.of(root));
    while (!pending.isEmpty()) {
      RDD<?> rdd = pending.pop();
      Integer index = indexByRdd.putIfAbsent(rdd, indexByRdd.size());
      if (index != null) {
        definitions.add(index);
      } else if (addDefinition.test(rdd, definitions)) {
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

  /** Like {@link #addDefinition}, but it also knows the RDDs of Spark SQL. */
  private static boolean addSqlDefinition(RDD<?> rdd, List<Object> definitions) {
    if (rdd.getClass() == FileScanRDD.class) {
      FileScanRDD scan = (FileScanRDD) rdd;
      definitions.add(readField(rdd, "readFunction"));
      definitions.add(scan.readSchema());
      definitions.add(scan.metadataColumns());
      // How files are split depends on the size of the cluster.
      Map<String, List<Object>> partitionsByPath = new TreeMap<>();
      asJava(scan.filePartitions()).stream()
          .flatMap(partition -> Stream.of(partition.files()))
          // A file has one first split each time that it is listed.
          .filter(file -> file.start() == 0)
          .forEach(
              file ->
                  partitionsByPath
                      .computeIfAbsent(file.urlEncodedPath(), path -> new ArrayList<>())
                      .add(file.partitionValues()));
      return definitions.add(partitionsByPath);
    }
    if (rdd.getClass() == DataSourceRDD.class) {
      definitions.add(readField(rdd, "partitionReaderFactory"));
      return definitions.add(describeSplits(rdd));
    }
    if (rdd.getClass() == ZippedPartitionsRDD2.class) {
      return definitions.add(readField(rdd, "f"));
    }
    if (rdd.getClass() == ShuffledRowRDD.class) {
      return true; // The function of its parent assigns the partitions.
    }
    return rdd.getClass() == SQLExecutionRDD.class || addDefinition(rdd, definitions);
  }

  /** Iceberg plans in parallel, so the order and the grouping of its splits vary. */
  private static Object describeSplits(RDD<?> scan) {
    List<InputPartition> inputs = TableReads.listInputPartitions(scan).toList();
    if (inputs.isEmpty() || !inputs.stream().allMatch(TableReads::isIcebergPartition)) {
      return scan.partitions();
    }
    Set<String> taskDigests = new TreeSet<>();
    for (InputPartition input : inputs) {
      for (Object task :
          (Iterable<?>)
              TableReads.callGetter(readField(input, "taskGroup"), "tasks").orElseThrow()) {
        ObjectDigest digest = new ObjectDigest(new TaskCodeNormalizer()::normalizeObject);
        boolean isSplit = task.getClass().getName().endsWith(".BaseFileScanTask$SplitScanTask");
        digest.addObject(isSplit ? readField(task, "fileScanTask") : task);
        taskDigests.add(digest.formatDigest());
      }
    }
    return new Object[] {
      readField(inputs.get(0), "tableBroadcast"),
      readField(inputs.get(0), "projectionString"),
      readField(inputs.get(0), "caseSensitive"),
      taskDigests
    };
  }

  /** Scala prefixes the name of a field that an inner class reads. */
  static Object readField(Object target, String name) {
    return readField(
        target,
        Stream.of(target.getClass().getDeclaredFields())
            .filter(field -> field.getName().equals(name) || field.getName().endsWith("$$" + name))
            .findFirst()
            .orElseThrow(() -> new IllegalStateException(target + " has no field '" + name + "'")));
  }

  static Object readField(Object target, Field field) {
    try {
      field.setAccessible(true);
      return field.get(target);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Field '" + field + "' is not readable", e);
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
