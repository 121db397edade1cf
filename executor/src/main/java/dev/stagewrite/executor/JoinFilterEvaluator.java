package dev.stagewrite.executor;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.plan.JoinFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Turns the keys of a join's other side into filters of a scan, once in a process. Thread-safe. */
final class JoinFilterEvaluator {
  /** More keys than this are described by their range. */
  private static final int MAXIMUM_LISTED_COUNT = 400;

  private final EnginePool engines;
  private final Executor executor;
  private final AtomicInteger callCount = new AtomicInteger();
  private final Map<JoinFilter, Evaluation> evaluations = new HashMap<>();

  /** One run of a filter's query, which continues while any attempt waits for it. */
  private final class Evaluation {
    private final CompletableFuture<List<InputFilter>> result = new CompletableFuture<>();
    private final AtomicBoolean isStarted = new AtomicBoolean();
    private @Nullable Engine runningEngine;
    private boolean isCancelled;

    /** Guarded by the evaluator's monitor. */
    private int waiterCount;

    List<InputFilter> runQuery(JoinFilter filter, List<BatchSource> sources) {
      AtomicReference<List<InputFilter>> filters = new AtomicReference<>();
      BatchEngine engine = engines.acquireEngine(1, 1);
      try {
        setRunningEngine(engine.getEngine());
        engine.configureOptimizers(List.of());
        BatchQuery query = new BatchQuery(engine, 0, 1);
        query.runWithViews(sources, () -> filters.set(describeKeys(query, filter)));
        setRunningEngine(null);
      } catch (RuntimeException e) {
        engine.close();
        throw e;
      }
      engines.releaseEngine(engine);
      return requireNonNull(filters.get());
    }

    private synchronized void setRunningEngine(@Nullable Engine engine) {
      if (isCancelled) {
        throw StagewriteException.of(ErrorCode.FAILURE, "The join filter was cancelled");
      }
      runningEngine = engine;
    }

    synchronized void cancelQuery() {
      isCancelled = true;
      if (runningEngine != null) {
        runningEngine.cancel();
      }
    }
  }

  JoinFilterEvaluator(EnginePool engines, Executor executor) {
    this.engines = engines;
    this.executor = executor;
  }

  /**
   * Returns a conjunction that every row with a match satisfies. {@code sources} are those of
   * {@code filter}. The wait ends when {@code checkCancellation} throws.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // completeAsync returns its receiver.
  List<InputFilter> evaluateFilter(
      JoinFilter filter, List<BatchSource> sources, Runnable checkCancellation) {
    Evaluation evaluation = addWaiter(filter);
    try {
      if (evaluation.isStarted.compareAndSet(false, true)) {
        try {
          evaluation.result.completeAsync(() -> evaluation.runQuery(filter, sources), executor);
        } catch (RuntimeException | Error e) {
          evaluation.result.completeExceptionally(e);
        }
      }
      return CancellableWait.awaitResult(evaluation.result, checkCancellation);
    } finally {
      if (removeWaiter(filter, evaluation)) {
        evaluation.cancelQuery();
        // The sources and the engine pool must outlive the query.
        evaluation.result.exceptionally(failure -> List.of()).join();
      }
      callCount.decrementAndGet();
    }
  }

  /** Returns whether an attempt waits for the query of a filter. */
  boolean isEvaluating() {
    return callCount.get() > 0;
  }

  private synchronized Evaluation addWaiter(JoinFilter filter) {
    callCount.incrementAndGet();
    Evaluation evaluation = evaluations.computeIfAbsent(filter, unused -> new Evaluation());
    evaluation.waiterCount++;
    return evaluation;
  }

  /** Returns whether {@code evaluation} was discarded, because it has no waiter and no result. */
  private synchronized boolean removeWaiter(JoinFilter filter, Evaluation evaluation) {
    boolean hasResult = evaluation.result.isDone() && !evaluation.result.isCompletedExceptionally();
    return --evaluation.waiterCount == 0 && !hasResult && evaluations.remove(filter, evaluation);
  }

  private static List<InputFilter> describeKeys(BatchQuery query, JoinFilter filter) {
    query.prepareQuery(filter.keysSql());
    Engine engine = query.getEngine().getEngine();
    if (filter.hasRanges()) {
      return List.of(
          InputFilter.combineFilters(
              InputFilter.Operator.OR,
              engine.query(
                  filter.keysSql(),
                  row ->
                      row.getBoolean(1)
                          ? new InputFilter(
                              filter.column(), InputFilter.Operator.IS_NULL, List.of())
                          : describeRange(filter.column(), row.getString(2), row.getString(3)))));
    }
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

  private static InputFilter describeRange(
      String column, @Nullable String lower, @Nullable String upper) {
    List<InputFilter> limits = new ArrayList<>();
    if (lower != null) {
      limits.add(new InputFilter(column, InputFilter.Operator.GE, List.of(lower)));
    }
    if (upper != null) {
      limits.add(new InputFilter(column, InputFilter.Operator.LE, List.of(upper)));
    }
    return InputFilter.combineFilters(InputFilter.Operator.AND, limits);
  }
}
