package dev.stagewrite.parquet.scan;

import dev.stagewrite.engine.type.SqlType;
import java.io.IOException;

/**
 * A value of a {@link ScanAggregation} may overflow. Only DuckDB can tell whether the query fails.
 */
public final class ValueRangeException extends IOException {
  private static final long serialVersionUID = 1;

  ValueRangeException(SqlType type) {
    super("an aggregated value may exceed the range of " + type);
  }
}
