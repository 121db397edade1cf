package dev.stagewrite.planner.source;

import dev.stagewrite.core.storage.Location;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;

/** The values of the {@code bucket} partition fields of an Iceberg table's files. Thread-safe. */
final class BucketIndex {
  private static final Pattern TRANSFORM_PATTERN = Pattern.compile("bucket\\[([0-9]+)]");
  private final Map<FileColumn, FileBucket> buckets = new ConcurrentHashMap<>();

  private record FileColumn(Location location, int fieldId) {}

  /**
   * Returns a consumer of the location and the partition tuple of each file that has {@code spec}.
   */
  BiConsumer<Location, StructLike> createRecorder(PartitionSpec spec) {
    BiConsumer<Location, StructLike> recorder = (location, partition) -> {};
    for (PartitionField field : spec.fields()) {
      Matcher matcher = TRANSFORM_PATTERN.matcher(field.transform().toString());
      if (matcher.matches()) {
        int bucketCount = Integer.parseInt(matcher.group(1));
        int index = spec.fields().indexOf(field);
        recorder =
            recorder.andThen(
                (location, partition) ->
                    buckets.put(
                        new FileColumn(location, field.sourceId()),
                        new FileBucket(
                            bucketCount,
                            Optional.ofNullable(partition.get(index, Integer.class)))));
      }
    }
    return recorder;
  }

  Optional<FileBucket> findBucket(Location location, int fieldId) {
    return buckets.isEmpty()
        ? Optional.empty()
        : Optional.ofNullable(buckets.get(new FileColumn(location, fieldId)));
  }
}
