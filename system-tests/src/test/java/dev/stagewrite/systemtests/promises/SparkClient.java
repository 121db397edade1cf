package dev.stagewrite.systemtests.promises;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.systemtests.promises.JobSpecification.Query;
import dev.stagewrite.systemtests.promises.RecordingReader.Versions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The Spark writer of one table, whose calls are recorded in the history. Not thread-safe. */
final class SparkClient {
  static final String JOB_ID_PREFIX = "spark-";

  /** The queries that are also valid Spark SQL. */
  static final List<Query> QUERIES = List.of(Query.PROJECTION, Query.SHIPMENT_TOTALS);

  private static final int MAXIMUM_CONFLICT_COUNT = 3;
  private final SparkProcess process;
  private final TableClients clients;
  private final Table table;
  private final History history;
  private final List<JobSpecification> submittedJobs = new ArrayList<>();

  SparkClient(SparkProcess process, TableClients clients, History history) {
    this.process = process;
    this.clients = clients;
    this.table = clients.getTable();
    this.history = history;
  }

  /** Repeats a job until it is committed, and aborts it after several conflicts. */
  void completeJob(JobSpecification job) {
    history.addEvent(new Event.Submission(table.getLocation().getName(), job));
    submittedJobs.add(job);
    int conflictCount = 0;
    Event.Call call = runJob(job);
    while (call.failure() != null && call.failure().code() != ErrorCode.JOB_ABORTED) {
      if (call.failure().code() == ErrorCode.CONFLICT) {
        conflictCount++;
      }
      Sleeper.SYSTEM.sleep(TableClients.RETRY_DELAY);
      call = conflictCount < MAXIMUM_CONFLICT_COUNT ? runJob(job) : clients.abortJob(job.jobId());
    }
  }

  /** Repeats every job id, which must report its outcome and write nothing. */
  void repeatJobs() {
    submittedJobs.forEach(job -> sendJob(job, 0));
  }

  private Event.Call runJob(JobSpecification job) {
    long baseVersion =
        Stream.generate(clients.getReader()::findVersions)
            .flatMap(Optional::stream)
            .map(Versions::currentVersion)
            .findFirst()
            .orElseThrow();
    if (job.mode() != WriteMode.APPEND) {
      history.addEvent(
          new Event.Planning(
              table.getLocation().getName(), job.jobId(), baseVersion, history.getNanos()));
    }
    return sendJob(job, baseVersion);
  }

  /** {@code save} returns no version, so it is read from the job's state. */
  private Event.Call sendJob(JobSpecification job, long baseVersion) {
    return history.recordCall(
        table,
        Event.Operation.RUN,
        job.jobId(),
        baseVersion,
        () -> {
          process.writeJob(table.getLocation(), job, baseVersion);
          return Committer.getOutcome(
              job.jobId(), new JobInspector(table).findOutcome(job.jobId()).orElseThrow());
        });
  }
}
