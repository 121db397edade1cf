package dev.stagewrite.engine;

import dev.stagewrite.engine.type.SqlType;

/** A column's name and DuckDB type. */
public record Column(String name, SqlType type) {
  /** The most digits that a decimal has in DuckDB and in Iceberg. */
  public static final int MAXIMUM_DECIMAL_PRECISION = SqlType.MAXIMUM_DECIMAL_PRECISION;

  /** Parses {@code typeSql} as the column's type. */
  public Column(String name, String typeSql) {
    this(name, SqlType.parse(typeSql));
  }
}
