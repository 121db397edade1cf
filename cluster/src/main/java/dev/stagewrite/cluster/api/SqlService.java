package dev.stagewrite.cluster.api;

import java.util.function.Consumer;

/** Runs scripts of statements, in process or over HTTP. */
public interface SqlService {

  /**
   * Starts or resumes a statement, and returns its state after waiting a short time for its end.
   */
  StatementResult submitStatement(SqlSubmission submission);

  /**
   * Runs the statements in order from that of {@code first}, and returns the result of the last, or
   * throws the first failure. {@code listener} gets every state. Each call is a new submission,
   * with a new id.
   */
  default StatementResult runScript(SqlSubmission first, Consumer<StatementResult> listener) {
    SqlSubmission submission = first.withSubmissionId(JobSubmission.generateSubmissionId());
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
