package dev.stagewrite.flight;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.arrow.flight.sql.FlightSqlColumnMetadata;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.IntervalUnit;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** The Arrow types of columns and parameters. docs/sql-clients.md has the table. */
final class ArrowTypes {
  /** The digits of the largest UBIGINT. */
  private static final int UNSIGNED_PRECISION = 20;

  private ArrowTypes() {}

  /** Returns the type to which a value is cast, so that Arrow and JDBC represent it exactly. */
  static SqlType toExportedType(SqlType type) {
    return switch (type.getKind()) {
      case NULL, UTINYINT, USMALLINT -> SqlType.INTEGER;
      case UINTEGER -> SqlType.BIGINT;
      case UBIGINT -> SqlType.ofDecimal(UNSIGNED_PRECISION, 0);
      case HUGEINT, UHUGEINT -> SqlType.ofDecimal(SqlType.MAXIMUM_DECIMAL_PRECISION, 0);
      case VARCHAR, JSON, ENUM, UUID, BIT, BIGNUM, TIMETZ, VARIANT, UNION, OTHER -> SqlType.VARCHAR;
      case ARRAY -> SqlType.ofList(toExportedType(type.getChildren().get(0).type()));
      default -> type.mapChildren(ArrowTypes::toExportedType);
    };
  }

  /** Returns as {@link #toExportedType(SqlType)} does, for a column that {@code client} reads. */
  static SqlType toExportedType(SqlType type, ClientKind client) {
    return client == ClientKind.STAGEWRITE_JDBC
            && !isTemporalCount(type)
            && type.containsType(ArrowTypes::isTemporal)
        ? SqlType.VARCHAR
        : toExportedType(type);
  }

  static boolean isTemporal(SqlType type) {
    return isTemporalCount(type) || type.getKind() == SqlType.Kind.INTERVAL;
  }

  private static boolean isTemporalCount(SqlType type) {
    return switch (type.getKind()) {
      case DATE,
          TIME,
          TIME_NS,
          TIMESTAMP_S,
          TIMESTAMP_MS,
          TIMESTAMP,
          TIMESTAMP_NS,
          TIMESTAMPTZ,
          TIMESTAMPTZ_NS ->
          true;
      default -> false;
    };
  }

  /**
   * Returns the schema of a result. Stagewrite's driver gets dates, times and timestamps as the
   * integers that their buffers hold, with the kind of type as the table's name.
   */
  static Schema toSchema(List<Column> columns, ClientKind client) {
    return new Schema(
        columns.stream()
            .map(
                column ->
                    client != ClientKind.STAGEWRITE_JDBC
                        ? toField(column, true, null)
                        : isTemporalCount(column.type())
                            ? toIntegerField(column)
                            : toField(
                                new Column(column.name(), toExportedType(column.type(), client)),
                                true,
                                null))
            .toList());
  }

  private static Field toIntegerField(Column column) {
    SqlType.Kind kind = column.type().getKind();
    return new Field(
        column.name(),
        new FieldType(
            true,
            new ArrowType.Int(kind == SqlType.Kind.DATE ? Integer.SIZE : Long.SIZE, true),
            null,
            new FlightSqlColumnMetadata.Builder().tableName(kind.name()).build().getMetadataMap()),
        List.of());
  }

  static Schema toSchema(List<Column> columns) {
    return new Schema(columns.stream().map(column -> toField(column, true, null)).toList());
  }

  /** Returns the field of a column, with the metadata that JDBC shows. */
  static Field toField(Column column, boolean isNullable, @Nullable String comment) {
    SqlType type = toExportedType(column.type());
    FlightSqlColumnMetadata.Builder metadata =
        new FlightSqlColumnMetadata.Builder().typeName(column.type().toString());
    if (type.getKind() == SqlType.Kind.DECIMAL) {
      metadata.precision(type.getPrecision()).scale(type.getScale());
    }
    if (comment != null) {
      metadata.remarks(comment);
    }
    return new Field(
        column.name(),
        new FieldType(isNullable, toArrowType(type), null, metadata.build().getMetadataMap()),
        listChildren(type));
  }

  /** A parameter may have another type, as an integer column may be compared with a larger one. */
  static Schema toParameterSchema(List<SqlType> types) {
    List<Field> fields = new ArrayList<>();
    for (SqlType type : types) {
      SqlType declared = type.isInteger() ? SqlType.BIGINT : toExportedType(type);
      fields.add(
          Field.nullable(
              "$" + (fields.size() + 1),
              type.equals(SqlType.NULL)
                  ? ArrowType.Null.INSTANCE
                  : declared.getChildren().isEmpty() && declared.getKind() != SqlType.Kind.INTERVAL
                      ? toArrowType(declared)
                      : ArrowType.Utf8.INSTANCE));
    }
    return new Schema(fields);
  }

  /** Returns whether the buffers of {@code actual} mean the same under {@code declared}. */
  static boolean hasSameLayout(List<Field> actual, List<Field> declared) {
    return actual.size() == declared.size()
        && IntStream.range(0, actual.size())
            .allMatch(
                index ->
                    replaceTimeZone(actual.get(index).getType())
                            .equals(declared.get(index).getType())
                        && hasSameLayout(
                            actual.get(index).getChildren(), declared.get(index).getChildren()));
  }

  private static ArrowType replaceTimeZone(ArrowType type) {
    return type instanceof ArrowType.Timestamp timestamp && timestamp.getTimezone() != null
        ? new ArrowType.Timestamp(timestamp.getUnit(), "UTC")
        : type;
  }

  private static List<Field> listChildren(SqlType type) {
    boolean isMap = type.getKind() == SqlType.Kind.MAP;
    List<Field> children = new ArrayList<>();
    for (SqlType.Field child : type.getChildren()) {
      boolean isKey = isMap && children.isEmpty();
      children.add(
          new Field(
              child.name(),
              new FieldType(!isKey, toArrowType(child.type()), null),
              listChildren(child.type())));
    }
    return isMap
        ? List.of(new Field("entries", FieldType.notNullable(ArrowType.Struct.INSTANCE), children))
        : children;
  }

  private static ArrowType toArrowType(SqlType exported) {
    return switch (exported.getKind()) {
      case BOOLEAN -> ArrowType.Bool.INSTANCE;
      case TINYINT -> new ArrowType.Int(Byte.SIZE, true);
      case SMALLINT -> new ArrowType.Int(Short.SIZE, true);
      case INTEGER -> new ArrowType.Int(Integer.SIZE, true);
      case BIGINT -> new ArrowType.Int(Long.SIZE, true);
      case FLOAT -> new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE);
      case DOUBLE -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
      case DECIMAL ->
          new ArrowType.Decimal(exported.getPrecision(), exported.getScale(), 2 * Long.SIZE);
      case DATE -> new ArrowType.Date(DateUnit.DAY);
      case TIME -> new ArrowType.Time(TimeUnit.MICROSECOND, Long.SIZE);
      case TIME_NS -> new ArrowType.Time(TimeUnit.NANOSECOND, Long.SIZE);
      case TIMESTAMP_S -> new ArrowType.Timestamp(TimeUnit.SECOND, null);
      case TIMESTAMP_MS -> new ArrowType.Timestamp(TimeUnit.MILLISECOND, null);
      case TIMESTAMP -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, null);
      case TIMESTAMP_NS -> new ArrowType.Timestamp(TimeUnit.NANOSECOND, null);
      case TIMESTAMPTZ -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC");
      case TIMESTAMPTZ_NS -> new ArrowType.Timestamp(TimeUnit.NANOSECOND, "UTC");
      case INTERVAL -> new ArrowType.Interval(IntervalUnit.MONTH_DAY_NANO);
      case BLOB -> ArrowType.Binary.INSTANCE;
      case LIST -> ArrowType.List.INSTANCE;
      case MAP -> new ArrowType.Map(false);
      case STRUCT -> ArrowType.Struct.INSTANCE;
      case VARCHAR -> ArrowType.Utf8.INSTANCE;
      default ->
          throw new IllegalArgumentException("type=" + exported + " is not an exported type");
    };
  }
}
