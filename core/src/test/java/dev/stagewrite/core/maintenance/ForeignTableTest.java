package dev.stagewrite.core.maintenance;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.ListPage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.ReleasedFormat;
import dev.stagewrite.core.testing.TestTable;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job in the location of another engine's table does not lead to the loss of that table. */
class ForeignTableTest {
  private static final Location FOREIGN_FILE =
      TestTable.LOCATION.resolve(
          "metadata/00001-3f2504e0-4f89-41d3-9a0c-0305e82c3301.metadata.json");

  private final TestTable fixture = new TestTable();

  @BeforeEach
  void createForeignTable() {
    TableMetadata metadata =
        TableMetadata.newTableMetadata(
            TestTable.SCHEMA, PartitionSpec.unpartitioned(), TestTable.LOCATION.uri(), Map.of());
    fixture.table.writeFile(FOREIGN_FILE, TableMetadataParser.toJson(metadata).getBytes(UTF_8));
  }

  @Test
  void refusesMetadataFileOnLaterPage() {
    for (int index = 0; index < 1000; index++) {
      fixture.table.writeFile(
          TestTable.LOCATION.resolve("metadata/00000" + index + "-m0.avro"), new byte[1]);
    }

    assertFailure(
        () -> fixture.commitJob("job", APPEND, "a"), ErrorCode.INVALID_INPUT, "another engine");
  }

  @Test
  void failsIfListedMetadataFileIsUnreadable() {
    failRequests((operation, location) -> location.equals(FOREIGN_FILE));

    assertFailure(
        () -> new JobOpener(fixture.table).abortUnopenedJob("job", "hash", "test"),
        ErrorCode.STORE_UNAVAILABLE);
    assertThat(fixture.store.getObjects()).containsOnlyKeys(FOREIGN_FILE);
  }

  @Test
  void failsIfStatesBesideMetadataFileCannotBeListed() {
    failRequests((operation, location) -> location.getName().equals("_states"));

    assertFailure(() -> fixture.commitJob("job", APPEND, "a"), ErrorCode.STORE_UNAVAILABLE);
    assertThat(fixture.store.getObjects()).containsOnlyKeys(FOREIGN_FILE);
  }

  @Test
  void createsNoTableWhileListingsFail() {
    failRequests((operation, location) -> operation == Operation.LIST);

    assertFailure(() -> fixture.commitJob("job", APPEND, "a"), ErrorCode.STORE_UNAVAILABLE);
    assertThat(fixture.store.getObjects()).containsOnlyKeys(FOREIGN_FILE);
  }

  @Test
  void cleanupKeepsMetadataFileThatNoListingShowed() {
    commitWithoutListings();

    GarbageReport report = new GarbageCollector(fixture.table).collectTable(false);

    assertThat(fixture.store.getObjects()).containsKey(FOREIGN_FILE);
    assertThat(report.unknownLocations()).containsExactly(FOREIGN_FILE);
  }

  @Test
  void dropKeepsMetadataFileThatNoListingShowedAndDeletesThoseOfFirstRelease() {
    commitWithoutListings();
    byte[] content = fixture.store.readObject(FOREIGN_FILE);
    fixture.store.deleteObjects(List.of(FOREIGN_FILE));
    ReleasedFormat.downgradeTable(fixture);
    fixture.table.writeFile(FOREIGN_FILE, content);

    TableDropper.DropReport report = new TableDropper(fixture.table).dropTable(false);

    assertThat(fixture.store.getObjects())
        .containsOnlyKeys(FOREIGN_FILE, fixture.table.getLayout().getTombstone());
    assertThat(report.unknownLocations()).containsExactly(FOREIGN_FILE);
  }

  private void commitWithoutListings() {
    fixture.fault =
        (operation, location, request) ->
            operation == Operation.LIST ? new ListPage(List.of(), List.of(), null) : request.get();
    fixture.commitJob("job", APPEND, "a");
    fixture.fault = TestTable.NO_FAULT;
  }

  private void failRequests(BiPredicate<Operation, Location> isFailing) {
    fixture.fault =
        (operation, location, request) -> {
          if (isFailing.test(operation, location)) {
            throw TestTable.createOutage();
          }
          return request.get();
        };
  }
}
