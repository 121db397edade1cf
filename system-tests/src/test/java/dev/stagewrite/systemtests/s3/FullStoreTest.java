package dev.stagewrite.systemtests.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestTable;
import dev.stagewrite.store.disk.StorageSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that free space, against a store that is below its reserve. */
class FullStoreTest {
  @Test
  void refusesNewJobsButAbortsExpiresAndCleans(@TempDir Path directory) throws Exception {
    try (InProcessStore store = new InProcessStore(directory)) {
      Table table = openTable(store);
      new Committer(stageJob(table, "first")).commitJob();
      new Committer(stageJob(table, "second")).commitJob();
      stageJob(table, "open");
    }
    StorageSettings base = StorageSettings.DEFAULT;
    StorageSettings full =
        new StorageSettings(
            base.snapshotIntervalBytes(),
            base.retainedEntryCount(),
            base.deletionDelay(),
            base.scanInterval(),
            base.scrubInterval(),
            Long.MAX_VALUE);
    try (InProcessStore store = new InProcessStore(directory, full)) {
      Table table = openTable(store);
      assertThatThrownBy(() -> stageJob(table, "refused"))
          .hasMessageContaining("InsufficientStorage");
      assertThat(new JobStateMachine(table, "open").abortJob("the store is full").status())
          .isEqualTo(JobState.Status.ABORTED);
      assertThat(
              new VersionManager(table).expireVersions(Duration.ZERO, 1, false).retainedVersions())
          .containsExactly(2L);
      assertThat(new GarbageCollector(table).collectTable(false).deletedObjectCount()).isPositive();
    }
  }

  private static Table openTable(InProcessStore store) {
    Map<String, String> variables =
        InProcessStore.addCredentials(
            Map.of("STAGEWRITE_S3_ENDPOINTS", store.openPort(Map.of()).endpoint().toString()));
    return Table.at(Environment.fromVariables(variables), Location.of("warehouse", "table"));
  }

  private static Job stageJob(Table table, String jobId) {
    Job job =
        new JobOpener(table, TestTable.RANGE_SIZE, Duration.ofDays(1))
            .openJob(
                jobId,
                Map.of(),
                head ->
                    JobDefinition.of(
                        WriteMode.OVERWRITE,
                        SchemaAssigner.assignDefinition(
                            TestTable.SCHEMA, List.of(), WriteMode.OVERWRITE, head),
                        1))
            .job();
    TestTable.stageBatch(job, 0, "row");
    return job;
  }
}
