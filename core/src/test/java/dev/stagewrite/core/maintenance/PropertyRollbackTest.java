package dev.stagewrite.core.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.testing.TestTable;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PropertyRollbackTest {
  private static final String CHECK = "stagewrite.check.positive";
  private final TestTable fixture = new TestTable();
  private final VersionManager manager = new VersionManager(fixture.table);

  @Test
  void restoresPropertiesInBothDirections() {
    Map<String, String> first = commitProperties("first", Map.of(CHECK, "FROM t", "comment", "a"));
    Map<String, String> second = commitProperties("second", Map.of(CHECK, "", "owner", "b"));

    manager.rollBack(1, false);
    assertThat(getProperties()).isEqualTo(first);
    manager.rollBack(2, false);
    assertThat(getProperties()).isEqualTo(second);
  }

  @ParameterizedTest
  @CsvSource({
    "stagewrite.maintenance,true,'',",
    "stagewrite.maintenance,'',true,",
    "gc.enabled,true,false,false",
    "history.expire.max-snapshot-age-ms,1,'',",
    "history.expire.max-snapshot-age-ms,'',1,",
    "history.expire.max-snapshot-age-ms,'',9000000000,9000000000",
    "history.expire.min-snapshots-to-keep,5,9,9",
    "history.expire.min-snapshots-to-keep,9,5,9"
  })
  void neverShortensRetentionOrEnablesCleanup(
      String key, String first, String second, String expected) {
    commitProperties("first", Map.of(key, first));
    commitProperties("second", Map.of(key, second));
    manager.rollBack(1, false);
    assertThat(getProperties().get(key)).isEqualTo(expected);
  }

  private Map<String, String> getProperties() {
    return fixture.table.loadHead().metadata().properties();
  }

  private Map<String, String> commitProperties(String jobId, Map<String, String> changes) {
    Committer committer =
        new Committer(
            new JobOpener(fixture.table)
                .openJob(
                    jobId,
                    Map.of(),
                    head -> TestTable.defineAppend(head, 0).withProperties(changes))
                .job());
    committer.setChecker((proposal, checks) -> {}, List.of());
    committer.commitJob();
    return getProperties();
  }
}
