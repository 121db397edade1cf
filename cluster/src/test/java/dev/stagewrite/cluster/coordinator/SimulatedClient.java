package dev.stagewrite.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Follows one submission as docs/http-api.md describes, or aborts its job. */
final class SimulatedClient {
  final JobSubmission submission;
  JobProgress outcome;

  private final SimulatedNetwork network;
  private final TestTable table;
  private final Supplier<Optional<Coordinator>> activeCoordinator;
  private Optional<JobState> initialState = Optional.empty();
  private boolean isAbort;
  private boolean isStored;

  SimulatedClient(
      SimulatedNetwork network,
      TestTable table,
      Supplier<Optional<Coordinator>> activeCoordinator,
      JobSubmission submission) {
    this.network = network;
    this.table = table;
    this.activeCoordinator = activeCoordinator;
    this.submission = submission;
  }

  void startClient(boolean shouldAbort) {
    isAbort = shouldAbort;
    initialState = findState();
    sendRequest(true);
  }

  private Optional<JobState> findState() {
    return new JobStateMachine(table.table, submission.query().jobId())
        .findState()
        .map(JobStateMachine.Observation::state);
  }

  private void sendRequest(boolean shouldSubmit) {
    Optional<JobProgress> progress = Optional.empty();
    try {
      progress =
          activeCoordinator
              .get()
              .map(
                  coordinator ->
                      isAbort
                          ? coordinator.abortJob(submission.toKey())
                          : shouldSubmit
                              ? coordinator.submitJob(
                                  isStored ? submission.toResumeOnly() : submission)
                              : coordinator.awaitSubmission(submission.toSubmissionKey()));
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.STORE_UNAVAILABLE) {
        progress =
            Optional.of(
                JobProgress.ofEmpty(submission.toKey(), JobProgress.Phase.FAILED, Failure.of(e)));
      }
    }
    isStored |= progress.filter(found -> found.phase() != JobProgress.Phase.PLANNING).isPresent();
    boolean isUnknown =
        progress.map(found -> found.phase() == JobProgress.Phase.NOT_RUNNING).orElse(shouldSubmit);
    if (!isUnknown && progress.filter(JobProgress::hasEnded).isPresent()) {
      outcome = progress.get();
    } else {
      network.scheduleEvent(Duration.ofMillis(50), () -> sendRequest(isUnknown || !isStored));
    }
  }

  /** Compares the outcome with the final state of the job. {@code clients} are those of the job. */
  void assertOutcome(List<SimulatedClient> clients) {
    JobState state = findState().orElse(null);
    if (outcome.failure() != null) {
      if (outcome.failure().code() == ErrorCode.JOB_ABORTED) {
        assertThat(state.status()).isEqualTo(JobState.Status.ABORTED);
      }
      return;
    }
    if (outcome.result() != null) {
      assertThat(state.result()).isEqualTo(outcome.result());
    }
    if (isAbort) {
      return;
    }
    assertThat(JobEntry.of(submission, 0).hasOptionsOf(state)).as("hasOptionsOf").isTrue();
    if (submission.shouldCommit()) {
      assertThat(outcome.phase()).isEqualTo(JobProgress.Phase.COMMITTED);
    }
    if (state.result() != null) {
      assertThat(clients)
          .as("a client that asked for the commit")
          .anyMatch(client -> client.isCommitOf(state));
    }
    if (initialState.filter(found -> found.result() != null).isPresent()) {
      assertThat(outcome.isAlreadyCommitted()).as("isAlreadyCommitted").isTrue();
    }
    if (submission.shouldRestart() && !outcome.isAlreadyCommitted()) {
      assertThat(state.planId())
          .as("planId")
          .isNotEqualTo(initialState.map(JobState::planId).orElse(null));
    }
  }

  private boolean isCommitOf(JobState state) {
    return !isAbort && submission.shouldCommit() && JobEntry.of(submission, 0).hasOptionsOf(state);
  }
}
