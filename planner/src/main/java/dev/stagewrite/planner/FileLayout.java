package dev.stagewrite.planner;

import dev.stagewrite.engine.BucketFunctions;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.relation.SortKey;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.iceberg.NullOrder;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SortDirection;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/**
 * How a job's rows are to be arranged in files. Each {@code columnSql} maps the name of a table
 * column to its SQL.
 *
 * @param untypedFieldIds the table's fields for which the result has an untyped NULL
 */
record FileLayout(
    PartitionSpec spec,
    SortOrder sortOrder,
    long targetFileSizeBytes,
    Set<Integer> untypedFieldIds) {
  /** Each column of an open file takes over 1 KiB of heap, however few rows it has. */
  private static final int MAXIMUM_OPEN_COLUMN_COUNT = 100_000;

  /** The number of partitions assumed for a batch, unless the transforms allow fewer. */
  private static final int ASSUMED_PARTITION_COUNT = 2_000;

  /** The key of a field with one partition. An integer literal would be a position in ORDER BY. */
  private static final String CONSTANT_KEY = "CAST(NULL AS INTEGER)";

  FileLayout(PartitionSpec spec, SortOrder sortOrder, long targetFileSizeBytes) {
    this(spec, sortOrder, targetFileSizeBytes, Set.of());
  }

  /** Returns the layout of a result that goes to no file, whose stages stay as they are. */
  static FileLayout createAbsent() {
    return new FileLayout(PartitionSpec.unpartitioned(), SortOrder.unsorted(), 0);
  }

  boolean isAbsent() {
    return targetFileSizeBytes == 0;
  }

  /** Returns this layout for a result with {@code columns}. */
  FileLayout withResultColumns(List<Column> columns) {
    Set<Integer> fieldIds = new HashSet<>();
    columns.forEach(
        column ->
            addUntypedFields(spec.schema().asStruct(), column.name(), column.type(), fieldIds));
    return new FileLayout(spec, sortOrder, targetFileSizeBytes, fieldIds);
  }

  private static void addUntypedFields(
      Types.StructType parent, String name, SqlType type, Set<Integer> fieldIds) {
    Types.NestedField field = parent.caseInsensitiveField(name);
    if (field == null) {
      return;
    }
    if (type.getKind() == SqlType.Kind.NULL) {
      fieldIds.addAll(TypeUtil.indexById(Types.StructType.of(field)).keySet());
    } else if (field.type().isStructType()) {
      type.getChildren()
          .forEach(
              child ->
                  addUntypedFields(
                      field.type().asStructType(), child.name(), child.type(), fieldIds));
    }
  }

  static boolean isBucket(PartitionField field) {
    return field.transform().toString().startsWith("bucket");
  }

  /** Returns false if the table can hardly have more than a few thousand partitions. */
  boolean mayHaveManyPartitions() {
    return spec.fields().size() > 1
        || spec.fields().stream()
            .anyMatch(
                field ->
                    !field.transform().toString().matches("year|month|day|bucket\\[\\d{1,3}]")
                        && spec.schema().findType(field.sourceId()).typeId() != Type.TypeID.DATE);
  }

  /** Returns whether an open file for each partition could exceed a batch's share of the heap. */
  boolean mayHaveManyOpenColumns() {
    long columnCount =
        TypeUtil.indexById(spec.schema().asStruct()).values().stream()
            .filter(field -> field.type().isPrimitiveType())
            .count();
    double partitionCount = 1;
    for (PartitionField field : spec.fields()) {
      String[] transform = parseTransform(field);
      partitionCount *=
          switch (transform[0]) {
            case "void" -> 1;
            case "year" -> 20;
            case "month" -> 240;
            case "bucket" -> Integer.parseInt(transform[1]);
            default -> ASSUMED_PARTITION_COUNT;
          };
    }
    return spec.isPartitioned()
        && (double) columnCount * Math.min(partitionCount, ASSUMED_PARTITION_COUNT)
            > MAXIMUM_OPEN_COLUMN_COUNT;
  }

  /** Returns the name of the transform of {@code field}, and then its parameter if it has one. */
  private static String[] parseTransform(PartitionField field) {
    return field.transform().toString().split("[\\[\\]]", -1);
  }

  /** Returns an expression that is equal in exactly the rows with one value of {@code field}. */
  String formatPartitionKey(PartitionField field, UnaryOperator<String> columnSql) {
    if (untypedFieldIds.contains(field.sourceId())) {
      return CONSTANT_KEY;
    }
    Type type = spec.schema().findType(field.sourceId());
    // The value may be an ENUM, whose indexes differ between batches.
    String value =
        formatField(field.sourceId(), columnSql)
            + (type.typeId() == Type.TypeID.STRING ? "::VARCHAR" : "");
    String[] transform = parseTransform(field);
    return switch (transform[0]) {
      case "year", "month", "day", "hour" ->
          "date_trunc('%s', make_timestamp(%s))"
              .formatted(transform[0], BucketFunctions.formatEpochMicros(value));
      case "bucket" -> BucketFunctions.formatBucket(value, type, Integer.parseInt(transform[1]));
      case "truncate" -> formatTruncation(value, type, Integer.parseInt(transform[1]));
      case "void" -> CONSTANT_KEY;
      default -> value;
    };
  }

  private static String formatTruncation(String value, Type type, int width) {
    if (type.typeId() == Type.TypeID.STRING || type.typeId() == Type.TypeID.BINARY) {
      return "(%s)[1:%s]".formatted(value, width);
    }
    String number =
        type instanceof Types.DecimalType
            ? "replace(TRY_CAST(%s AS %s)::VARCHAR, '.', '')::HUGEINT".formatted(value, type)
            : "TRY_CAST(" + value + " AS BIGINT)";
    return "(%1$s // %2$s - (%1$s %% %2$s < 0)::INTEGER)".formatted(number, width);
  }

  /** Returns the terms of the sort order. Strings compare bytewise, whatever their SQL type. */
  List<SortKey> formatSortKeys(UnaryOperator<String> columnSql) {
    return sortOrder.fields().stream()
        .map(
            field -> {
              String value = formatField(field.sourceId(), columnSql);
              return new SortKey(
                  spec.schema().findType(field.sourceId()).typeId() == Type.TypeID.STRING
                      ? "encode(" + value + "::VARCHAR)"
                      : value,
                  field.direction() == SortDirection.DESC,
                  field.nullOrder() == NullOrder.NULLS_FIRST);
            })
        .toList();
  }

  /** Returns the SQL of a column or a field of a struct. */
  String formatField(int fieldId, UnaryOperator<String> columnSql) {
    String name = spec.schema().findField(fieldId).name();
    Integer parentId = TypeUtil.indexParents(spec.schema().asStruct()).get(fieldId);
    return parentId == null
        ? columnSql.apply(name)
        : "struct_extract("
            + formatField(parentId, columnSql)
            + ", "
            + Sql.quoteLiteral(name)
            + ")";
  }
}
