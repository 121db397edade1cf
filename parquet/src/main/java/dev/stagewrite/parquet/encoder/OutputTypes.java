package dev.stagewrite.parquet.encoder;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ResultStream;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlType.Kind;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Maps DuckDB result types to Iceberg types. */
public final class OutputTypes {
  private int lastFieldId;

  private final boolean keepsNanoseconds;

  private OutputTypes(boolean keepsNanoseconds) {
    this.keepsNanoseconds = keepsNanoseconds;
  }

  /**
   * Returns the Iceberg columns of a result, with provisional ids. A column that would lose
   * information is refused by name.
   */
  public static Schema toSchema(Engine engine, String sql) {
    return toSchema(engine, sql, /* keepsNanoseconds= */ false);
  }

  /**
   * Also maps nanosecond timestamps to their format version 3 types, if {@code keepsNanoseconds}.
   */
  public static Schema toSchema(Engine engine, String sql, boolean keepsNanoseconds) {
    try (ResultStream result = new ResultStream(engine, sql)) {
      return new Schema(new OutputTypes(keepsNanoseconds).toFields("", result.getColumns()));
    } catch (org.apache.iceberg.exceptions.ValidationException e) {
      throw new StagewriteException(
          ErrorCode.INVALID_INPUT,
          "A column name with a dot equals the path of a nested field; rename it: "
              + e.getMessage(),
          e);
    }
  }

  private List<Types.NestedField> toFields(String prefix, List<SqlType.Field> fields) {
    ColumnTypes.checkDistinctNames(prefix, fields);
    List<Types.NestedField> result = new ArrayList<>();
    for (SqlType.Field field : fields) {
      result.add(
          Types.NestedField.optional(
              ++lastFieldId, field.name(), toType(prefix + field.name(), field.type())));
    }
    return result;
  }

  private Type toType(String column, SqlType type) {
    if (keepsNanoseconds && type.getKind() == Kind.TIMESTAMP_NS) {
      return Types.TimestampNanoType.withoutZone();
    }
    if (keepsNanoseconds && type.getKind() == Kind.TIMESTAMPTZ_NS) {
      return Types.TimestampNanoType.withZone();
    }
    if (type.getChildren().isEmpty() || type.getKind() == Kind.UNION) {
      return ColumnTypes.toPrimitiveType(column, type);
    }
    List<Types.NestedField> fields = toFields(column + ".", type.getChildren());
    Types.NestedField first = fields.get(0);
    return switch (type.getKind()) {
      case STRUCT -> Types.StructType.of(fields);

      case MAP ->
          first.type().typeId() == Type.TypeID.UNKNOWN
              ? SchemaAssigner.createUntypedMap(first.fieldId(), fields.get(1).fieldId())
              : Types.MapType.ofOptional(
                  first.fieldId(), fields.get(1).fieldId(), first.type(), fields.get(1).type());
      default -> Types.ListType.ofOptional(first.fieldId(), first.type());
    };
  }
}
