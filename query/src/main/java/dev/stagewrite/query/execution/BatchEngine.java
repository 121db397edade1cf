package dev.stagewrite.query.execution;

import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.input.scan.RowFilter;
import dev.stagewrite.query.input.scan.ScanFile;
import dev.stagewrite.query.input.scan.ScanFunction;
import dev.stagewrite.query.output.ResultStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An engine that runs one batch of a job after another. Batches that the scan function reads share
 * the split input's view and the prepared query, while their files have the same columns. DuckDB
 * still optimizes the query for each batch.
 */
final class BatchEngine implements AutoCloseable {
  private final Engine engine;
  private @Nullable ScanFunction scanFunction;
  private @Nullable ScanView scanView;
  private @Nullable ResultStream query;
  private boolean hasCheckedInLists;

  /** The statement that created the current view, and the columns that it was bound to. */
  private record ScanView(String sql, ScanFile.Signature signature) {}

  BatchEngine(Engine engine) {
    this.engine = engine;
  }

  Engine getEngine() {
    return engine;
  }

  /** Runs {@code viewSql}, and discards the prepared query, whose plan depends on the old view. */
  void replaceView(String viewSql) {
    scanView = null;
    if (query != null) {
      query.close();
      query = null;
    }
    engine.execute(viewSql);
  }

  /** Runs {@code statements} with a view, which {@code viewSql} creates, of the scan function. */
  void runWithScan(String viewSql, ScanFile file, List<RowFilter> filters, Runnable statements) {
    if (scanFunction == null) {
      scanFunction = new ScanFunction(engine);
    }
    scanFunction.runWithFile(
        file,
        filters,
        () -> {
          ScanView view = new ScanView(viewSql, file.getSignature());
          if (!view.equals(scanView)) {
            replaceView(viewSql);
            scanView = view;
          }
          statements.run();
        });
  }

  /**
   * Keeps DuckDB from turning short IN lists into disjunctions, after each of which it sorts the
   * rows that pass. The same optimizer turns long lists into mark joins, so it stays on if {@code
   * sql} has one.
   */
  void keepShortInLists(String sql) {
    if (!hasCheckedInLists) {
      hasCheckedInLists = true;
      if (engine.query("EXPLAIN (FORMAT json) " + sql, row -> row.getString(2)).stream()
          .noneMatch(plan -> plan.contains("\"MARK\""))) {
        engine.execute("SET disabled_optimizers = 'in_clause'");
      }
    }
  }

  /** Returns the prepared query. {@code sql} must be the same in every call. */
  ResultStream prepareQuery(String sql) {
    if (query == null) {
      query = new ResultStream(engine, sql);
    }
    return query;
  }

  @Override
  public void close() {
    if (scanFunction != null) {
      scanFunction.close();
    }
    engine.close();
  }
}
