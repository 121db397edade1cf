package dev.stagewrite.sql.relation;

import dev.stagewrite.engine.Engine;

/** Reads from DuckDB what a {@link QueryTranslator} needs. */
public final class PlanExporter {

  private PlanExporter() {}

  /** Returns the SQL of the optimized plan of {@code sql}. */
  public static String exportPlan(Engine engine, String sql) {
    // DuckDB prints a NUL character in a literal as it is, but cannot parse it.
    return engine
        .query("EXPLAIN (SQL) " + sql, row -> row.getString(2))
        .get(0)
        .replace("\0", "' || chr(0) || '");
  }
}
