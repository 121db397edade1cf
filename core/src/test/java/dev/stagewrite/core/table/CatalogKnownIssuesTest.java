package dev.stagewrite.core.table;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.core.testing.TestTable;
import java.io.IOException;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Open bugs of catalog tables. Each test states the right result, and expects that to fail. */
class CatalogKnownIssuesTest {
  @AutoClose private TestCatalog catalog;
  private TestTable fixture;
  private OtherEngine engine;

  @BeforeEach
  void startCatalog() throws Exception {
    catalog = new TestCatalog(TestTable.LOCATION);
    fixture =
        new TestTable(
            Location.parse("iceberg://lake/billing/invoices"),
            Catalogs.of(catalog.getProperties()));
    engine = new OtherEngine(catalog, fixture, TableIdentifier.of("billing", "invoices"));
    fixture.commitJob("base", APPEND, "a");
  }

  @Test
  void rollbackThatNoJobRecordedIsKnownAfterExpiry() {
    fixture.commitJob("undone", APPEND, "b");
    engine.rollBack(1);
    engine.appendRow("c");
    engine.appendRow("d");
    engine.expireVersion(1);
    engine.expireVersion(2);
    engine.expireVersion(3);

    expectFailure(() -> assertThat(fixture.table.loadHead().isRolledBack(2)).isTrue());
  }

  @Test
  void storedCheckBindsCommitInFlight() {
    Committer committer = new Committer(fixture.stageJob("job", APPEND, "b"));
    catalog.fault =
        (request, handler) -> {
          if (request.body() != null) {
            catalog.fault = TestCatalog.NO_FAULT;
            engine.changeTable(
                table -> table.updateProperties().set("stagewrite.check.late", "FROM t").commit());
          }
          return handler.get();
        };
    Throwable refusal = catchThrowable(committer::commitJob);

    expectFailure(() -> assertThat(refusal).isNotNull());
  }

  @Test
  void fileThatIsDeletedDuringCommitIsNotPublished() {
    Job job = fixture.stageJob("job", APPEND, "b");
    Location file = job.findFragment(0, null).orElseThrow().files().get(0).location();
    catalog.fault =
        (request, handler) -> {
          if (request.body() != null) {
            fixture.store.deleteObjects(List.of(file));
          }
          return handler.get();
        };
    Throwable refusal = catchThrowable(new Committer(job)::commitJob);

    assertThat(fixture.store.headObject(file)).isEmpty();
    expectFailure(() -> assertThat(refusal).isNotNull());
  }

  @Test
  void nameMappingFindsRetypedColumnBesideImportedFile() throws IOException {
    engine.addParquetFile(false);
    String property = "schema.name-mapping.default";
    engine.changeTable(
        table ->
            table
                .updateProperties()
                .set(property, NameMappingParser.toJson(MappingUtil.create(table.schema())))
                .commit());
    Schema schema = new Schema(Types.NestedField.optional(1, "amount", Types.StringType.get()));
    new Committer(fixture.openJob("job", WriteMode.OVERWRITE, schema, 0)).commitJob();
    TableMetadata metadata = fixture.table.loadHead().metadata();
    Integer mappedId =
        NameMappingParser.fromJson(metadata.properties().get(property))
            .asMappedFields()
            .id("amount");
    int fieldId = metadata.schema().findField("amount").fieldId();

    expectFailure(() -> assertThat(mappedId).isEqualTo(fieldId));
  }

  private static void expectFailure(ThrowingCallable assertion) {
    assertThatThrownBy(assertion).isInstanceOf(AssertionError.class);
  }
}
