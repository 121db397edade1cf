package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;

/** A submission was refused, because the cluster runs its maximum number of jobs. */
public final class JobLimitException extends StagewriteException {
  private static final long serialVersionUID = 1L;

  JobLimitException(String jobId, int jobLimit) {
    super(
        ErrorCode.FAILURE,
        "Job '"
            + jobId
            + "' was refused: the cluster already runs its limit of "
            + jobLimit
            + " jobs. Submit it again later",
        null);
  }
}
