package dev.stagewrite.query.engine;

/** A column's name and DuckDB type. */
public record Column(String name, String type) {
  /** The most digits that a decimal has in DuckDB and in Iceberg. */
  public static final int MAXIMUM_DECIMAL_PRECISION = 38;
}
