package dev.stagewrite.query.output;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.query.engine.Engine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Maps DuckDB result types to Iceberg types. */
public final class OutputTypes {
  private int lastFieldId;

  private OutputTypes() {}

  /**
   * Returns the Iceberg columns of a result, with provisional ids. A column that would lose
   * information is refused by name.
   */
  public static Schema toSchema(Engine engine, String sql) {
    try (ResultStream result = new ResultStream(engine, sql)) {
      return new Schema(new OutputTypes().toFields("", result.getColumns()));
    } catch (org.apache.iceberg.exceptions.ValidationException e) {
      throw new StagewriteException(
          ErrorCode.INVALID_INPUT,
          "A column name with a dot equals the path of a nested field; rename it: "
              + e.getMessage(),
          e);
    }
  }

  /** Refuses names that a case-insensitive reader could not tell apart. */
  static void checkDistinctNames(String prefix, List<DuckDbType.Field> fields) {
    Map<String, String> names = new HashMap<>();
    for (DuckDbType.Field field : fields) {
      String previous = names.put(field.name().toLowerCase(Locale.ROOT), field.name());
      if (previous != null) {
        throw StagewriteException.ofInvalidInput(
            "Columns '%s' and '%s' have the same name, ignoring case; rename one with AS",
            prefix + previous, prefix + field.name());
      }
    }
  }

  private List<Types.NestedField> toFields(String prefix, List<DuckDbType.Field> fields) {
    checkDistinctNames(prefix, fields);
    List<Types.NestedField> result = new ArrayList<>();
    for (DuckDbType.Field field : fields) {
      result.add(
          Types.NestedField.optional(
              ++lastFieldId, field.name(), toType(prefix + field.name(), field.type())));
    }
    return result;
  }

  private Type toType(String column, DuckDbType type) {
    if (type.fields().isEmpty()) {
      return toPrimitiveType(column, type);
    }
    List<Types.NestedField> fields = toFields(column + ".", type.fields());
    Types.NestedField first = fields.get(0);
    return switch (type.name()) {
      case "STRUCT" -> Types.StructType.of(fields);

      case "MAP" ->
          first.type().typeId() == Type.TypeID.UNKNOWN
              ? SchemaAssigner.createUntypedMap(first.fieldId(), fields.get(1).fieldId())
              : Types.MapType.ofOptional(
                  first.fieldId(), fields.get(1).fieldId(), first.type(), fields.get(1).type());
      default -> Types.ListType.ofOptional(first.fieldId(), first.type());
    };
  }

  static Type.PrimitiveType toPrimitiveType(String column, DuckDbType type) {
    return switch (type.name()) {
      case "BOOLEAN" -> Types.BooleanType.get();
      case "NULL" -> Types.UnknownType.get();
      case "TINYINT", "SMALLINT", "INTEGER", "UTINYINT", "USMALLINT" -> Types.IntegerType.get();
      case "BIGINT", "UINTEGER" -> Types.LongType.get();
      case "UBIGINT" -> Types.DecimalType.of(20, 0);
      case "HUGEINT", "UHUGEINT" -> Types.DecimalType.of(38, 0);
      case "DECIMAL" -> Types.DecimalType.of(type.parameters().get(0), type.parameters().get(1));
      case "FLOAT" -> Types.FloatType.get();
      case "DOUBLE" -> Types.DoubleType.get();
      case "DATE" -> Types.DateType.get();
      case "TIME", "TIME_NS" -> Types.TimeType.get();
      case "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS" ->
          Types.TimestampType.withoutZone();
      case "TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ_NS" -> Types.TimestampType.withZone();
      case "VARCHAR", "JSON", "ENUM" -> Types.StringType.get();
      case "BLOB" -> Types.BinaryType.get();
      case "UUID" -> Types.UUIDType.get();
      default ->
          throw StagewriteException.ofInvalidInput(
              "Column '%s' has type %s, which Iceberg cannot store without loss; cast it, for example to VARCHAR",
              column, type.name());
    };
  }
}
