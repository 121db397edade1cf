package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.expressions.XXH64;
import org.apache.spark.sql.columnar.CachedBatch;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.columnar.CachedRDDBuilder;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.RDDBlockId;
import scala.reflect.ClassTag;

/**
 * Compares the stored copies of a cached DataFrame's partitions. Concurrent jobs can each compute a
 * partition on their own executor, which is harmless if the results are equal.
 */
final class CacheCopies {
  private record Copy(int rddId, int partitionIndex, BlockManagerId location)
      implements Serializable {}

  /** It does not depend on the order of the rows. */
  private record Checksum(long rowCount, long hashSum) {}

  private CacheCopies() {}

  /** Returns the row count of the repeated computations whose results are stored and equal. */
  static long countDuplicateRows(CachedRDDBuilder cache) {
    List<Copy> copies = listCopies(cache.cachedColumnBuffers());
    if (copies.isEmpty()) {
      return 0;
    }
    Iterator<Checksum> checksums = computeChecksums(cache, copies).iterator();
    Map<Integer, List<Checksum>> checksumsByPartition = new HashMap<>();
    for (Copy copy : copies) {
      checksumsByPartition
          .computeIfAbsent(copy.partitionIndex(), index -> new ArrayList<>())
          .add(checksums.next());
    }
    int replication = cache.storageLevel().replication();
    return checksumsByPartition.values().stream()
        .filter(values -> Set.copyOf(values).size() == 1)
        .mapToLong(values -> values.get(0).rowCount() * ((values.size() - 1) / replication))
        .sum();
  }

  /** Returns the copies of the partitions that have more than their storage level requires. */
  private static List<Copy> listCopies(RDD<?> rdd) {
    List<Set<BlockManagerId>> replicas = CacheLocations.listReplicas(rdd);
    List<Copy> copies = new ArrayList<>();
    for (int index = 0; index < replicas.size(); index++) {
      // An external shuffle service is a second location of its executor's copy.
      Set<String> executorIds = new HashSet<>();
      List<BlockManagerId> locations =
          replicas.get(index).stream()
              .filter(location -> executorIds.add(location.executorId()))
              .toList();
      if (locations.size() > rdd.getStorageLevel().replication()) {
        for (BlockManagerId location : locations) {
          copies.add(new Copy(rdd.id(), index, location));
        }
      }
    }
    return copies;
  }

  /** Kryo cannot serialize records, so the elements of these RDDs are indexes and arrays. */
  private static List<Checksum> computeChecksums(CachedRDDBuilder cache, List<Copy> copies) {
    RDD<CachedBatch> batches =
        JavaSparkContext.fromSparkContext(cache.cachedColumnBuffers().sparkContext())
            .parallelize(IntStream.range(0, copies.size()).boxed().toList(), copies.size())
            .flatMap(index -> fetchBatches(copies.get(index)))
            .rdd();
    SparkPlan plan = cache.cachedPlan();
    StructType schema = plan.schema();
    try {
      return cache
          .serializer()
          .convertCachedBatchToInternalRow(batches, plan.output(), plan.output(), plan.conf())
          .toJavaRDD()
          .mapPartitions(rows -> List.of(computeChecksum(rows, schema)).iterator())
          .map(checksum -> new long[] {checksum.rowCount(), checksum.hashSum()})
          .collect()
          .stream()
          .map(values -> new Checksum(values[0], values[1]))
          .toList();
    } catch (Exception e) { // Scala throws the checked SparkException undeclared.
      if (listCopies(cache.cachedColumnBuffers()).containsAll(copies)) {
        throw e;
      }
      RuntimeException loss = new InconsistentInputException("a cached DataFrame");
      loss.addSuppressed(e);
      throw loss;
    }
  }

  private static Iterator<CachedBatch> fetchBatches(Copy copy) throws IOException {
    RDDBlockId blockId = new RDDBlockId(copy.rddId(), copy.partitionIndex());
    BlockManagerId location = copy.location();
    InputStream input =
        SparkEnv.get()
            .blockManager()
            .blockTransferService()
            .fetchBlockSync(
                location.host(), location.port(), location.executorId(), blockId.name(), null)
            .createInputStream();
    return asJava(
        SparkEnv.get()
            .serializerManager()
            .dataDeserializeStream(blockId, input, ClassTag.<CachedBatch>apply(CachedBatch.class)));
  }

  private static Checksum computeChecksum(Iterator<InternalRow> rows, StructType schema) {
    UnsafeProjection projection = UnsafeProjection.create(schema);
    long rowCount = 0;
    long hashSum = 0;
    while (rows.hasNext()) {
      UnsafeRow row = projection.apply(rows.next());
      rowCount++;
      hashSum +=
          XXH64.hashUnsafeBytes(row.getBaseObject(), row.getBaseOffset(), row.getSizeInBytes(), 0);
    }
    return new Checksum(rowCount, hashSum);
  }
}
