package dev.stagewrite.core.table;

import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.core.testing.TestTable;
import java.util.function.Consumer;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;

/** A catalog, the name of one table that it does not have yet, and another engine. */
abstract class CatalogTestBase {
  static final TableIdentifier INVOICES = TableIdentifier.of("billing", "invoices");

  @AutoClose TestCatalog catalog;
  TestTable fixture;
  OtherEngine engine;

  @BeforeEach
  final void startCatalog() throws Exception {
    catalog = new TestCatalog(TestTable.LOCATION);
    fixture =
        new TestTable(
            Location.parse("iceberg://lake/billing/invoices"),
            Catalogs.of(catalog.getProperties()));
    engine = new OtherEngine(catalog, fixture, INVOICES);
  }

  /** Lets the other engine apply {@code change} just before the next request with a body. */
  void changeDuringCommit(Consumer<org.apache.iceberg.Table> change) {
    catalog.fault =
        (request, handler) -> {
          if (request.body() != null) {
            catalog.fault = TestCatalog.NO_FAULT;
            engine.changeTable(change);
          }
          return handler.get();
        };
  }
}
