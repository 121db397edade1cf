package dev.stagewrite.cluster.api;

import dev.stagewrite.planner.QueryExplanation;
import dev.stagewrite.query.inspect.QueryResult;
import org.jspecify.annotations.Nullable;

/**
 * The state of a statement. A finished one has exactly one of the last four components.
 *
 * @param isLast whether the script ends with this statement; false until it has finished
 * @param job the progress of its job, also while it runs
 * @param message the outcome of a statement that has neither rows nor a job
 */
public record StatementResult(
    boolean isFinished,
    boolean isLast,
    @Nullable JobProgress job,
    @Nullable QueryResult result,
    @Nullable QueryExplanation explanation,
    @Nullable String message) {

  /** Returns the state of a running statement, whose job may not have started. */
  public static StatementResult ofProgress(@Nullable JobProgress job) {
    return new StatementResult(false, false, job, null, null, null);
  }

  /** Returns the result of a statement that wrote a table. */
  public static StatementResult ofJob(JobProgress job) {
    return new StatementResult(true, false, job, null, null, null);
  }

  /** Returns the result of a statement that returns rows. */
  public static StatementResult ofRows(QueryResult result) {
    return new StatementResult(true, false, null, result, null, null);
  }

  /** Returns the result of EXPLAIN. */
  public static StatementResult ofExplanation(QueryExplanation explanation) {
    return new StatementResult(true, false, null, null, explanation, null);
  }

  /** Returns the result of any other statement. */
  public static StatementResult ofMessage(String message) {
    return new StatementResult(true, false, null, null, null, message);
  }

  /** Returns a copy with another {@code isLast}. */
  public StatementResult withLast(boolean value) {
    return new StatementResult(isFinished, value, job, result, explanation, message);
  }
}
