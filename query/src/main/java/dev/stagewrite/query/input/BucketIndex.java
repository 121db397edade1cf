package dev.stagewrite.query.input;

import dev.stagewrite.core.storage.Location;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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
  private final Map<FileColumn, Bucket> buckets = new ConcurrentHashMap<>();

  private record FileColumn(Location location, int fieldId) {}

  /** {@code number} is empty for the partition of NULL values. */
  private record Bucket(int bucketCount, Optional<Integer> number) {}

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
                        new Bucket(
                            bucketCount,
                            Optional.ofNullable(partition.get(index, Integer.class)))));
      }
    }
    return recorder;
  }

  /**
   * Groups {@code files} by their bucket of the column {@code fieldId}; empty if a file has none. A
   * bucket is a hash modulo the bucket count, so specs with different counts agree modulo their
   * greatest common divisor.
   */
  Optional<List<List<InputFile>>> groupFiles(List<InputFile> files, int fieldId) {
    List<Bucket> fileBuckets = new ArrayList<>();
    BigInteger commonDivisor = BigInteger.ZERO;
    for (InputFile file : files) {
      Bucket bucket = buckets.get(new FileColumn(file.location(), fieldId));
      if (bucket == null) {
        return Optional.empty();
      }
      fileBuckets.add(bucket);
      commonDivisor = commonDivisor.gcd(BigInteger.valueOf(bucket.bucketCount()));
    }
    int groupCount = commonDivisor.intValue();
    Map<Integer, List<InputFile>> groups = new TreeMap<>();
    for (int index = 0; index < files.size(); index++) {
      int group =
          fileBuckets.get(index).number().map(number -> number % groupCount).orElse(groupCount);
      groups.computeIfAbsent(group, unused -> new ArrayList<>()).add(files.get(index));
    }
    return groupCount > 1 ? Optional.of(List.copyOf(groups.values())) : Optional.empty();
  }
}
