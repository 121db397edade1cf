package dev.stagewrite.query.inspect;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.table.PartitionTransform;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import java.nio.ByteBuffer;
import java.sql.Blob;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Compares the partition values, bounds and counts by which readers skip a file with its decoded
 * rows. Thread-safe.
 */
final class MetricsVerifier {
  /** Iceberg's bounds omit NaN, and have -0.0 below 0.0. */
  private static final String FLOATING_POINT_SUMMARY =
      """
      count(?), count(*) FILTER (isnan(?)),
      coalesce(-abs(min(?) FILTER (signbit(?) AND NOT isnan(?))), min(?) FILTER (NOT isnan(?))),
      coalesce(max(?) FILTER (NOT signbit(?) AND NOT isnan(?)), -abs(max(?) FILTER (NOT isnan(?))))
      """;

  private final Schema schema;

  /** The SQL of each primitive field outside lists and maps, by id, in Iceberg's Java form. */
  private final Map<Integer, String> expressions = new LinkedHashMap<>();

  private record FieldSummary(
      long valueCount,
      long nullCount,
      long nanCount,
      @Nullable Object minimum,
      @Nullable Object maximum) {}

  MetricsVerifier(Schema schema) {
    this.schema = schema;
    addFields("file", schema.asStruct());
  }

  private void addFields(String parent, Types.StructType struct) {
    for (Types.NestedField field : struct.fields()) {
      String value = parent + "." + Sql.quoteIdentifier(field.name());
      switch (field.type().typeId()) {
        case STRUCT -> addFields(value, field.type().asStructType());
        case LIST, MAP, VARIANT, UNKNOWN -> {}
        case DATE ->
            expressions.put(field.fieldId(), "(" + value + " - DATE '1970-01-01')::INTEGER");
        case TIME, TIMESTAMP -> expressions.put(field.fieldId(), "epoch_us(" + value + ")");
        case TIMESTAMP_NANO -> expressions.put(field.fieldId(), "epoch_ns(" + value + ")");
        default -> expressions.put(field.fieldId(), value);
      }
    }
  }

  /** Reports each difference between {@code metrics} and the rows of {@code sql}. */
  void verifyMetrics(
      Engine engine,
      String sql,
      PartitionSpec spec,
      FileMetrics metrics,
      Consumer<String> problems) {
    String fromClause = " FROM (" + sql + ") AS file";
    Map<Integer, FieldSummary> summaries = summarizeFields(engine, fromClause);
    for (FileMetrics.Column column : metrics.columns()) {
      FieldSummary summary = summaries.get(column.fieldId());
      if (summary != null) {
        Consumer<String> columnProblems =
            problem ->
                problems.accept(
                    "in column '" + schema.findColumnName(column.fieldId()) + "' " + problem);
        verifyCount("valueCount", summary.valueCount(), column.valueCount(), columnProblems);
        verifyCount("nullCount", summary.nullCount(), column.nullCount(), columnProblems);
        verifyCount("nanCount", summary.nanCount(), column.nanCount(), columnProblems);
        Type type = schema.findType(column.fieldId());
        verifyBound(type, summary.minimum(), column.lowerBound(), -1, columnProblems);
        verifyBound(type, summary.maximum(), column.upperBound(), 1, columnProblems);
      }
    }
    for (int index = 0; index < spec.fields().size(); index++) {
      PartitionField field = spec.fields().get(index);
      FieldSummary summary = summaries.get(field.sourceId());
      if (summary == null || field.transform().isVoid()) {
        continue;
      }
      Type type = schema.findType(field.sourceId());
      PartitionTransform transform = new PartitionTransform(field, field.name(), type);
      Object expected =
          decodeValue(field.transform().getResultType(type), metrics.partition().get(index));
      for (Object value : listSourceValues(engine, fromClause, field, summary)) {
        Object actual = value == null ? null : transform.applyTransform(value);
        if (!Objects.equals(actual, expected)) {
          problems.accept(
              "a row of partition %s=%s; expected %s".formatted(field.name(), actual, expected));
          break;
        }
      }
    }
  }

  /** Returns values of the source of {@code field} that cover each partition in the file. */
  private List<@Nullable Object> listSourceValues(
      Engine engine, String fromClause, PartitionField field, FieldSummary summary) {
    List<@Nullable Object> values = new ArrayList<>();
    if (summary.nullCount() + summary.nanCount() > 0 || !field.transform().preservesOrder()) {
      engine.query(
          "SELECT DISTINCT " + expressions.get(field.sourceId()) + fromClause,
          row -> values.add(readValue(row, 1)));
    } else if (summary.valueCount() > 0) {
      values.add(summary.minimum());
      values.add(summary.maximum());
    }
    return values;
  }

  private Map<Integer, FieldSummary> summarizeFields(Engine engine, String fromClause) {
    StringJoiner items = new StringJoiner(", ", "SELECT ", fromClause).add("count(*)");
    expressions.forEach(
        (fieldId, value) -> {
          Type type = schema.findType(fieldId);
          items.add(
              type instanceof Types.FloatType || type instanceof Types.DoubleType
                  ? FLOATING_POINT_SUMMARY.replace("?", value)
                  : "count(%1$s), 0, min(%1$s), max(%1$s)".formatted(value));
        });
    return engine
        .query(
            items.toString(),
            row -> {
              Map<Integer, FieldSummary> summaries = new HashMap<>();
              for (int fieldId : expressions.keySet()) {
                int index = 2 + 4 * summaries.size();
                summaries.put(
                    fieldId,
                    new FieldSummary(
                        row.getLong(1),
                        row.getLong(1) - row.getLong(index),
                        row.getLong(index + 1),
                        readValue(row, index + 2),
                        readValue(row, index + 3)));
              }
              return summaries;
            })
        .get(0);
  }

  private static @Nullable Object readValue(ResultSet row, int index) throws SQLException {
    Object value = row.getObject(index);
    return value instanceof Blob ? ByteBuffer.wrap(row.getBytes(index)) : value;
  }

  private static @Nullable Object decodeValue(Type type, @Nullable ByteBuffer bytes) {
    Object value = Conversions.fromByteBuffer(type, bytes);
    return value instanceof CharSequence text ? text.toString() : value;
  }

  private static void verifyCount(
      String property, long actual, @Nullable Long expected, Consumer<String> problems) {
    if (expected != null && actual != expected) {
      problems.accept(property + "=" + actual + "; expected " + expected);
    }
  }

  /** {@code sign} is -1 for a lower bound. Readers disagree on the order of UUIDs. */
  private static void verifyBound(
      Type type,
      @Nullable Object extreme,
      @Nullable ByteBuffer bytes,
      int sign,
      Consumer<String> problems) {
    if (extreme == null || bytes == null || type instanceof Types.UUIDType) {
      return;
    }
    Object bound = requireNonNull(decodeValue(type, bytes));
    if (Integer.signum(Comparators.forType(type.asPrimitiveType()).compare(extreme, bound))
        == sign) {
      problems.accept(
          "the value %s, outside its %s bound %s"
              .formatted(extreme, sign < 0 ? "lower" : "upper", bound));
    }
  }
}
