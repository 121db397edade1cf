package dev.stagewrite.query.output;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Maps DuckDB result types to Iceberg types. */
public final class OutputTypes {
  private static final Pattern DECIMAL_PATTERN = Pattern.compile("DECIMAL\\((\\d+),\\s*(\\d+)\\)");

  private OutputTypes() {}

  /**
   * Returns the Iceberg columns of a result, with provisional ids. A column that would lose
   * information is refused by name.
   */
  public static Schema toSchema(Engine engine, String sql) {
    List<Types.NestedField> fields = new ArrayList<>();
    for (Column column : engine.describeQuery(sql)) {
      fields.add(
          Types.NestedField.optional(fields.size() + 1, column.name(), toIcebergType(column)));
    }
    return new Schema(fields);
  }

  private static Type toIcebergType(Column column) {
    Matcher decimal = DECIMAL_PATTERN.matcher(column.type());
    if (decimal.matches()) {
      return Types.DecimalType.of(
          Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2)));
    }
    return switch (column.type()) {
      case "BOOLEAN" -> Types.BooleanType.get();
      case "INTEGER" -> Types.IntegerType.get();
      case "BIGINT" -> Types.LongType.get();
      case "FLOAT" -> Types.FloatType.get();
      case "DOUBLE" -> Types.DoubleType.get();
      case "DATE" -> Types.DateType.get();
      case "TIMESTAMP" -> Types.TimestampType.withoutZone();
      case "TIMESTAMP WITH TIME ZONE" -> Types.TimestampType.withZone();
      case "VARCHAR" -> Types.StringType.get();
      case "BLOB" -> Types.BinaryType.get();
      default ->
          throw StagewriteException.ofInvalidInput(
              "Column '%s' has type %s, which is not supported; cast it",
              column.name(), column.type());
    };
  }
}
