package dev.stagewrite.planner.correction;

import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchInput;
import dev.stagewrite.plan.SizingSettings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the groups of files that a compaction rewrites: adjacent small files that fit in one, and
 * files that are too large, have deletes, or overlap in the table's first sort column.
 *
 * @param sortBounds reads that column; null if the table has no sort order
 */
record CompactionSelector(long targetSizeBytes, @Nullable SortBoundsReader sortBounds) {
  /** Files between these multiples of the target size are left, as in Iceberg's compaction. */
  private static final double MINIMUM_SIZE_RATIO = 0.75;

  private static final double MAXIMUM_SIZE_RATIO = 1.8;

  /** A string or binary bound in a manifest may be truncated if it has this many bytes. */
  private static final int TRUNCATED_BOUND_BYTES = 16;

  /** Files whose mean size is below this multiple of the target are merged even if disjoint. */
  private static final double MERGED_SIZE_RATIO = 0.1;

  /** Returns the groups, each of which has files of one partition. */
  List<List<BaseFile>> selectGroups(List<BaseFile> files) {
    return files.stream()
        .collect(
            Collectors.groupingBy(BaseFile::getPartition, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(partition -> packClusters(findClusters(partition)).stream())
        .filter(group -> group.size() > 1 || needsRewrite(group.get(0)))
        .toList();
  }

  private boolean needsRewrite(BaseFile base) {
    return base.file().sizeBytes() > MAXIMUM_SIZE_RATIO * targetSizeBytes
        || !base.file().listDeletes().isEmpty();
  }

  /** Returns the sets of files that overlap, in sort order; without one, the candidates singly. */
  private List<List<BaseFile>> findClusters(List<BaseFile> partition) {
    if (sortBounds == null) {
      return partition.stream()
          .filter(
              base ->
                  base.file().sizeBytes() < MINIMUM_SIZE_RATIO * targetSizeBytes
                      || needsRewrite(base))
          .map(List::of)
          .toList();
    }
    Type sortType = sortBounds.getType();
    return switch (sortType.typeId()) {
      case UUID -> splitCluster(partition, sortBounds);
      case STRING, BINARY, FIXED ->
          clusterByBounds(partition, sortType).stream()
              .flatMap(
                  cluster ->
                      cluster.stream().anyMatch(CompactionSelector::mayHaveTruncatedBound)
                          ? splitCluster(cluster, sortBounds).stream()
                          : Stream.of(cluster))
              .toList();
      // A manifest has no bounds of a column with a NaN.
      case FLOAT, DOUBLE ->
          partition.stream().anyMatch(base -> base.bounds().get(0).upper() == null)
              ? splitCluster(partition, sortBounds)
              : clusterByBounds(partition, sortType);
      default -> clusterByBounds(partition, sortType);
    };
  }

  private static boolean mayHaveTruncatedBound(BaseFile base) {
    return Stream.of(base.bounds().get(0).lower(), base.bounds().get(0).upper())
        .anyMatch(bound -> bound != null && bound.remaining() >= TRUNCATED_BOUND_BYTES);
  }

  /** Divides files that may overlap by their values, which sort as unsigned bytes. */
  private List<List<BaseFile>> splitCluster(List<BaseFile> cluster, SortBoundsReader reader) {
    if (cluster.size() == 1
        || BaseFile.sumSizeBytes(cluster) < MERGED_SIZE_RATIO * targetSizeBytes * cluster.size()) {
      return List.of(cluster);
    }
    return reader
        .readBounds(cluster)
        .map(files -> clusterByBounds(files, Types.BinaryType.get()))
        .orElse(List.of(cluster));
  }

  private static List<List<BaseFile>> clusterByBounds(List<BaseFile> partition, Type sortType) {
    Comparator<@Nullable Object> order =
        Comparator.nullsLast(Comparators.forType(sortType.asPrimitiveType()));
    Function<BaseFile, @Nullable Object> getLower =
        base -> Conversions.fromByteBuffer(sortType, base.bounds().get(0).lower());
    Function<BaseFile, @Nullable Object> getUpper =
        base -> Conversions.fromByteBuffer(sortType, base.bounds().get(0).upper());
    List<List<BaseFile>> clusters = new ArrayList<>();
    Object upper = null;
    for (BaseFile base :
        partition.stream()
            .sorted(Comparator.comparing(getLower, order).thenComparing(getUpper, order))
            .toList()) {
      boolean startsCluster = clusters.isEmpty() || order.compare(getLower.apply(base), upper) >= 0;
      if (startsCluster) {
        clusters.add(new ArrayList<>());
      }
      if (startsCluster || order.compare(getUpper.apply(base), upper) > 0) {
        upper = getUpper.apply(base);
      }
      clusters.get(clusters.size() - 1).add(base);
    }
    return clusters;
  }

  private List<List<BaseFile>> packClusters(List<List<BaseFile>> clusters) {
    List<List<BaseFile>> groups = new ArrayList<>();
    long freeBytes = 0;
    for (List<BaseFile> cluster : clusters) {
      long sizeBytes = BaseFile.sumSizeBytes(cluster);
      boolean isFull = sizeBytes >= MINIMUM_SIZE_RATIO * targetSizeBytes;
      if (isFull || sizeBytes > freeBytes || groups.isEmpty()) {
        groups.add(new ArrayList<>());
        freeBytes = isFull ? 0 : targetSizeBytes;
      }
      groups.get(groups.size() - 1).addAll(cluster);
      freeBytes -= sizeBytes;
    }
    return groups;
  }

  /** Combines small groups of different partitions into batches. */
  static List<BatchDescription> divideGroups(List<List<BaseFile>> groups, SizingSettings sizing) {
    long batchBytes =
        new FileDivider(sizing)
            .chooseCompactionBytes(groups.stream().mapToLong(BaseFile::sumSizeBytes).sum());
    List<List<BaseFile>> batches = new ArrayList<>();
    String lastPartition = "";
    long freeBytes = 0;
    for (List<BaseFile> group : groups) {
      long sizeBytes = BaseFile.sumSizeBytes(group);
      if (batches.isEmpty()
          || sizeBytes > freeBytes
          || group.get(0).getPartition().equals(lastPartition)) {
        batches.add(new ArrayList<>());
        freeBytes = batchBytes;
      }
      batches.get(batches.size() - 1).addAll(group);
      freeBytes -= sizeBytes;
      lastPartition = group.get(0).getPartition();
    }
    return batches.stream()
        .map(
            files ->
                BatchDescription.of(
                    BaseVersion.INPUT_NAME, BatchInput.of(BaseFile.toInputFiles(files))))
        .toList();
  }
}
