package dev.stagewrite.query.execution;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.input.FetchedInput;
import dev.stagewrite.query.input.InputFetcher;
import dev.stagewrite.query.input.PinnedInput;
import dev.stagewrite.query.plan.QueryPlan;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * An engine in which a job's query sees all of its pinned inputs at once, with the job's time zone
 * and time.
 */
public final class UnsplitQuery implements AutoCloseable {
  private final String sql;
  private final Engine engine;
  private final List<FetchedInput> inputs = new ArrayList<>();

  private UnsplitQuery(String sql, Engine engine) {
    this.sql = sql;
    this.engine = engine;
  }

  /** Fetches the job's inputs and starts the engine. */
  public static UnsplitQuery open(Job job, Path scratchRoot, int threadCount) {
    QueryPlan plan = QueryPlan.of(job);
    UnsplitQuery query =
        new UnsplitQuery(plan.sql(), plan.session().openEngine(scratchRoot, threadCount));
    try {
      InputFetcher fetcher =
          new InputFetcher(job.getTable().getEnvironment(), scratchRoot, job::getAttachment);
      for (PinnedInput input : plan.readInputs(job)) {
        FetchedInput fetched = InputViews.fetchColumns(fetcher, input, plan.getColumnsRead(input));
        query.inputs.add(fetched);
        InputViews.createView(
            query.engine, input, plan.getColumnsRead(input), fetched.getSelectSql());
      }
      return query;
    } catch (RuntimeException e) {
      query.close();
      throw e;
    }
  }

  public Engine getEngine() {
    return engine;
  }

  /** Returns the job's SELECT statement, which can be put in parentheses. */
  public String getSql() {
    return sql;
  }

  @Override
  public void close() {
    try (engine) {
      inputs.forEach(FetchedInput::close);
    }
  }
}
