package dev.stagewrite.parquet.encoder;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.type.SqlType;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** The rules for the names and primitive types of encoded columns. */
public final class ColumnTypes {
  private ColumnTypes() {}

  /** Refuses names that a case-insensitive reader could not tell apart. */
  public static void checkDistinctNames(String prefix, List<SqlType.Field> fields) {
    Map<String, String> names = new HashMap<>();
    for (SqlType.Field field : fields) {
      String previous = names.put(field.name().toLowerCase(Locale.ROOT), field.name());
      if (previous != null) {
        throw StagewriteException.ofInvalidInput(
            "Columns '%s' and '%s' have the same name, ignoring case; rename one with AS",
            prefix + previous, prefix + field.name());
      }
    }
  }

  /** Returns the format version 2 type that stores {@code type}, or refuses the column. */
  public static Type.PrimitiveType toPrimitiveType(String column, SqlType type) {
    return switch (type.getKind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case NULL -> Types.UnknownType.get();
      case TINYINT, SMALLINT, INTEGER, UTINYINT, USMALLINT -> Types.IntegerType.get();
      case BIGINT, UINTEGER -> Types.LongType.get();
      case UBIGINT -> Types.DecimalType.of(20, 0);
      case HUGEINT, UHUGEINT -> Types.DecimalType.of(38, 0);
      case DECIMAL -> Types.DecimalType.of(type.getPrecision(), type.getScale());
      case FLOAT -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      case DATE -> Types.DateType.get();
      case TIME, TIME_NS -> Types.TimeType.get();
      case TIMESTAMP, TIMESTAMP_S, TIMESTAMP_MS, TIMESTAMP_NS -> Types.TimestampType.withoutZone();
      case TIMESTAMPTZ, TIMESTAMPTZ_NS -> Types.TimestampType.withZone();
      case VARCHAR, JSON, ENUM -> Types.StringType.get();
      case BLOB -> Types.BinaryType.get();
      case UUID -> Types.UUIDType.get();
      default ->
          throw StagewriteException.ofInvalidInput(
              "Column '%s' has type %s, which Iceberg cannot store without loss; cast it, for example to VARCHAR",
              column, type);
    };
  }
}
