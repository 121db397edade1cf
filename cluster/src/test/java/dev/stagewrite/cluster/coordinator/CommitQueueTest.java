package dev.stagewrite.cluster.coordinator;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.concurrent.SystemTaskRunner;
import dev.stagewrite.cluster.concurrent.TaskRunner;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.worker.Worker;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.planner.request.QueryRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with a commit of the table "shared" that is blocked at its pointer update. */
class CommitQueueTest extends SubmissionTestBase {
  private static final String POINTER_PATH = "/shared/metadata/version-hint";

  private final Queue<Runnable> timeouts = new ConcurrentLinkedQueue<>();
  private final AtomicInteger pointerUpdateCount = new AtomicInteger();
  private final List<JobSubmission> submissions = new ArrayList<>();
  private QueryBackend backend;
  private JobManager jobs;
  private Worker worker;
  private RequestGate pointerUpdate;
  private JobSubmission blocked;

  /** Leaves the timeouts of commits to the test. */
  private final class ManualTimeoutRunner implements TaskRunner {
    @Override
    public long getNanos() {
      return SystemTaskRunner.INSTANCE.getNanos();
    }

    @Override
    public Executor createExecutor(String name, int limit) {
      return SystemTaskRunner.INSTANCE.createExecutor(name, limit);
    }

    @Override
    public void scheduleOnce(Duration delay, Runnable task) {
      if (delay.equals(CommitQueue.EXCLUSION_TIMEOUT)) {
        timeouts.add(task);
      } else {
        SystemTaskRunner.INSTANCE.scheduleOnce(delay, task);
      }
    }

    @Override
    public void awaitLatch(CountDownLatch latch, Duration timeout) {
      SystemTaskRunner.INSTANCE.awaitLatch(latch, timeout);
    }
  }

  @BeforeEach
  void blockCommit() {
    Environment environment =
        cluster.createEnvironment(
            (operation, location) -> {
              if (operation == Operation.PUT && location.uri().contains(POINTER_PATH)) {
                pointerUpdateCount.incrementAndGet();
              }
              passGates(operation, location);
            });
    backend = new QueryBackend(environment);
    jobs =
        new JobManager(
            environment, new ManualTimeoutRunner(), backend, 1, new EventCounters(), () -> true);
    worker = new Worker(cluster.getEnvironment(), cluster.createWorkerSettings(2));
    worker.connectInProcess(jobs.getScheduler(), 1);
    awaitVersion(createAppend("shared", "first"));
    pointerUpdate = new RequestGate(Operation.PUT, POINTER_PATH);
    blocked = createAppend("shared", "blocked");
    stageJob(blocked);
    waitUntil(pointerUpdate.reached::isDone);
  }

  @AfterEach
  void stopJobs() {
    gates.forEach(gate -> gate.opened.complete(null));
    submissions.forEach(
        submission -> waitUntil(() -> jobs.awaitProgress(submission.toKey()).hasEnded()));
    worker.close();
    jobs.stopManager();
    backend.close();
  }

  @Test
  void queuedCommitsSendOnePointerUpdateEach() {
    List<JobSubmission> queued =
        Stream.of("a", "b", "c").map(id -> createAppend("shared", id)).toList();
    queued.forEach(this::stageJob);
    // A job is COMMITTING just before it enters the queue.
    assertThat(awaitVersion(createAppend("other", "a"))).isEqualTo(1);

    pointerUpdate.opened.complete(null);

    assertThat(awaitVersion(blocked)).isEqualTo(2);
    assertThat(queued.stream().map(this::awaitVersion)).containsExactlyInAnyOrder(3L, 4L, 5L);
    assertThat(pointerUpdateCount).hasValue(5);
  }

  @Test
  void stalledCommitIsOvertakenAfterItsTimeout() {
    JobSubmission queued = createAppend("shared", "queued");
    stageJob(queued);

    timeouts.forEach(Runnable::run);

    assertThat(awaitVersion(queued)).isEqualTo(2);
    pointerUpdate.opened.complete(null);
    assertThat(awaitVersion(blocked)).isEqualTo(3);
  }

  @Test
  void commitWaitsForAtMostTwoTimeouts() {
    List<RequestGate> listWrites = new ArrayList<>();
    for (String jobId : List.of("a", "b", "c")) {
      // Only a commit writes a manifest list.
      listWrites.add(new RequestGate(Operation.PUT, "/shared/metadata/" + jobId + "/snap-"));
      stageJob(createAppend("shared", jobId));
    }
    JobSubmission last = createAppend("shared", "last");
    stageJob(last);
    // A job is COMMITTING just before it enters the queue.
    awaitVersion(createAppend("other", "a"));

    List.copyOf(timeouts).forEach(Runnable::run);
    waitUntil(() -> listWrites.stream().anyMatch(gate -> gate.reached.isDone()));
    List.copyOf(timeouts).forEach(Runnable::run);

    waitUntil(() -> jobs.awaitProgress(last.toKey()).hasEnded());
    assertThat(awaitVersion(last)).isEqualTo(2);
  }

  @Test
  void jobThatIsAbortedInTheQueueIsSkipped() {
    JobSubmission aborted = createAppend("shared", "aborted");
    JobSubmission last = createAppend("shared", "last");
    stageJob(aborted);
    stageJob(last);

    assertThat(jobs.abortJob(aborted.toKey()).phase()).isEqualTo(JobProgress.Phase.FAILED);
    pointerUpdate.opened.complete(null);

    assertThat(awaitVersion(last)).isEqualTo(3);
  }

  private JobSubmission createAppend(String tableName, String jobId) {
    return JobSubmission.of(
        QueryRequest.of(jobId, cluster.getTable(tableName).getLocation(), "SELECT 1 AS n", Map.of())
            .withMode(WriteMode.APPEND));
  }

  private void stageJob(JobSubmission submission) {
    submissions.add(submission);
    jobs.submitJob(submission);
    waitUntil(
        () -> {
          JobProgress progress = jobs.awaitProgress(submission.toKey());
          return progress.hasEnded() || progress.phase() == JobProgress.Phase.COMMITTING;
        });
  }

  private long awaitVersion(JobSubmission submission) {
    return jobs.runJob(submission, progress -> {}).result().version();
  }
}
