package dev.stagewrite.cluster.coordinator;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.InspectionJobs;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.cluster.worker.Worker;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.Inspection;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.InspectionCluster;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.query.inspect.TableVerifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An inspection gives the same result as a job as it does on one machine. */
class InspectionJobsTest {
  @Test
  void queriesAndVerifiesOnTheWorkersAndLeavesNoFile(@TempDir Path directory) throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory)) {
      cluster.startCoordinator();
      Worker worker = cluster.startWorker(2);
      cluster
          .createClient()
          .runJob(JobSubmission.of(cluster.createRequest("result", 4)), progress -> {});
      Table table = cluster.getTable("result");
      InspectionJobs jobs = new InspectionJobs(cluster.createClient(), 0, progress -> {});
      InspectionCluster everySize =
          new InspectionCluster() {
            @Override
            public void stageJob(QueryRequest request) {
              jobs.stageJob(request);
              assertThatThrownBy(new Committer(Job.load(table, request.jobId()))::commitJob)
                  .hasMessageContaining("cannot be committed");
            }

            @Override
            public void discardJob(QueryRequest request) {
              jobs.discardJob(request);
            }

            @Override
            public long getMinimumSizeBytes() {
              return 0;
            }
          };
      TableQuery query = new TableQuery(cluster.getEnvironment());
      for (String sql :
          List.of(
              "SELECT id % 7 AS k, sum(id), to_days(max(id)::INTEGER) AS k FROM result GROUP BY 1 ORDER BY 2 DESC;",
              "SELECT id FROM t GROUP BY id HAVING count(*) > 1",
              "SELECT id, NULL AS nothing FROM t WHERE id > 7")) {
        long attemptCount = worker.getStatus().stagedAttemptCount();
        assertThat(query.runQuery(Inspection.ofVersion(1, 5).toRequest(table, sql), everySize))
            .isEqualTo(query.runQuery(table.getLocation(), null, sql, 5));
        assertThat(worker.getStatus().stagedAttemptCount()).isGreaterThan(attemptCount);
      }
      TableVerifier local = new TableVerifier(cluster.getEnvironment());
      TableVerifier distributed = new TableVerifier(cluster.getEnvironment(), everySize);
      long attemptCount = worker.getStatus().stagedAttemptCount();
      assertThat(distributed.verifyTable(table.getLocation(), null, true).requireValid())
          .isEqualTo(local.verifyTable(table.getLocation(), null, true));
      assertThat(worker.getStatus().stagedAttemptCount()).isGreaterThan(attemptCount);
      waitUntil(
          () ->
              cluster.countObjects("result", "data") == 4
                  && cluster.countObjects("result", "_exchange") == 0);
      assertThat(new JobInspector(table).listJobs()).hasSize(1);

      try (Stream<Path> files = Files.walk(table.getLayout().getDataPrefix().toPath())) {
        Files.delete(files.filter(Files::isRegularFile).findFirst().orElseThrow());
      }
      assertThat(distributed.verifyTable(table.getLocation(), null, false).problems())
          .singleElement()
          .asString()
          .contains("does not exist");
    }
  }
}
