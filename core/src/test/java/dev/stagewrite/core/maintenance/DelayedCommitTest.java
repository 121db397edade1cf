package dev.stagewrite.core.maintenance;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestTable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DelayedCommitTest {
  private static final Duration DELAY = Duration.ofHours(1);

  private final TestTable fixture = new TestTable();
  private final VersionManager manager = new VersionManager(fixture.table);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiryCountsFromPublication(boolean hasLaterUpdate) {
    fixture.commitJob("first", OVERWRITE, "a");
    Committer committer = new Committer(fixture.stageJob("second", OVERWRITE, "b"));
    committer.setChecker((proposal, checks) -> fixture.advanceClock(DELAY), List.of("slow"));
    committer.commitJob();
    fixture.advanceClock(DELAY.minusMillis(1));
    if (hasLaterUpdate) {
      manager.createTag("audit", null, false);
    }

    assertThat(manager.expireVersions(DELAY, 1, false).expiredVersions()).isEmpty();
    fixture.advanceClock(Duration.ofMillis(1));
    assertThat(manager.expireVersions(DELAY, 1, false).expiredVersions()).containsExactly(1L);
  }

  @Test
  void timeBeforeTheFirstFileRepeatsNoCheck() {
    Job job = fixture.openJob("job", APPEND, 2);
    Committer committer = new Committer(job);
    fixture.advanceClock(DELAY);
    List<Fragment> fragments =
        List.of(TestTable.stageBatch(job, 0, "a"), TestTable.stageBatch(job, 1, "b"));
    List<Location> requestedFiles = new CopyOnWriteArrayList<>();
    fixture.fault =
        (operation, location, request) -> {
          if (location.uri().endsWith(".parquet")) {
            requestedFiles.add(location);
          }
          return request.get();
        };

    fragments.forEach(committer::addFragment);
    committer.commitJob();

    assertThat(requestedFiles).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void commitRepeatsOldCheckOfFile() {
    Job job = fixture.openJob("job", APPEND, 2);
    Committer committer = new Committer(job);
    committer.addFragment(TestTable.stageBatch(job, 0, "a"));
    fixture
        .store
        .getObjects()
        .remove(TestTable.LOCATION.resolve(fixture.listPaths("data/").get(0)));
    fixture.advanceClock(DELAY);
    committer.addFragment(TestTable.stageBatch(job, 1, "b"));

    assertFailure(committer::commitJob, ErrorCode.OBJECT_CHANGED, "is missing");
    assertThat(fixture.readRows()).isEmpty();
  }

  @Test
  void versionHasTimeAfterItsChecks() {
    Committer committer = new Committer(fixture.stageJob("job", APPEND, "a"));
    committer.setChecker((proposal, checks) -> fixture.advanceClock(DELAY), List.of("slow"));
    committer.commitJob();

    long nowMillis = fixture.table.getEnvironment().clock().millis();
    TableMetadata metadata = fixture.table.loadHead().metadata();
    assertThat(metadata.snapshotLog().get(0).timestampMillis()).isEqualTo(nowMillis);
    assertThat(metadata.currentSnapshot().timestampMillis()).isEqualTo(nowMillis);
    assertThat(fixture.listPaths("metadata/0")).hasSize(1);
  }
}
