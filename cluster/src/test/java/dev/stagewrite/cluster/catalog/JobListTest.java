package dev.stagewrite.cluster.catalog;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.ListPage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.core.testing.TestTable;
import java.util.List;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;

class JobListTest {
  @Test
  void listsJobsWhoseRewrittenStatesAreHiddenFromListings() {
    TestTable fixture = new TestTable();
    TableLayout layout = fixture.table.getLayout();
    fixture.commitJob("committed", APPEND, "a");
    fixture.commitJob("restored", APPEND, "b");
    fixture.stageJob("open", APPEND, "c");
    fixture
        .store
        .getObjects()
        .keySet()
        .removeIf(location -> layout.getJobPrefix("restored").relativize(location).isPresent());
    fixture.table.writeFile(layout.getJobPrefix("unopened").resolve("plans/1"), new byte[1]);
    fixture.fault =
        (operation, location, request) ->
            operation == Operation.LIST && location.equals(layout.getStatesPrefix())
                ? new ListPage(List.of(), List.of(), null)
                : request.get();

    assertThat(
            new TableCatalog(fixture.table.getEnvironment(), TestTable.LOCATION)
                .listJobIds(TestTable.LOCATION, ""))
        .containsExactly("committed", "open", "restored");
  }

  @Test
  void listsJobsCommittedBeforeRename() throws Exception {
    try (TestCatalog catalog = new TestCatalog(TestTable.LOCATION)) {
      TestTable fixture =
          new TestTable(
              Location.parse("iceberg://lake/billing/invoices"),
              Catalogs.of(catalog.getProperties()));
      TableIdentifier invoices = TableIdentifier.of("billing", "invoices");
      fixture.commitJob("committed", APPEND, "b");
      fixture.stageJob("open", APPEND, "c");
      catalog.backend.renameTable(invoices, TableIdentifier.of("billing", "charges"));

      assertThat(
              new TableCatalog(fixture.table.getEnvironment(), TestTable.LOCATION)
                  .listJobIds(Location.parse("iceberg://lake/billing/charges"), ""))
          .containsExactly("committed");
    }
  }
}
