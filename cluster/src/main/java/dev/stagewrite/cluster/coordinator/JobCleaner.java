package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.concurrent.TaskRunner;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableLayout;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reclaims the losing attempts and the records of ended jobs. What it fails to delete is left to
 * {@code gc}. Thread-safe.
 */
final class JobCleaner {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobCleaner.class);
  private static final int THREAD_COUNT = 16;

  /** Lets the losing attempts of an ended job finish, so that one cleanup finds their files. */
  private static final Duration CLEANUP_DELAY = Duration.ofSeconds(2);

  private final Environment environment;
  private final TaskRunner tasks;
  private final EventCounters counters;
  private final BooleanSupplier isStopped;
  private final Executor threads;

  /** The jobs whose cleanup is due, oldest first. */
  private final Set<JobKey> backlog = new LinkedHashSet<>();

  /** The running inspection jobs that this term started for checks. */
  private final Set<JobKey> checkJobs = new LinkedHashSet<>();

  JobCleaner(
      Environment environment,
      TaskRunner tasks,
      EventCounters counters,
      BooleanSupplier isStopped) {
    this.environment = environment;
    this.tasks = tasks;
    this.counters = counters;
    this.isStopped = isStopped;
    this.threads = tasks.createExecutor("stagewrite-cleaner", THREAD_COUNT);
  }

  /**
   * Cleans a job in the background. The listings' staleness passes on a timer and not in a thread,
   * so that it does not limit the rate of cleanups.
   */
  synchronized void scheduleCleanup(JobKey key) {
    checkJobs.remove(key);
    if (!backlog.add(key)) {
      return;
    }
    OutageRetries retries =
        new OutageRetries(
            tasks,
            key,
            isStopped,
            failure -> {
              logFailure(key, failure);
              removeFromBacklog(key);
            });
    Environment withoutSleep = environment.withSleeper(duration -> {});
    Runnable cleanup =
        () -> {
          collectGarbage(withoutSleep, key);
          removeFromBacklog(key);
        };
    Runnable stalenessWait =
        () ->
            tasks.scheduleOnce(
                environment
                    .store()
                    .getListingStaleness(Table.at(environment, key.table()).getLayout().root()),
                () -> threads.execute(() -> retries.runStep(cleanup)));
    tasks.scheduleOnce(CLEANUP_DELAY, () -> retries.runStep(stalenessWait));
  }

  /** Lists {@code key} in {@link #listCheckJobs} until its cleanup is scheduled. */
  synchronized void addCheckJob(JobKey key) {
    checkJobs.add(key);
  }

  synchronized List<JobKey> listCheckJobs() {
    return List.copyOf(checkJobs);
  }

  /** Cleans the whole backlog in the calling thread. */
  void cleanBacklog() {
    for (JobKey key : listBacklog(Integer.MAX_VALUE)) {
      try {
        collectGarbage(environment, key);
      } catch (RuntimeException e) {
        logFailure(key, Failure.of(e));
      }
    }
  }

  /** Returns the latest {@code limit} jobs whose cleanup is due. */
  synchronized List<JobKey> listBacklog(int limit) {
    return backlog.stream().skip(Math.max(0, backlog.size() - limit)).toList();
  }

  private synchronized void removeFromBacklog(JobKey key) {
    backlog.remove(key);
  }

  private void collectGarbage(Environment collectorEnvironment, JobKey key) {
    Table table = Table.at(collectorEnvironment, key.table());
    JobStateMachine stateMachine = new JobStateMachine(table, key.jobId());
    if (key.jobId().startsWith(TableLayout.INSPECTION_JOB_PREFIX)
        && stateMachine.findState().filter(found -> !found.state().hasEnded()).isPresent()) {
      stateMachine.abortJob("the check that started it has stopped");
    }
    new GarbageCollector(table).collectJob(key.jobId(), false);
    counters.incrementCount(EventCounters.Event.CLEANED_JOBS);
  }

  private static void logFailure(JobKey key, Failure failure) {
    LOGGER.warn(
        "{} was not cleaned up; run 'stagewrite gc': {}",
        key.formatLogFields(),
        failure.toSingleLine());
  }
}
