package dev.stagewrite.core.table;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.core.testing.TestTable;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables whose current snapshot was written in format version 1. */
class CatalogUpgradeTest {
  private static final TableIdentifier INVOICES = TableIdentifier.of("billing", "invoices");

  @ParameterizedTest
  @ValueSource(strings = {"2", "3"})
  void appendKeepsRowsOfFormatVersion1(String formatVersion) throws Exception {
    try (TestCatalog catalog = new TestCatalog(TestTable.LOCATION)) {
      TestTable fixture =
          new TestTable(
              Location.parse("iceberg://lake/billing/invoices"),
              Catalogs.of(catalog.getProperties()));
      catalog.backend.createTable(
          INVOICES, TestTable.SCHEMA, PartitionSpec.unpartitioned(), Map.of("format-version", "1"));
      OtherEngine engine = new OtherEngine(catalog, fixture, INVOICES);
      engine.appendRow("a");
      engine.appendRow("b");
      engine.changeTable(
          table -> table.updateProperties().set("format-version", formatVersion).commit());

      assertThat(fixture.commitJob("job", APPEND, "c").version()).isEqualTo(2);
      engine.changeTable(
          table -> table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).retainLast(2).commit());

      assertThat(fixture.readRows()).containsExactlyInAnyOrder("a", "b", "c");
      TableHead head = fixture.table.loadHead();
      assertThat(SnapshotFiles.readAllManifests(fixture.store, head.getSnapshot(1L))).hasSize(2);
      assertThat(head.metadata().nextRowId()).isEqualTo(formatVersion.equals("3") ? 3 : 0);
    }
  }
}
