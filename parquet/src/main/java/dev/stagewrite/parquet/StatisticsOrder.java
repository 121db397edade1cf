package dev.stagewrite.parquet;

import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;

/** Which of a column's minimum and maximum statistics follow the order of its values. */
enum StatisticsOrder {
  /** Signed integers and booleans, which all writers order alike, also in the deprecated fields. */
  ALL,
  /** Only {@code min_value} and {@code max_value}. */
  CURRENT,
  NONE;

  /** {@code isTypeOrdered} is whether the footer declares that it uses the order of the type. */
  static StatisticsOrder of(LeafType leaf, boolean isTypeOrdered) {
    Type physical = leaf.annotations().getType();
    boolean isInteger = physical == Type.INT32 || physical == Type.INT64;
    return switch (leaf.getKind()) {
      case BOOLEAN -> ALL;
      case FLOAT, DOUBLE -> physical == Type.FIXED_LEN_BYTE_ARRAY ? NONE : CURRENT;
      case UTINYINT, USMALLINT, UINTEGER, UBIGINT, VARCHAR, JSON, BLOB, UUID ->
          isTypeOrdered ? CURRENT : NONE;
      case OTHER, TIMETZ -> NONE;
      // INT96 and intervals have no order, and some writers compared decimals as unsigned bytes.
      default -> isInteger ? ALL : NONE;
    };
  }

  /** Leaves a chunk's valid bounds in {@code min_value} and {@code max_value}, and no others. */
  void removeInvalidBounds(Statistics statistics) {
    if (this == NONE) {
      statistics.unsetMin_value();
      statistics.unsetMax_value();
    } else if (this == ALL && !statistics.isSetMin_value() && !statistics.isSetMax_value()) {
      statistics.setMin_value(statistics.getMin()).setMax_value(statistics.getMax());
    }
    statistics.unsetMin();
    statistics.unsetMax();
  }

  /** Returns whether DuckDB could skip a page by bounds that are invalid. */
  boolean hasInvalidBounds(Statistics statistics) {
    boolean hasBounds =
        (statistics.isSetMin() || statistics.isSetMin_value())
            && (statistics.isSetMax() || statistics.isSetMax_value());
    return hasBounds
        && this != ALL
        && (this == NONE || !statistics.isSetMin_value() || !statistics.isSetMax_value());
  }
}
