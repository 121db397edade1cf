package dev.stagewrite.parquet.encoder;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.ChunkSource;
import dev.stagewrite.engine.ColumnSource;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Conversions;
import org.jspecify.annotations.Nullable;

/** Groups the rows of a chunk by partition. */
final class Partitioner {
  private final PartitionSpec spec;
  private final List<PartitionFieldReader> fields;

  Partitioner(PartitionSpec spec, ParquetSchema schema, List<FieldReader> readers) {
    this.spec = spec;
    fields =
        spec.fields().stream()
            .map(field -> new PartitionFieldReader(field, schema, readers))
            .toList();
  }

  /**
   * Returns the partition of all rows of {@code rows}, which must have columns. It is empty if they
   * have several, or if there is no row.
   */
  Optional<List<@Nullable Object>> findOnlyPartition(ChunkSource rows) {
    List<@Nullable Object> partition = new ArrayList<>();
    for (PartitionFieldReader field : fields) {
      try (ColumnSource columns = requireNonNull(rows.openColumns())) {
        List<@Nullable Object> values = field.findDistinctValues(columns);
        if (values.size() != 1) {
          return Optional.empty();
        }
        partition.add(values.get(0));
      }
    }
    return Optional.of(partition);
  }

  /** Passes each partition that occurs in {@code rows}, with its rows in their order. */
  void splitRows(Entries rows, BiConsumer<List<@Nullable Object>, Entries> consumer) {
    List<PartitionFieldReader.CodedValues> columns = new ArrayList<>();
    long[] groupIds = null;
    int groupCount = 1;
    for (PartitionFieldReader field : fields) {
      PartitionFieldReader.CodedValues column = field.readValues(rows);
      columns.add(column);
      if (column.codes() != null) {
        groupIds = groupIds == null ? new long[rows.count()] : groupIds;
        groupCount = refineGroups(groupIds, column.codes());
      }
    }
    if (groupIds == null || groupCount == 1) {
      consumer.accept(getPartition(columns, 0), rows);
      return;
    }
    int[] groupOfRow = Arrays.stream(groupIds).mapToInt(groupId -> (int) groupId).toArray();
    for (int[] group : groupRows(groupOfRow, groupCount, rows.indexes()[0])) {
      consumer.accept(getPartition(columns, group[0] - rows.indexes()[0]), Entries.ofRows(group));
    }
  }

  /**
   * Returns the rows of each group in order, given the groups of consecutive rows from {@code
   * firstRow}.
   */
  private static int[][] groupRows(int[] groupOfRow, int groupCount, int firstRow) {
    int[] sizes = new int[groupCount];
    for (int groupId : groupOfRow) {
      sizes[groupId]++;
    }
    int[][] groups = new int[groupCount][];
    Arrays.setAll(groups, groupId -> new int[sizes[groupId]]);
    for (int row = groupOfRow.length - 1; row >= 0; row--) {
      int groupId = groupOfRow[row];
      groups[groupId][--sizes[groupId]] = firstRow + row;
    }
    return groups;
  }

  /** Splits the groups by {@code codes}, and returns their new count. */
  private static int refineGroups(long[] groupIds, int[] codes) {
    ValueBuffer pairs = new ValueBuffer(false);
    long[] words = pairs.reserveWords(codes.length);
    for (int row = 0; row < codes.length; row++) {
      words[row] = groupIds[row] << 32 | codes[row];
    }
    pairs.setCount(codes.length);
    ValueDictionary dictionary = new ValueDictionary(false);
    dictionary.encodeValues(pairs, groupIds, Integer.MAX_VALUE);
    return dictionary.getValues().getCount();
  }

  private static List<@Nullable Object> getPartition(
      List<PartitionFieldReader.CodedValues> columns, int row) {
    List<@Nullable Object> partition = new ArrayList<>(columns.size());
    columns.forEach(column -> partition.add(column.getValue(row)));
    return partition;
  }

  /** Returns a partition in Iceberg's binary single-value form. */
  List<@Nullable ByteBuffer> serializePartition(List<@Nullable Object> partition) {
    List<@Nullable ByteBuffer> serialized = new ArrayList<>();
    for (int index = 0; index < partition.size(); index++) {
      serialized.add(
          Conversions.toByteBuffer(
              spec.partitionType().fields().get(index).type(), partition.get(index)));
    }
    return serialized;
  }
}
