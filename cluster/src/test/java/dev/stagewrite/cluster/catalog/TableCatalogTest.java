package dev.stagewrite.cluster.catalog;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestTable;
import org.junit.jupiter.api.Test;

class TableCatalogTest {
  @Test
  void listsTablesBesidePrefixThatStoreRefuses() {
    TestTable fixture = new TestTable();
    fixture.commitJob("job", APPEND, "a");
    Location warehouse = TestTable.LOCATION.listAncestors().get(0);
    Location refused = warehouse.resolve("refused");
    fixture.table.writeFile(refused.resolve("data/0.parquet"), new byte[1]);
    fixture.fault =
        (operation, location, request) -> {
          if (refused.contains(location)) {
            throw StagewriteException.of(ErrorCode.ACCESS_DENIED, "HTTP 403");
          }
          return request.get();
        };

    assertThat(new TableCatalog(fixture.table.getEnvironment(), warehouse).listTableLocations())
        .containsExactly(TestTable.LOCATION);
  }

  @Test
  void omitsNoTableAfterError() {
    TestTable fixture = new TestTable();
    fixture.commitJob("job", APPEND, "a");
    fixture.fault =
        (operation, location, request) -> {
          if (location.equals(fixture.table.getLayout().getPointer())) {
            throw StagewriteException.of(ErrorCode.FAILURE, "Too many open files");
          }
          return request.get();
        };
    TableCatalog catalog =
        new TableCatalog(fixture.table.getEnvironment(), TestTable.LOCATION.listAncestors().get(0));

    TestTable.assertFailure(catalog::listTableLocations, ErrorCode.FAILURE, "Too many open files");
  }
}
