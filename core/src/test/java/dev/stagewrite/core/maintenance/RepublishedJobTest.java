package dev.stagewrite.core.maintenance;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE_PARTITIONS;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files of a job id that an earlier release published twice, or expired without a copy. */
class RepublishedJobTest {
  private final TestTable fixture = new TestTable();
  private final Table table = fixture.table;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void cleanupOfJobKeepsFilesOfBothCommits(int retainedVersionCount) {
    fixture.commitJob("twice", APPEND, "a");
    fixture.commitJob("between", APPEND, "b");
    replaceInMetadata("\"twice\"", "\"hidden\"");
    fixture.store.deleteObjects(List.of(table.getLayout().getJobState("twice")));
    fixture.commitJob("twice", APPEND, "c");
    fixture.commitJob("last", APPEND, "d");
    replaceInMetadata("\"hidden\"", "\"twice\"");
    new VersionManager(table).expireVersions(Duration.ZERO, retainedVersionCount, false);

    new GarbageCollector(table).collectJob("twice", false);

    for (int version = 4; version > 4 - retainedVersionCount; version--) {
      assertThat(fixture.readVersion(version))
          .isEqualTo(List.of("a", "b", "c", "d").subList(0, version));
    }
  }

  @Test
  void refusesIdOfWhichOnlyManifestIsReferenced() {
    fixture.commitJob("base", APPEND, "eu:1", "us:2");
    fixture.commitJob("lost", OVERWRITE_PARTITIONS, "eu:3");
    fixture.commitJob("last", OVERWRITE_PARTITIONS, "eu:4");
    new VersionManager(table).expireVersions(Duration.ZERO, 1, false);
    new GarbageCollector(table).collectTable(false);
    assertThat(fixture.listPaths("data/lost/")).isEmpty();
    fixture.store.deleteObjects(
        List.of(table.getLayout().getJobState("lost"), table.getLayout().getExpiredState("lost")));

    assertFailure(
        () -> fixture.stageJob("lost", OVERWRITE_PARTITIONS, "eu:3"),
        ErrorCode.CORRUPT_DATA,
        "already published");
  }

  @ParameterizedTest
  @ValueSource(strings = {"abort", "deadline", "lostState"})
  void abortKeepsExpiredJobCommitted(String cause) {
    Location stateFile = table.getLayout().getJobState("first");
    fixture.stageJob("first", APPEND, "a");
    byte[] openState = fixture.store.readObject(stateFile);
    fixture.commitJob("first", APPEND, "a");
    fixture.commitJob("second", APPEND, "b");
    new VersionManager(table).expireVersions(Duration.ZERO, 1, false);
    table.writeFile(stateFile, openState);
    JobStateMachine stateMachine = new JobStateMachine(table, "first");

    if (cause.equals("abort")) {
      stateMachine.abortJob("test");
    } else if (cause.equals("deadline")) {
      fixture.advanceClock(Duration.ofDays(8));
      new GarbageCollector(table).collectTable(false);
    } else {
      fixture.store.deleteObjects(List.of(stateFile));
      new JobOpener(table).abortUnopenedJob("first", "hash", "test");
    }

    assertThat(stateMachine.readState().state().status()).isEqualTo(JobState.Status.COMMITTED);
    assertThat(fixture.readVersion(2)).containsExactly("a", "b");
  }

  private void replaceInMetadata(String text, String replacement) {
    Location file = table.getLayout().getMetadataFile(table.loadHead().pointerValue());
    table.writeFile(
        file,
        new String(fixture.store.readObject(file), UTF_8)
            .replace("stagewrite-crc32c", "stagewrite-unused")
            .replace(text, replacement)
            .getBytes(UTF_8));
  }
}
