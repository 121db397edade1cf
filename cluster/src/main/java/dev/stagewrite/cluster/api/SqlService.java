package dev.stagewrite.cluster.api;

import dev.stagewrite.query.statement.SqlRequest;
import java.util.List;
import java.util.function.Consumer;

/** Runs scripts of statements, in process or over HTTP. */
public interface SqlService {

  /**
   * Starts or resumes a statement, and returns its state after waiting a short time for its end.
   */
  StatementResult submitStatement(SqlSubmission submission);

  /**
   * Returns the aborted jobs of {@code script} that a restart can replace, and changes nothing. By
   * default a service replaces none.
   */
  default List<String> listAbortedJobIds(SqlRequest script) {
    return List.of();
  }

  /**
   * Runs the statements in order from that of {@code first}, and returns the result of the last, or
   * throws the first failure. {@code listener} gets every state. Each call is a new submission,
   * with a new id. A restart replaces the jobs that were aborted before its first statement
   * started.
   */
  default StatementResult runScript(SqlSubmission first, Consumer<StatementResult> listener) {
    SqlSubmission submission = first.withSubmissionId(JobSubmission.generateSubmissionId());
    if (first.shouldRestart()) {
      submission = submission.withReplacedJobIds(listAbortedJobIds(first.script()));
    }
    while (true) {
      StatementResult state = submitStatement(submission);
      listener.accept(state);
      if (state.isLast()) {
        return state;
      }
      submission =
          submission.withStatementNumber(
              submission.statementNumber() + (state.isFinished() ? 1 : 0));
    }
  }
}
