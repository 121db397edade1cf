package dev.stagewrite.cluster.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.stagewrite.planner.request.IncrementalMode;
import dev.stagewrite.query.statement.SqlRequest;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One statement of a script. A client repeats it until the statement has finished.
 *
 * @param statementNumber starts at 1
 * @param shouldRestart whether an open job of the statement gets a new plan
 * @param priority that of the statement's job
 * @param incremental present if CREATE TABLE AS recomputes only what the changes of its inputs
 *     affect
 * @param shouldAbortOnFailure whether a failed job is aborted, for a client that never resumes one
 * @param shouldOnlyStage whether a write stops before it changes anything that readers see
 * @param isResumeOnly whether a write only commits the job that an earlier submission has staged
 * @param replacedJobIds the aborted jobs whose statements run as new jobs
 * @param submissionId a random text that only the polls of one run share. It is a query parameter,
 *     because a coordinator of release 0.4.0 refuses an unknown property
 */
public record SqlSubmission(
    SqlRequest script,
    int statementNumber,
    boolean shouldRestart,
    int priority,
    @Nullable IncrementalMode incremental,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean shouldAbortOnFailure,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean shouldOnlyStage,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean isResumeOnly,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> replacedJobIds,
    @JsonIgnore @Nullable String submissionId) {

  /** Refuses a submission without a script. */
  public SqlSubmission {
    Objects.requireNonNull(script, "script is missing");
  }

  /** Creates a submission whose job stays open after a failure. */
  public SqlSubmission(
      SqlRequest script,
      int statementNumber,
      boolean shouldRestart,
      int priority,
      @Nullable IncrementalMode incremental) {
    this(
        script,
        statementNumber,
        shouldRestart,
        priority,
        incremental,
        false,
        false,
        false,
        List.of(),
        null);
  }

  /** Returns the submission of the script's first statement, with default settings. */
  public static SqlSubmission of(SqlRequest script) {
    return new SqlSubmission(script, 1, false, 0, null);
  }

  /** Returns a copy whose job is aborted if it fails. */
  public SqlSubmission withAbortOnFailure() {
    return new SqlSubmission(
        script,
        statementNumber,
        shouldRestart,
        priority,
        incremental,
        true,
        shouldOnlyStage,
        isResumeOnly,
        replacedJobIds,
        submissionId);
  }

  /** Returns a copy that only stages a write. This submission then completes it. */
  public SqlSubmission withoutCommit() {
    return new SqlSubmission(
        script,
        statementNumber,
        shouldRestart,
        priority,
        incremental,
        shouldAbortOnFailure,
        true,
        isResumeOnly,
        replacedJobIds,
        submissionId);
  }

  /** Returns a copy that commits a staged job, and plans no new one. */
  public SqlSubmission toResumeOnly() {
    return new SqlSubmission(
        script,
        statementNumber,
        shouldRestart,
        priority,
        incremental,
        shouldAbortOnFailure,
        shouldOnlyStage,
        true,
        replacedJobIds,
        submissionId);
  }

  /** Returns a copy with another {@code submissionId}. */
  public SqlSubmission withSubmissionId(@Nullable String value) {
    return new SqlSubmission(
        script,
        statementNumber,
        shouldRestart,
        priority,
        incremental,
        shouldAbortOnFailure,
        shouldOnlyStage,
        isResumeOnly,
        replacedJobIds,
        value);
  }

  SqlSubmission withReplacedJobIds(List<String> value) {
    return new SqlSubmission(
        script,
        statementNumber,
        shouldRestart,
        priority,
        incremental,
        shouldAbortOnFailure,
        shouldOnlyStage,
        isResumeOnly,
        value,
        submissionId);
  }

  SqlSubmission withStatementNumber(int value) {
    return new SqlSubmission(
        script,
        value,
        shouldRestart,
        priority,
        incremental,
        shouldAbortOnFailure,
        shouldOnlyStage,
        isResumeOnly,
        replacedJobIds,
        submissionId);
  }
}
