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
import java.util.List;
import java.util.function.Consumer;
import org.apache.iceberg.catalog.TableIdentifier;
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

  /** The rival swaps the ids of two unused specs, so the highest id and all fields remain. */
  @Test
  void reusedSpecIdKeepsItsFieldsDuringCommit() {
    engine.changeTable(
        table -> {
          table.updateSpec().addField("region").addField("amount").commit();
          table.updateSpec().removeField("amount").commit();
          table.updateSpec().removeField("region").addField("amount").commit();
          table.updateSpec().removeField("amount").commit();
          table.updateSpec().addField("region").addField("amount").commit();
        });
    Job job = fixture.openJob("job", WriteMode.OVERWRITE, 0, "region");
    changeDuringCommit(
        table -> {
          table.expireSnapshots().cleanExpiredMetadata(true).commit();
          table.updateSpec().removeField("region").commit();
          table.updateSpec().removeField("amount").addField("region").commit();
          table.updateSpec().removeField("region").commit();
          table.updateSpec().addField("region").addField("amount").commit();
        });

    new Committer(job).commitJob();

    expectFailure(
        () ->
            assertThat(fixture.table.loadHead().metadata().spec().fields())
                .isEqualTo(job.getSpec().fields()));
  }

  private void changeDuringCommit(Consumer<org.apache.iceberg.Table> change) {
    catalog.fault =
        (request, handler) -> {
          if (request.body() != null) {
            catalog.fault = TestCatalog.NO_FAULT;
            engine.changeTable(change);
          }
          return handler.get();
        };
  }

  private static void expectFailure(ThrowingCallable assertion) {
    assertThatThrownBy(assertion).isInstanceOf(AssertionError.class);
  }
}
