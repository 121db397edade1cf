package dev.stagewrite.query.relation;

import dev.stagewrite.query.engine.Engine;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;

/** Reads from DuckDB what a {@link QueryTranslator} needs. */
public final class PlanExporter {
  /** The same in every engine. */
  private static final AtomicReference<Set<String>> AGGREGATE_NAMES =
      new AtomicReference<>(Set.of());

  private PlanExporter() {}

  /** Returns the SQL of the optimized plan of {@code sql}. */
  public static String exportPlan(Engine engine, String sql) {
    // DuckDB prints a NUL character in a literal as it is, but cannot parse it.
    return engine
        .query("EXPLAIN (SQL) " + sql, row -> row.getString(2))
        .get(0)
        .replace("\0", "' || chr(0) || '");
  }

  /** Returns the names of all aggregate functions. */
  public static Set<String> listAggregateNames(Engine engine) {
    return AGGREGATE_NAMES.updateAndGet(
        names ->
            names.isEmpty()
                ? Set.copyOf(
                    engine.query(
                        "SELECT function_name FROM duckdb_functions() WHERE function_type = 'aggregate'",
                        row -> row.getString(1)))
                : names);
  }
}
