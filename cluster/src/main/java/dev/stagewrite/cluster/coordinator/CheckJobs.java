package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.InspectionJobs;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.InspectionCluster;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs the large checks of one job as inspection jobs, none of which outlives the term. */
final class CheckJobs implements InspectionCluster {
  private final TermContext context;
  private final InspectionJobs inspections;

  CheckJobs(
      TermContext context,
      JobEntry checkedJob,
      @Nullable UserRights rights,
      BooleanSupplier isStopped) {
    this.context = context;
    this.inspections =
        new InspectionJobs(
            context.jobs(),
            checkedJob.priority(),
            progress -> {
              if (isStopped.getAsBoolean()) {
                throw StagewriteException.of(
                    ErrorCode.FAILURE, "Job '%s' has stopped", checkedJob.key().jobId());
              }
            },
            rights);
  }

  @Override
  public void stageJob(QueryRequest request) {
    context.cleaner().addCheckJob(new JobKey(request.table(), request.jobId()));
    // The registry names the job before it has a state, so a successor always finds it.
    if (!context.saveRegistry().getAsBoolean()) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "Job '%s' was not started: the coordinator has lost its lease",
          request.jobId());
    }
    inspections.stageJob(request);
  }

  @Override
  public void discardJob(QueryRequest request) {
    inspections.discardJob(request);
    context.cleaner().scheduleCleanup(new JobKey(request.table(), request.jobId()));
  }
}
