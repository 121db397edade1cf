package dev.stagewrite.query.output;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Computes one partition field for the rows of a chunk. The transform runs once for each distinct
 * value.
 */
final class PartitionFieldReader {
  private final PartitionField field;
  private final FieldReader source;
  private final LeafColumn column;
  private final Function<Object, Object> transform;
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

  @SuppressWarnings("unchecked") // The spec has checked the transform against the column's type.
  PartitionFieldReader(PartitionField field, ParquetSchema schema, List<FieldReader> readers) {
    this.field = field;
    source =
        readers.stream()
            .filter(reader -> reader.containsField(field.sourceId()))
            .findFirst()
            .orElseThrow();
    column = schema.getLeaf(field.sourceId());
    transform = (Function<Object, Object>) field.transform().bind(column.type());
    values = new ValueBuffer(column.isBinary());
  }

  CodedValues readValues(Entries rows) {
    values.clear();
    source.readLeaves(
        rows,
        (reader, leafEntries) -> {
          if (reader.getColumn().fieldId() == column.fieldId()) {
            entries = leafEntries;
            reader.readValues(leafEntries, values);
          }
        });
    if (values.getCount() == rows.count() && field.transform().preservesOrder()) {
      ColumnStatistics range = new ColumnStatistics(column);
      range.addCounts(rows.count(), values);
      range.addBounds(values);
      if (range.hasSafeBounds()) {
        Object lowest = applyTransform(requireNonNull(range.getMinimum()));
        if (Objects.equals(lowest, applyTransform(requireNonNull(range.getMaximum())))) {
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
          applyTransform(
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

  private @Nullable Object applyTransform(Object value) {
    if (!field.transform().preservesOrder() || field.transform().isIdentity()) {
      return transform.apply(value);
    }
    // Iceberg Java assigns 00:00:00.999999 before 1970 to the previous unit; whole seconds are
    // exact.
    Object result =
        transform.apply(
            column.type() instanceof Types.TimestampType
                ? (Object) (Math.floorDiv((Long) value, 1_000_000) * 1_000_000)
                : value);
    boolean hasOverflowed =
        result instanceof BigDecimal decimal
            ? decimal.precision() > ((Types.DecimalType) column.type()).precision()
            : result instanceof Number number
                && (number.longValue() < 0) != (((Number) value).longValue() < 0);
    if (hasOverflowed) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' has the value %s, whose partition value under %s overflows its type",
          column.name(), value, field.transform());
    }
    return result instanceof CharSequence text ? text.toString() : result;
  }
}
