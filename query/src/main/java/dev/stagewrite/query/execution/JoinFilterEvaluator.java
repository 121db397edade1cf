package dev.stagewrite.query.execution;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.plan.JoinFilter;
import dev.stagewrite.query.predicate.InputFilter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Turns the keys of a join's other side into filters of a scan, once in a process. Thread-safe. */
final class JoinFilterEvaluator {
  /** More keys than this are described by their range. */
  private static final int MAXIMUM_LISTED_COUNT = 400;

  private final EnginePool engines;
  private final Map<JoinFilter, List<InputFilter>> results = new HashMap<>();

  JoinFilterEvaluator(EnginePool engines) {
    this.engines = engines;
  }

  /**
   * Returns a conjunction that every row with a match satisfies. {@code sources} are those of
   * {@code filter}.
   */
  synchronized List<InputFilter> evaluateFilter(JoinFilter filter, List<BatchSource> sources) {
    if (!results.containsKey(filter)) {
      BatchEngine engine = engines.acquireEngine(1, 1);
      try {
        engine.configureOptimizers(List.of());
        BatchQuery query = new BatchQuery(engine, 0, 1);
        query.runWithViews(sources, () -> results.put(filter, describeKeys(query, filter)));
      } catch (RuntimeException e) {
        engine.close();
        throw e;
      }
      engines.releaseEngine(engine);
    }
    return requireNonNull(results.get(filter));
  }

  private static List<InputFilter> describeKeys(BatchQuery query, JoinFilter filter) {
    query.prepareQuery(filter.keysSql());
    Engine engine = query.getEngine().getEngine();
    // DuckDB may evaluate a WHERE on k before the filter that protects a cast in k from bad values.
    String keys = "FROM (" + filter.keysSql() + ") keys(k)";
    List<String> values =
        engine.query(
            "SELECT k::VARCHAR FROM (SELECT DISTINCT k "
                + keys
                + " LIMIT "
                + (MAXIMUM_LISTED_COUNT + 2)
                + ") WHERE k IS NOT NULL",
            row -> row.getString(1));
    String column = filter.column();
    if (values.isEmpty()) {
      return List.of(
          new InputFilter(column, InputFilter.Operator.IS_NULL, values),
          new InputFilter(column, InputFilter.Operator.IS_NOT_NULL, values));
    }
    return values.size() <= MAXIMUM_LISTED_COUNT
        ? List.of(new InputFilter(column, InputFilter.Operator.IN, values))
        : engine
            .query(
                "SELECT min(k)::VARCHAR, max(k)::VARCHAR " + keys,
                row ->
                    List.of(
                        new InputFilter(column, InputFilter.Operator.GE, List.of(row.getString(1))),
                        new InputFilter(
                            column, InputFilter.Operator.LE, List.of(row.getString(2)))))
            .get(0);
  }
}
