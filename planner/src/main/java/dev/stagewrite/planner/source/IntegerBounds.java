package dev.stagewrite.planner.source;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.parquet.predicate.ValueRange;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of the integer, date and timestamp columns of an Iceberg table's files. Decoding a
 * manifest's statistics is most of the planning time of a large table, so every pass over them
 * fills this. Thread-safe.
 */
final class IntegerBounds {
  /** Limits the memory for 250,000 files to about 120 MB, together with the next. */
  private static final int MAXIMUM_INTEGER_COLUMN_COUNT = 16;

  private static final int MAXIMUM_TIME_COLUMN_COUNT = 4;

  /** The seconds in one unit of a stored bound. */
  private static final Map<TypeID, BigDecimal> TIME_UNITS =
      Map.of(
          TypeID.DATE, BigDecimal.valueOf(ValueRange.SECONDS_PER_DAY),
          TypeID.TIMESTAMP, new BigDecimal("1e-6"),
          TypeID.TIMESTAMP_NANO, new BigDecimal("1e-9"));

  private static final int WORDS_PER_COLUMN = 3;
  private static final long HAS_BOUNDS = 1;
  private static final long MAY_HAVE_NULL = 2;
  private static final long MAY_HAVE_VALUE = 4;

  private final List<Types.NestedField> columns;

  /** For each column its flags, its lower bound and its upper bound. */
  private final Map<Location, long[]> wordsByFile = new ConcurrentHashMap<>();

  private final Set<String> manifestPaths = ConcurrentHashMap.newKeySet();

  /** Covers the first columns of each kind among {@code candidates}. */
  IntegerBounds(List<Types.NestedField> candidates) {
    columns =
        Stream.concat(
                candidates.stream()
                    .filter(
                        column ->
                            column.type() instanceof Types.IntegerType
                                || column.type() instanceof Types.LongType)
                    .limit(MAXIMUM_INTEGER_COLUMN_COUNT),
                candidates.stream()
                    .filter(column -> TIME_UNITS.containsKey(column.type().typeId()))
                    .limit(MAXIMUM_TIME_COLUMN_COUNT))
            .toList();
  }

  boolean hasColumn(Types.NestedField column) {
    return columns.contains(column);
  }

  boolean hasManifest(ManifestFile manifest) {
    return manifestPaths.contains(manifest.path());
  }

  /** Records that all files of {@code manifest} were added. */
  void addManifest(ManifestFile manifest) {
    manifestPaths.add(manifest.path());
  }

  void addFile(Location location, DataFile file) {
    long[] words = new long[WORDS_PER_COLUMN * columns.size()];
    int offset = 0;
    for (Types.NestedField column : columns) {
      ValueRange nulls = getNullRange(file, column);
      words[offset] =
          (nulls.mayHaveNull() ? MAY_HAVE_NULL : 0) | (nulls.mayHaveValue() ? MAY_HAVE_VALUE : 0);
      Number lower = decodeBound(file.lowerBounds(), column);
      Number upper = decodeBound(file.upperBounds(), column);
      if (lower != null && upper != null) {
        words[offset] |= HAS_BOUNDS;
        words[offset + 1] = lower.longValue();
        words[offset + 2] = upper.longValue();
      }
      offset += WORDS_PER_COLUMN;
    }
    wordsByFile.put(location, words);
  }

  ValueRange getRange(Location location, Types.NestedField column) {
    long[] words = wordsByFile.get(location);
    int offset = WORDS_PER_COLUMN * columns.indexOf(column);
    if (words == null || offset < 0) {
      return ValueRange.UNKNOWN;
    }
    boolean hasBounds = (words[offset] & HAS_BOUNDS) != 0;
    BigDecimal unit = TIME_UNITS.getOrDefault(column.type().typeId(), BigDecimal.ONE);
    return new ValueRange(
        hasBounds ? BigDecimal.valueOf(words[offset + 1]).multiply(unit) : null,
        hasBounds ? BigDecimal.valueOf(words[offset + 2]).multiply(unit) : null,
        (words[offset] & MAY_HAVE_NULL) != 0,
        (words[offset] & MAY_HAVE_VALUE) != 0);
  }

  /** Returns what the NULL count of a column of any type says about its values in {@code file}. */
  static ValueRange getNullRange(DataFile file, Types.NestedField column) {
    Long nullCount =
        file.nullValueCounts() == null ? null : file.nullValueCounts().get(column.fieldId());
    return nullCount == null || !column.type().isPrimitiveType()
        ? ValueRange.UNKNOWN
        : new ValueRange(null, null, nullCount > 0, nullCount != file.recordCount());
  }

  private static @Nullable Number decodeBound(
      @Nullable Map<Integer, ByteBuffer> bounds, Types.NestedField column) {
    return bounds == null
        ? null
        : Conversions.fromByteBuffer(column.type(), bounds.get(column.fieldId()));
  }
}
