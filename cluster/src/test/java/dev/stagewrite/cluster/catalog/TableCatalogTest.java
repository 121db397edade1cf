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
            throw StagewriteException.of(ErrorCode.FAILURE, "HTTP 403");
          }
          return request.get();
        };

    assertThat(new TableCatalog(fixture.table.getEnvironment(), warehouse).listTableLocations())
        .containsExactly(TestTable.LOCATION);
  }
}
