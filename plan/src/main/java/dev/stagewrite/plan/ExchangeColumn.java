package dev.stagewrite.plan;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.stagewrite.engine.Column;
import java.util.regex.Pattern;

/**
 * A column of an exchange.
 *
 * @param typedNull a SQL expression for a NULL of the column's type. Unlike a type name, it can
 *     state a collation or the signature of an aggregate state.
 */
public record ExchangeColumn(String name, String typedNull) {
  private static final String CAST_PREFIX = "CAST(NULL AS ";

  private static final Pattern WORD_TYPE_PATTERN =
      Pattern.compile(
          "CAST\\(NULL AS (U?(TINYINT|SMALLINT|INTEGER|BIGINT)|DATE|TIMESTAMP[A-Z_ ]*|DECIMAL\\((\\d|1[0-8]), ?\\d+\\))\\)");

  /** Returns whether two values are equal exactly if their at most 8 bytes are. */
  @JsonIgnore
  public boolean isComparedAsWord() {
    return WORD_TYPE_PATTERN.matcher(typedNull).matches();
  }

  /** Returns the exchange column with the name and type of {@code column}. */
  public static ExchangeColumn of(Column column) {
    return new ExchangeColumn(column.name(), CAST_PREFIX + column.type() + ")");
  }

  /** Returns an expression that gives {@code valueSql} the column's type. */
  public String formatCast(String valueSql) {
    // cast_to_type refuses a type that contains the type NULL.
    return typedNull.startsWith(CAST_PREFIX)
        ? "CAST(" + valueSql + " AS " + typedNull.substring(CAST_PREFIX.length())
        : "cast_to_type(" + valueSql + ", " + typedNull + ")";
  }
}
