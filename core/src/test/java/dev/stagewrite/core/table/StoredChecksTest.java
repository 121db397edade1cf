package dev.stagewrite.core.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.maintenance.TableCopier;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestTable;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoredChecksTest {
  private static final String CHECK = StoredChecks.PROPERTY_PREFIX + "positive";

  private final TestTable fixture = new TestTable();

  @Test
  void checkKeepsItsScopeInCopies() {
    commitProperties("first", Map.of(CHECK, "FROM Invoices WHERE amount < 0"));
    Table backup = Table.at(fixture.table.getEnvironment(), Location.parse("s3://backup/monday"));
    Table restored =
        Table.at(fixture.table.getEnvironment(), Location.parse("s3://warehouse/restored"));

    TableCopier.copyTable(fixture.table, backup);
    TableCopier.copyTable(backup, restored);

    assertThat(
            StoredChecks.findScope(
                restored.loadHead().metadata(),
                "FROM Invoices WHERE amount < 0",
                CheckScope.of("restored", List.of("invoices"))))
        .isEqualTo(CheckScope.of("invoices", List.of()));
  }

  @Test
  void scopeIsRemovedWithItsCheck() {
    commitProperties("first", Map.of(CHECK, "FROM t"));
    commitProperties("second", Map.of(CHECK, "FROM base"));
    assertThat(fixture.table.loadHead().metadata().properties().keySet())
        .filteredOn(key -> key.startsWith(StoredChecks.SCOPE_PROPERTY_PREFIX))
        .hasSize(1);

    commitProperties("third", Map.of(CHECK, ""));

    assertThat(fixture.table.loadHead().metadata().properties().keySet())
        .noneMatch(key -> key.startsWith("stagewrite.check"));
  }

  private void commitProperties(String jobId, Map<String, String> properties) {
    new JobOpener(fixture.table)
        .openJob(
            jobId, Map.of(), head -> TestTable.defineAppend(head, 0).withProperties(properties));
    Committer committer = new Committer(Job.load(fixture.table, jobId));
    committer.setChecker((proposal, checks) -> {}, List.of());
    committer.commitJob();
  }
}
