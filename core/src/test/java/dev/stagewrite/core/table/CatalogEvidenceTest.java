package dev.stagewrite.core.table;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.core.testing.TestTable;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.rest.CatalogHandlers;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What one load of a catalog table proves, while other engines change it. */
class CatalogEvidenceTest extends CatalogTestBase {

  @BeforeEach
  void createTable() {
    fixture.commitJob("base", APPEND, "a");
  }

  @Test
  void onlyRecordedAncestorsAreKnownAfterExpiry() {
    rollBackSecondJob();
    engine.expireVersion(1);
    engine.expireVersion(2);
    fixture.commitJob("last", APPEND, "d");
    engine.expireVersion(3);

    assertThat(List.of(1, 2, 3))
        .map(fixture.table.loadHead()::isAncestryKnown)
        .containsExactly(true, false, true);
  }

  @Test
  void cherryPickRestoresJob() {
    rollBackSecondJob();
    long snapshotId = fixture.table.loadHead().getSnapshot(2L).snapshotId();
    engine.changeTable(table -> table.manageSnapshots().cherrypick(snapshotId).commit());
    assertThat(fixture.table.loadHead().isRolledBack(2)).isFalse();
    engine.expireVersion(2);
    assertThat(fixture.table.loadHead().isRolledBack(2)).isFalse();
  }

  @Test
  void storedCheckThatIsSetDuringOtherChecksIsRun() {
    Committer committer = new Committer(fixture.stageJob("job", APPEND, "b"));
    committer.setChecker(
        (proposal, checks) -> {
          if (checks.contains("stored")) {
            throw StagewriteException.of(
                ErrorCode.VERIFICATION_MISMATCH, "The stored check failed");
          }
          engine.changeTable(
              table -> table.updateProperties().set("stagewrite.check.late", "stored").commit());
        },
        List.of("own"));

    assertFailure(committer::commitJob, ErrorCode.VERIFICATION_MISMATCH);
  }

  @Test
  void cleanupKeepsFilesOfHiddenSnapshot() {
    fixture.commitJob("next", OVERWRITE, "b");
    TableMetadata metadata = fixture.table.loadHead().metadata();
    TableMetadata visible =
        TableMetadata.buildFrom(metadata)
            .removeSnapshots(List.of(metadata.currentSnapshot().parentId()))
            .discardChanges()
            .build();
    catalog.fault =
        (request, handler) -> LoadTableResponse.builder().withTableMetadata(visible).build();

    new GarbageCollector(fixture.table).collectTable(false);

    catalog.fault = TestCatalog.NO_FAULT;
    assertThat(fixture.readVersion(1)).containsExactly("a");
  }

  @Test
  void refusalWithAnotherCauseIsNoProofThatSequenceNumbersAreChecked() {
    catalog.fault =
        (request, handler) -> {
          if (request.body() != null) {
            throw new CommitFailedException("The manifest list does not exist");
          }
          return handler.get();
        };

    assertFailure(
        () -> fixture.openJob("job", APPEND, 1),
        ErrorCode.INVALID_INPUT,
        "could not be cancelled",
        "The manifest list does not exist");
  }

  @Test
  void catalogThatChecksParentsAndNamesNoCauseIsProvedByValidFence() {
    long parentId = fixture.table.loadHead().getSnapshot(null).snapshotId();
    catalog.fault =
        (request, handler) -> {
          if (request.body() instanceof UpdateTableRequest commit
              && commit.updates().get(0) instanceof MetadataUpdate.AddSnapshot added
              && added.snapshot().parentId() != parentId) {
            throw new CommitFailedException("Unknown parent");
          }
          return handler.get();
        };
    catalog.hidesErrorMessages = true;

    assertThat(fixture.commitJob("job", APPEND, "b").version()).as("the fence used 2").isEqualTo(3);
    assertThat(fixture.readRows()).containsExactly("a", "b");
  }

  /** Refuses unknown parents as Lakekeeper does, and returns the requests that added an anchor. */
  private List<Supplier<RESTResponse>> requireKnownParents(TableIdentifier identifier) {
    List<Supplier<RESTResponse>> anchorRequests = new CopyOnWriteArrayList<>();
    catalog.fault =
        (request, handler) -> {
          if (request.body() instanceof UpdateTableRequest commit) {
            for (MetadataUpdate update : commit.updates()) {
              if (update instanceof MetadataUpdate.AddSnapshot added) {
                Long parentId = added.snapshot().parentId();
                if (parentId == null) {
                  anchorRequests.add(handler);
                } else if (catalog.backend.loadTable(identifier).snapshot(parentId) == null) {
                  throw new CommitFailedException("Unknown parent");
                }
              }
            }
          }
          return handler.get();
        };
    return anchorRequests;
  }

  @Test
  void firstCommitHasAnAnchorAsParentIfParentsMustExist() {
    List<Supplier<RESTResponse>> anchorRequests =
        requireKnownParents(TableIdentifier.of("billing", "rates"));
    TestTable rates =
        new TestTable(
            Location.parse("iceberg://lake/billing/rates"), Catalogs.of(catalog.getProperties()));

    rates.commitJob("first", APPEND, "a");
    rates.commitJob("second", APPEND, "b");
    new GarbageCollector(rates.table).collectTable(false);

    assertThat(rates.readRows()).containsExactly("a", "b");
    assertThat(rates.readVersion(1)).as("the anchor").isEmpty();
    assertThat(anchorRequests).hasSize(1);
    assertThatThrownBy(anchorRequests.get(0)::get).isInstanceOf(RuntimeException.class);
    assertThat(rates.table.loadHead().metadata().lastSequenceNumber()).isEqualTo(3);
  }

  @Test
  void delayedAnchorDoesNotRevokeFence() {
    TableIdentifier identifier = TableIdentifier.of("billing", "invoices");
    TableMetadata first = fixture.table.loadHead().metadata();
    UpdateTableRequest anchorRequest =
        AnchorSnapshot.prepareRequest(
            TableMetadata.buildFromEmpty(2)
                .assignUUID(first.uuid())
                .setLocation(first.location())
                .setCurrentSchema(first.schema(), first.lastColumnId())
                .setDefaultPartitionSpec(first.spec())
                .setDefaultSortOrder(first.sortOrder())
                .build(),
            fixture.table.getEnvironment());
    Committer committer = new Committer(fixture.stageJob("job", APPEND, "b"));
    List<Supplier<RESTResponse>> commits = new CopyOnWriteArrayList<>();
    catalog.fault =
        (request, handler) -> {
          if (request.body() instanceof UpdateTableRequest commit
              && commit.updates().stream()
                  .anyMatch(MetadataUpdate.SetSnapshotRef.class::isInstance)) {
            commits.add(handler);
            throw new CommitFailedException("Delayed");
          }
          return handler.get();
        };
    assertThatThrownBy(committer::commitJob).isInstanceOf(RuntimeException.class);
    catalog.fault = TestCatalog.NO_FAULT;
    new JobStateMachine(fixture.table, "job").abortJob("test");

    OtherEngine otherEngine = new OtherEngine(catalog, fixture, identifier);
    otherEngine.replaceTable();
    CatalogHandlers.updateTable(catalog.backend, identifier, anchorRequest);
    catalog
        .backend
        .loadTable(identifier)
        .manageSnapshots()
        .setCurrentSnapshot(first.currentSnapshot().snapshotId())
        .commit();

    assertThatThrownBy(commits.get(0)::get).hasMessageContaining("stagewrite-anchor");
    assertThat(fixture.readRows()).containsExactly("a");
  }

  @Test
  void jobCommitsAfterItsTableWasEmptiedIfParentsMustExist() {
    TableIdentifier identifier = TableIdentifier.of("billing", "invoices");
    requireKnownParents(identifier);
    Committer committer = new Committer(fixture.stageJob("job", APPEND, "b"));
    TableOperations operations =
        ((HasTableOperations) catalog.backend.loadTable(identifier)).operations();
    TableMetadata base = operations.current();
    operations.commit(base, TableMetadata.buildFrom(base).removeRef("main").build());

    committer.commitJob();

    assertThat(fixture.readRows()).containsExactly("b");
  }

  @Test
  void tableGetsItsNamespaceLocationIfTheCatalogAssignsNone() {
    String directory = TestTable.LOCATION.resolve("billing.db").uri();
    catalog.backend.setProperties(
        Namespace.of("billing"), Map.of("location", directory.replace("s3:", "s3a:") + "/"));
    catalog.fault =
        (request, handler) -> {
          if (request.body() instanceof CreateTableRequest creation
              && creation.location() == null) {
            throw new ValidationException("The request has no location");
          }
          return handler.get();
        };
    TestTable rates =
        new TestTable(
            Location.parse("iceberg://lake/billing/rates"), Catalogs.of(catalog.getProperties()));

    rates.commitJob("first", APPEND, "a");

    assertThat(rates.table.loadHead().metadata().location()).isEqualTo(directory + "/rates");
  }

  @Test
  void commitHasTwoRefRequirementsSoThatNoCompactionIsUndoneForIt() {
    Committer committer = new Committer(fixture.stageJob("job", APPEND, "b"));
    List<UpdateRequirement> requirements = new CopyOnWriteArrayList<>();
    catalog.fault =
        (request, handler) -> {
          if (request.body() instanceof UpdateTableRequest commit) {
            requirements.addAll(commit.requirements());
          }
          return handler.get();
        };

    committer.commitJob();

    assertThat(requirements)
        .filteredOn(
            requirement ->
                requirement instanceof UpdateRequirement.AssertRefSnapshotID ref
                    && ref.refName().equals("main"))
        .hasSize(2);
  }

  @Test
  void fieldIdsThatDifferFromMetadataFileAreRefused() {
    Schema schema =
        new Schema(
            Types.NestedField.optional(
                1, "ports", Types.ListType.ofOptional(2, Types.StringType.get())));
    new Committer(fixture.openJob("nested", OVERWRITE, schema, 0)).commitJob();
    TableMetadata metadata = fixture.table.loadHead().metadata();
    Location file = Location.parse(metadata.metadataFileLocation());
    String json = TableMetadataParser.toJson(metadata);

    fixture.table.writeFile(file, json.getBytes(UTF_8));
    fixture.openJob("accepted", APPEND, schema, 0);

    fixture.table.writeFile(
        file, json.replace("\"element-id\":", "\"element-id\":1").getBytes(UTF_8));
    assertFailure(
        () -> fixture.openJob("refused", APPEND, schema, 0),
        ErrorCode.CORRUPT_DATA,
        "'ports.element'");
  }

  private void rollBackSecondJob() {
    fixture.commitJob("undone", APPEND, "b");
    engine.rollBack(1);
    fixture.commitJob("later", APPEND, "c");
  }
}
