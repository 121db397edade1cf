package dev.stagewrite.cluster.api;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;

/**
 * Refuses a submission that differs from the running one of its job only in {@code shouldCommit}.
 * An HTTP client gets a plain {@link ErrorCode#INVALID_INPUT}.
 */
public final class CommitModeConflictException extends StagewriteException {
  private static final long serialVersionUID = 1;

  private final transient JobKey key;

  /** Creates the refusal of a submission of the job {@code key}. */
  public CommitModeConflictException(JobKey key, String message) {
    super(ErrorCode.INVALID_INPUT, message, null);
    this.key = key;
  }

  public JobKey getKey() {
    return key;
  }
}
