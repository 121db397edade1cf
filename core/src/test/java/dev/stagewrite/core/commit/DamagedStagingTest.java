package dev.stagewrite.core.commit;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.testing.TestTable.stageBatch;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestTable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages each kind of file of a staged job whose first range has a record. */
class DamagedStagingTest {
  private enum Damage {
    TRUNCATION,
    BIT_FLIP,
    DELETION
  }

  @ParameterizedTest
  @ValueSource(strings = {"_jobs/job/ranges/.*", "metadata/job/.*\\.avro"})
  void rebuildsRangeFromFragments(String pathPattern) {
    for (Damage damage : Damage.values()) {
      TestTable fixture = new TestTable();
      stageJob(fixture);
      damageFile(fixture, pathPattern, damage);
      commitJob(fixture);
      assertThat(fixture.readRows()).as("%s", damage).containsExactly("eu:0", "eu:2", "us:1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_jobs/job/fragments/.*/2",
        "_jobs/job/plans/.*/plan",
        "data/job/../0-.*",
        "data/job/../2-.*"
      })
  void refusesCommitUntilJobIsRestarted(String pathPattern) {
    for (Damage damage :
        List.of(
            Damage.TRUNCATION,
            pathPattern.startsWith("data") ? Damage.DELETION : Damage.BIT_FLIP)) {
      TestTable fixture = new TestTable();
      Job job = stageJob(fixture);
      damageFile(fixture, pathPattern, damage);
      assertThatThrownBy(() -> commitJob(fixture))
          .hasMessageContaining("--restart")
          .extracting(failure -> StagewriteException.getCodeOf(failure).getExitCode())
          .isEqualTo(7);
      assertThat(fixture.readRows()).isEmpty();

      Job restarted =
          requireNonNull(
              new JobOpener(fixture.table)
                  .restartJob(
                      "job",
                      Map.of(),
                      head -> JobDefinition.of(APPEND, job.getPlan().definition(), 1))
                  .job());
      stageBatch(restarted, 0, "eu:3");
      commitJob(fixture);
      assertThat(fixture.readRows()).containsExactly("eu:3");
    }
  }

  @Test
  void findsMissingFileOfLargeAdoptedRangeWithFewRequests() {
    TestTable fixture = new TestTable();
    Job job = fixture.openJob("job", APPEND, 3);
    stageBatch(job, 0, IntStream.range(0, 1000).mapToObj(String::valueOf).toArray(String[]::new));
    stageBatch(job, 1);
    new Committer(job).recoverProgress();
    stageBatch(job, 2);
    damageFile(fixture, "data/.*-999.parquet", Damage.DELETION);
    AtomicInteger requestCount = new AtomicInteger();
    fixture.fault =
        (operation, location, request) -> {
          requestCount.incrementAndGet();
          return request.get();
        };
    assertThatThrownBy(() -> commitJob(fixture)).hasMessageContaining("-999.parquet is missing");
    assertThat(requestCount).hasValueLessThan(100);
  }

  private static Job stageJob(TestTable fixture) {
    Job job = fixture.openJob("job", APPEND, 3, "region");
    stageBatch(job, 0, "eu:0");
    stageBatch(job, 1, "us:1");
    new Committer(job).recoverProgress();
    stageBatch(job, 2, "eu:2");
    return job;
  }

  private static void commitJob(TestTable fixture) {
    new Committer(Job.load(fixture.table, "job")).commitJob();
  }

  private static void damageFile(TestTable fixture, String pathPattern, Damage damage) {
    Location location =
        TestTable.LOCATION.resolve(
            fixture.listPaths("").stream()
                .filter(path -> path.matches(pathPattern))
                .findFirst()
                .orElseThrow());
    byte[] content = fixture.store.readObject(location).clone();
    switch (damage) {
      case TRUNCATION ->
          fixture.table.writeFile(location, Arrays.copyOf(content, content.length / 2));
      case BIT_FLIP -> {
        content[content.length - 30] ^= 1;
        fixture.table.writeFile(location, content);
      }
      case DELETION -> fixture.store.deleteObjects(List.of(location));
    }
  }
}
