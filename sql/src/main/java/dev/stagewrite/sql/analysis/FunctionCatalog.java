package dev.stagewrite.sql.analysis;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.type.SqlTypes;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;

/** Facts about DuckDB's functions, which are the same in every engine. */
public final class FunctionCatalog {
  private static final AtomicReference<Set<String>> AGGREGATE_NAMES =
      new AtomicReference<>(Set.of());

  private static final AtomicReference<Set<String>> BUILT_IN_NAMES =
      new AtomicReference<>(Set.of());

  private FunctionCatalog() {}

  /** Returns the lower-case names of the aggregate functions, without macros. */
  public static Set<String> listAggregateNames(Engine engine) {
    String sql = "SELECT function_name FROM duckdb_functions() WHERE function_type = 'aggregate'";
    return AGGREGATE_NAMES.updateAndGet(
        names -> names.isEmpty() ? Set.copyOf(engine.query(sql, row -> row.getString(1))) : names);
  }

  /** Returns whether DuckDB has a function or macro {@code name}, ignoring case. */
  public static boolean isBuiltIn(Engine engine, String name) {
    // The binder itself implements unlist.
    String sql =
        "SELECT lower(function_name) FROM duckdb_functions() WHERE internal UNION SELECT 'unlist'";
    return BUILT_IN_NAMES
        .updateAndGet(
            names ->
                names.isEmpty() ? Set.copyOf(engine.query(sql, row -> row.getString(1))) : names)
        .contains(SqlTypes.foldName(name));
  }
}
