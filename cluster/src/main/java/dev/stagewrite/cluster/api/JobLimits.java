package dev.stagewrite.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.stagewrite.core.StagewriteException;
import org.jspecify.annotations.Nullable;

/**
 * The limits beyond which a job is aborted. A null component takes the coordinator's default.
 *
 * @param timeoutMillis counted from the submission
 * @param maximumOutputSizeBytes the size of the data files and the exchange data together
 * @param requiresClient whether the job commits only if a client polls it after its checks. It
 *     otherwise stays open
 */
public record JobLimits(
    @Nullable Long timeoutMillis,
    @Nullable Long maximumOutputSizeBytes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean requiresClient) {
  /** No limit of its own. */
  public static final JobLimits NONE = new JobLimits(null, null);

  /** Refuses values that are not positive. */
  public JobLimits {
    if (timeoutMillis != null && timeoutMillis <= 0) {
      throw StagewriteException.ofInvalidInput("timeoutMillis=%d must be positive", timeoutMillis);
    }
    if (maximumOutputSizeBytes != null && maximumOutputSizeBytes <= 0) {
      throw StagewriteException.ofInvalidInput(
          "maximumOutputSizeBytes=%d must be positive", maximumOutputSizeBytes);
    }
  }

  /** Creates the limits of a job that commits without its client. */
  public JobLimits(@Nullable Long timeoutMillis, @Nullable Long maximumOutputSizeBytes) {
    this(timeoutMillis, maximumOutputSizeBytes, false);
  }

  /** Returns a copy in which each null component has the value of {@code defaults}. */
  public JobLimits withDefaults(JobLimits defaults) {
    return new JobLimits(
        timeoutMillis != null ? timeoutMillis : defaults.timeoutMillis,
        maximumOutputSizeBytes != null ? maximumOutputSizeBytes : defaults.maximumOutputSizeBytes,
        requiresClient);
  }
}
