package dev.stagewrite.cli.job;

import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.table.Table;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name an existing job. */
final class JobOption {
  @Mixin private TableOption table;

  @Option(
      names = "--job-id",
      required = true,
      paramLabel = "ID",
      description = "The id that 'job open' or 'run' printed.")
  private String jobId;

  String getJobId() {
    return jobId;
  }

  Table openTable() {
    return table.openTable();
  }

  /**
   * Returns the cluster if there is one, and the store refuses this process, as it does a named
   * user.
   */
  Optional<CoordinatorClient> findClusterIfRefused() {
    return CoordinatorClient.fromVariables(System.getenv()).filter(client -> isRefused());
  }

  private boolean isRefused() {
    try {
      JobStateMachine.findStates(openTable(), List.of(jobId));
      return false;
    } catch (StagewriteException e) {
      if (!Set.of(ErrorCode.ACCESS_DENIED, ErrorCode.FAILURE, ErrorCode.INVALID_INPUT)
          .contains(e.getCode())) {
        throw e;
      }
      return true;
    }
  }

  JobKey toKey() {
    return new JobKey(table.getLocation(), jobId);
  }

  /**
   * Applies {@code action} to the job and returns its result, unless the job has ended: then it
   * returns {@code ifCommitted} of the outcome, or throws because the job was aborted.
   */
  <T> T applyUnlessEnded(Function<Job, T> action, Function<CommitResult, T> ifCommitted) {
    Table openedTable = openTable();
    JobStateMachine stateMachine = new JobStateMachine(openedTable, jobId);
    JobState state =
        new StateReconciler(openedTable, jobId)
            .reconcileState()
            .observation()
            .orElseGet(stateMachine::readState)
            .state();
    if (!state.hasEnded()) {
      try {
        return action.apply(Job.load(openedTable, jobId, state));
      } catch (StagewriteException e) {
        // Cleanup deletes the plan and the records of a job that ends meanwhile.
        if (e.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
          throw e;
        }
        state = stateMachine.readState().state();
        if (!state.hasEnded()) {
          throw e;
        }
      }
    }
    return ifCommitted.apply(Committer.getOutcome(jobId, state));
  }
}
