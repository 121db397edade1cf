package dev.stagewrite.core.commit;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.ManifestDescriptor;
import dev.stagewrite.core.table.SnapshotFiles;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Finds the existing files in the partitions that a job overwrites. */
final class PartitionReplacer implements FileRemover.Selector {
  private static final int MANIFEST_CONCURRENCY = 16;

  private final Job job;
  private final PartitionSpec spec;
  private final Parallelism parallelism;
  private final Set<List<@Nullable ByteBuffer>> partitions = new HashSet<>();

  /** {@code schema} is the table's after the commit, which may be wider than the job's. */
  PartitionReplacer(Job job, List<RangeRecord> ranges, Schema schema) {
    this.job = job;
    this.spec = job.getSpec().toUnbound().bind(schema);
    this.parallelism = job.getTable().getEnvironment().parallelism().limitTo(MANIFEST_CONCURRENCY);
    List<Types.NestedField> fields = spec.partitionType().fields();
    ranges.stream()
        .flatMap(range -> range.partitions().stream())
        .distinct()
        .forEach(
            partition ->
                partitions.add(
                    encodeValues(
                        spec,
                        index ->
                            Conversions.fromByteBuffer(
                                fields.get(index).type(), partition.get(index)))));
  }

  /** Returns the values of a partition in a form that has equality and can be stored. */
  static List<@Nullable ByteBuffer> encodePartition(PartitionSpec spec, StructLike partition) {
    return encodeValues(spec, index -> partition.get(index, spec.javaClasses()[index]));
  }

  private static List<@Nullable ByteBuffer> encodeValues(
      PartitionSpec spec, IntFunction<@Nullable Object> valueOfIndex) {
    List<@Nullable ByteBuffer> values = new ArrayList<>();
    for (Types.NestedField field : spec.partitionType().fields()) {
      ByteBuffer encoded =
          Conversions.toByteBuffer(field.type(), normalizeNan(valueOfIndex.apply(values.size())));
      // Copied, because a manifest reader reuses its buffers.
      values.add(
          encoded == null ? null : ByteBuffer.wrap(ByteBuffers.toByteArray(encoded).clone()));
    }
    return values;
  }

  /** All NaNs are one partition, whatever their sign and payload. */
  private static @Nullable Object normalizeNan(@Nullable Object value) {
    if (value instanceof Float number && number.isNaN()) {
      return Float.NaN;
    }
    return value instanceof Double number && number.isNaN() ? Double.valueOf(Double.NaN) : value;
  }

  /** Returns whether two versions have the same files in the job's partitions. */
  boolean hasSameFiles(List<ManifestDescriptor> first, List<ManifestDescriptor> second) {
    return Stream.concat(first.stream(), second.stream())
            .allMatch(manifest -> manifest.specId() == spec.specId())
        && findExclusiveFiles(first, second).equals(findExclusiveFiles(second, first));
  }

  private Set<String> findExclusiveFiles(
      List<ManifestDescriptor> manifests, List<ManifestDescriptor> others) {
    Set<Location> sharedLocations =
        others.stream().map(ManifestDescriptor::location).collect(Collectors.toSet());
    Set<String> locations = ConcurrentHashMap.newKeySet();
    parallelism.forEach(
        manifests.stream()
            .filter(
                manifest -> !sharedLocations.contains(manifest.location()) && mayOverlap(manifest))
            .toList(),
        manifest ->
            SnapshotFiles.forEachLiveFile(
                manifest,
                job.getTable().getStore().readObject(manifest.location()),
                spec,
                file -> {
                  if (isReplaced(file)) {
                    locations.add(file.location());
                  }
                }));
    return locations;
  }

  @Override
  public boolean isReplaced(DataFile file) {
    return partitions.contains(encodePartition(spec, file.partition()));
  }

  @Override
  public boolean mayOverlap(ManifestDescriptor manifest) {
    if (!partitions.isEmpty() && manifest.specId() != spec.specId()) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' cannot overwrite partitions of spec id %d, because the table also has files of spec id %d. Compact those first, or use --where",
          job.getId(), spec.specId(), manifest.specId());
    }
    List<Types.NestedField> fields = spec.partitionType().fields();
    return partitions.stream()
        .anyMatch(
            partition ->
                IntStream.range(0, fields.size())
                    .allMatch(
                        index ->
                            mayContain(
                                manifest.partitions().get(index),
                                fields.get(index).type(),
                                partition.get(index))));
  }

  private static boolean mayContain(
      ManifestDescriptor.FieldSummary summary, Type type, @Nullable ByteBuffer encodedValue) {
    if (encodedValue == null) {
      return summary.containsNull();
    }
    if (Boolean.TRUE.equals(summary.containsNan())) {
      return true;
    }
    Comparator<Object> order = Comparators.forType(type.asPrimitiveType());
    Object value = Conversions.fromByteBuffer(type, encodedValue);
    return summary.lowerBound() != null
        && order.compare(Conversions.fromByteBuffer(type, summary.lowerBound()), value) <= 0
        && order.compare(value, Conversions.fromByteBuffer(type, summary.upperBound())) <= 0;
  }
}
