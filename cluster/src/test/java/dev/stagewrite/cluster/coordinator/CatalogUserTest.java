package dev.stagewrite.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Users whose rights name only catalog tables. Each process of a job reaches their files only after
 * it has loaded the table in that job's scope, as it does with vended credentials.
 */
class CatalogUserTest {
  private static final Location NAMESPACE = new Location("iceberg://lake/billing");
  private static final Location INVOICES = NAMESPACE.resolve("invoices");

  @Test
  void rightToNamespaceCoversFilesAndJobStates(@TempDir Path directory) throws Exception {
    try (TestCatalog catalog = new TestCatalog(Location.of(directory.resolve("lake")));
        ClusterFixture cluster = new ClusterFixture(directory)) {
      cluster.useCatalogs(Catalogs.of(catalog.getProperties()));
      Coordinator coordinator = cluster.startCoordinator();
      coordinator.setRightsCheck(rights -> true);
      cluster.startWorker(2);
      Location copy = cluster.getWarehouse().resolve("copy");
      Location home = cluster.getWarehouse().resolve("_users");
      UserSession writer =
          coordinator.openSession(
              new UserRights("ann", List.of(), List.of(NAMESPACE), home, List.of()));
      UserSession reader =
          coordinator.openSession(
              new UserRights("bob", List.of(NAMESPACE), List.of(copy), home, List.of()));
      UserSession stranger =
          coordinator.openSession(new UserRights("eve", List.of(), List.of(copy), home, List.of()));
      Map<String, List<Location>> inputs = Map.of("invoices", List.of(INVOICES));

      runJob(
          writer, QueryRequest.of("load", INVOICES, "SELECT range AS id FROM range(15)", Map.of()));
      runJob(
          writer,
          QueryRequest.ofDelete("delete", INVOICES, "id >= 10")
              .withChecks(List.of("FROM t WHERE id >= 10")));
      runJob(reader, QueryRequest.of("copy", copy, "SELECT DISTINCT id FROM invoices", inputs));

      cluster.assertAllRowsOnce("copy", 1);
      assertThatThrownBy(() -> runJob(reader, QueryRequest.ofDelete("other", INVOICES, "id = 1")))
          .hasMessage("User 'bob' may not write " + INVOICES);
      assertThatThrownBy(
              () -> runJob(stranger, QueryRequest.of("other", copy, "FROM invoices", inputs)))
          .hasMessage("User 'eve' may not read " + INVOICES);
    }
  }

  /**
   * An expected failure: Ann's jobs should have no access to a file that was there before her
   * table.
   */
  @Test
  void knownIssueNewTableGrantsAccessToEarlierFilesAtItsLocation(@TempDir Path directory)
      throws Exception {
    Path file =
        Files.writeString(
            Files.createDirectories(directory.resolve("lake/billing/invoices/payroll"))
                .resolve("salaries.csv"),
            "amount\n7777\n");
    try (TestCatalog catalog = new TestCatalog(Location.of(directory.resolve("lake")));
        ClusterFixture cluster = new ClusterFixture(directory)) {
      cluster.useCatalogs(Catalogs.of(catalog.getProperties()));
      Coordinator coordinator = cluster.startCoordinator();
      coordinator.setRightsCheck(rights -> true);
      cluster.startWorker(1);
      Location home = cluster.getWarehouse().resolve("_users");
      UserRights rights = new UserRights("ann", List.of(), List.of(NAMESPACE), home, List.of());
      Environment environment = cluster.getTable("unused").getEnvironment().withRights(rights);
      assertThatThrownBy(() -> environment.store().getObject(Location.of(file)))
          .hasMessageContaining("User 'ann' may not read");

      runJob(
          coordinator.openSession(rights),
          QueryRequest.of("create", INVOICES, "SELECT 1 AS id", Map.of()));

      Table table = Table.at(environment, INVOICES);
      table.loadHead();
      assertThat(table.getStore().getObject(Location.of(file))).isPresent();
    }
  }

  private static void runJob(UserSession session, QueryRequest request) {
    session.runJob(JobSubmission.of(request), progress -> {});
  }
}
