package dev.stagewrite.parquet.predicate;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import java.util.List;

/**
 * A condition on one field of the JSON texts in a column, by which rows may be skipped. The query
 * still applies it to the other rows.
 *
 * @param pointer the JSON pointer of the field, none of whose keys is a number
 * @param type that to which the query casts the field's text
 * @param filters a conjunction over the column {@link #FIELD_NAME}, which stands for the field
 */
public record JsonFilter(String column, String pointer, SqlType type, List<InputFilter> filters) {
  public static final String FIELD_NAME = "field";

  /** Returns whether a scan can compare a field of {@code type}. */
  public static boolean supportsType(SqlType type) {
    return switch (type.getKind()) {
      case TINYINT, SMALLINT, INTEGER, BIGINT, DECIMAL, DOUBLE -> true;
      default -> type.equals(SqlType.VARCHAR);
    };
  }

  /** Returns a set that contains the field's value in every accepted row. */
  public ValueSet listValues() {
    return RowPredicate.parseFilters(filters, List.of(new Column(FIELD_NAME, type)))
        .getValues(FIELD_NAME);
  }
}
