package dev.stagewrite.engine;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlTypes;
import java.util.List;
import java.util.stream.Collectors;

/** Quotes text for DuckDB SQL. */
public final class Sql {
  private Sql() {}

  /** Returns {@code name} as a quoted identifier. */
  public static String quoteIdentifier(String name) {
    return SqlTypes.quoteName(name);
  }

  /** Returns {@code text} as a string literal. */
  public static String quoteLiteral(Object text) {
    return "'" + text.toString().replace("'", "''") + "'";
  }

  /** Returns a list literal of strings. */
  public static String quoteList(List<?> items) {
    return items.stream().map(Sql::quoteLiteral).collect(Collectors.joining(", ", "[", "]"));
  }

  /** Returns the ENUM type of {@code labels}. */
  public static String formatEnumType(List<String> labels) {
    return labels.stream().map(Sql::quoteLiteral).collect(Collectors.joining(", ", "ENUM(", ")"));
  }

  /** Returns a query for the rows of {@code sql}, which DuckDB refuses unless it is one SELECT. */
  public static String formatSubquery(String sql) {
    return "FROM query(" + quoteLiteral(sql) + ")";
  }

  /**
   * Returns an expression with the value of a column of {@code read_parquet}. The reader applies a
   * filter on a field of an extracted inner struct to another field, so it must not extract.
   */
  public static String guardParquetColumn(String expression, SqlType type) {
    boolean hasInnerStruct =
        type.getKind() == SqlType.Kind.STRUCT
            && type.getChildren().stream()
                .anyMatch(field -> field.type().getKind() == SqlType.Kind.STRUCT);
    return hasInnerStruct
        ? "CASE WHEN " + expression + " IS NOT NULL THEN " + expression + " END"
        : expression;
  }

  /** Returns a statement that creates or replaces the view {@code name} of {@code querySql}. */
  public static String formatView(String name, String querySql) {
    return "CREATE OR REPLACE VIEW " + quoteIdentifier(name) + " AS " + querySql;
  }
}
