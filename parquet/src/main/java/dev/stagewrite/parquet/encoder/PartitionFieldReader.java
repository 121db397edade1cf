package dev.stagewrite.parquet.encoder;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.table.PartitionTransform;
import dev.stagewrite.engine.ColumnSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.PartitionField;
import org.jspecify.annotations.Nullable;

/**
 * Computes one partition field for the rows of a chunk. The transform runs once for each distinct
 * value.
 */
final class PartitionFieldReader {
  /** Few rows, so that the search for a second value ends soon after it has found one. */
  private static final int SLICE_ROW_COUNT = 8192;

  private final PartitionField field;
  private final FieldReader source;
  private final LeafColumn column;
  private final PartitionTransform transform;
  private final ValueBuffer values;
  private Entries entries = Entries.ofRange(0, 0);

  /**
   * The partition values of some rows: row {@code i} has {@code values.get(codes[i])}. Null codes
   * mean that all rows have the first.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared; a list would box every code.
  record CodedValues(List<@Nullable Object> values, int @Nullable [] codes) {
    @Nullable Object getValue(int row) {
      return values.get(codes == null ? 0 : codes[row]);
    }
  }

  PartitionFieldReader(PartitionField field, ParquetSchema schema, List<FieldReader> readers) {
    this.field = field;
    source =
        readers.stream()
            .filter(reader -> reader.containsField(field.sourceId()))
            .findFirst()
            .orElseThrow();
    column = schema.getLeaf(field.sourceId());
    transform = new PartitionTransform(field, column.name(), column.type());
    values = new ValueBuffer(column.isBinary());
  }

  CodedValues readValues(Entries rows) {
    source.readLeaves(rows, this::loadLeaf);
    return transformValues();
  }

  /** Returns the partition values of all rows of {@code columns}, or at least two of them. */
  List<@Nullable Object> findDistinctValues(ColumnSource columns) {
    Set<@Nullable Object> distinctValues = new HashSet<>();
    for (int rowCount;
        distinctValues.size() < 2 && (rowCount = columns.selectSlice(SLICE_ROW_COUNT)) > 0; ) {
      source.readSlice(
          columns,
          rowCount,
          (reader, leafEntries) -> {
            if (loadLeaf(reader, leafEntries)) {
              CodedValues coded = transformValues();
              int[] codes = coded.codes() == null ? new int[1] : coded.codes();
              Arrays.stream(codes)
                  .distinct()
                  .forEach(code -> distinctValues.add(coded.values().get(code)));
            }
          });
    }
    return new ArrayList<>(distinctValues);
  }

  /** Returns false, and ignores the entries, if {@code reader} has another column. */
  private boolean loadLeaf(VectorReader reader, Entries leafEntries) {
    if (reader.getColumn().fieldId() != column.fieldId()) {
      return false;
    }
    values.clear();
    entries = leafEntries;
    reader.readValues(leafEntries, values);
    return true;
  }

  private CodedValues transformValues() {
    if (values.getCount() == entries.count() && field.transform().preservesOrder()) {
      ColumnStatistics range = new ColumnStatistics(column);
      range.addCounts(entries.count(), values);
      range.addExactBounds(values);
      if (range.hasSafeBounds()) {
        Object lowest = transform.applyTransform(requireNonNull(range.getMinimum()));
        if (Objects.equals(lowest, transform.applyTransform(requireNonNull(range.getMaximum())))) {
          return new CodedValues(Collections.singletonList(lowest), null);
        }
      }
    }
    return codeValues();
  }

  private CodedValues codeValues() {
    ValueDictionary dictionary = new ValueDictionary(column.isBinary());
    long[] ids = new long[values.getCount()];
    dictionary.encodeValues(values, ids, Integer.MAX_VALUE);
    ValueBuffer distinctValues = dictionary.getValues();
    Map<@Nullable Object, Integer> codeByValue = new LinkedHashMap<>();
    codeByValue.put(null, 0);
    int[] codeById = new int[distinctValues.getCount()];
    for (int id = 0; id < codeById.length; id++) {
      Object value =
          transform.applyTransform(
              column.isBinary()
                  ? column.toObject(distinctValues.getString(id))
                  : column.toObject(distinctValues.getWords()[id]));
      codeById[id] = codeByValue.computeIfAbsent(value, unused -> codeByValue.size());
    }
    int[] codes = new int[entries.count()];
    for (int row = 0, index = 0; row < codes.length; row++) {
      codes[row] = entries.indexes()[row] < 0 ? 0 : codeById[(int) ids[index++]];
    }
    return new CodedValues(new ArrayList<>(codeByValue.keySet()), codes);
  }
}
