package dev.stagewrite.cluster.api;

import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.InspectionCluster;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs inspections as jobs of {@code service}. A failure of {@code listener} ends the job. */
public record InspectionJobs(
    JobService service, int priority, Consumer<JobProgress> listener, @Nullable UserRights rights)
    implements InspectionCluster {
  private static final Logger LOGGER = LoggerFactory.getLogger(InspectionJobs.class);

  /** For a {@code service} that applies the rights of its own caller. */
  public InspectionJobs(JobService service, int priority, Consumer<JobProgress> listener) {
    this(service, priority, listener, null);
  }

  @Override
  public void stageJob(QueryRequest request) {
    service.runJob(
        new JobSubmission(request, false, InjectedFaults.NONE)
            .withPriority(priority)
            .withRights(rights),
        listener);
  }

  @Override
  public void discardJob(QueryRequest request) {
    JobKey key = new JobKey(request.table(), request.jobId());
    try {
      service.abortJob(key);
    } catch (RuntimeException e) {
      LOGGER.debug("{} is left to gc", key.formatLogFields(), e);
    }
  }
}
