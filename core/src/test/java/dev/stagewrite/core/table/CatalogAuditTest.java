package dev.stagewrite.core.table;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.core.testing.TestTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of another engine that no requirement of a commit covers are reported after it. */
class CatalogAuditTest extends CatalogTestBase {

  @BeforeEach
  void createTable() {
    fixture.commitJob("base", APPEND, "a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checkThatIsStoredDuringCommitRunsAfterIt(boolean isViolated) {
    Committer committer = new Committer(fixture.stageJob("job", APPEND, "b"));
    List<String> executedChecks = new ArrayList<>();
    committer.setChecker(
        (proposal, checks) -> {
          executedChecks.addAll(checks);
          if (isViolated) {
            throw StagewriteException.of(ErrorCode.VERIFICATION_MISMATCH, "injected");
          }
        },
        List.of());
    changeDuringCommit(
        table -> table.updateProperties().set("stagewrite.check.late", "FROM t").commit());

    if (isViolated) {
      assertDefect(committer, "has not passed the check 'FROM t'");
    } else {
      assertThat(committer.commitJob().defect()).isNull();
    }
    assertThat(executedChecks).containsExactly("FROM t");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fileThatIsDeletedDuringCommitIsReported(boolean losesResponse) {
    Job job = fixture.stageJob("job", APPEND, "b");
    Location file = job.findFragment(0, null).orElseThrow().files().get(0).location();
    catalog.fault =
        (request, handler) -> {
          if (request.body() != null) {
            catalog.fault = TestCatalog.NO_FAULT;
            fixture.store.deleteObjects(List.of(file));
            if (losesResponse) {
              handler.get();
              throw new IllegalStateException("injected");
            }
          }
          return handler.get();
        };

    assertDefect(new Committer(job), "has deleted one of its files");
  }

  @Test
  void knownIssueSuccessorReportsFileThatWasDeletedDuringCommit() {
    Job job = fixture.stageJob("job", APPEND, "b");
    Location file = job.findFragment(0, null).orElseThrow().files().get(0).location();
    catalog.fault =
        (request, handler) -> {
          if (request.body() == null) {
            return handler.get();
          }
          fixture.store.deleteObjects(List.of(file));
          handler.get();
          catalog.fault =
              (laterRequest, laterHandler) -> {
                throw new IllegalStateException("injected");
              };
          throw new IllegalStateException("injected");
        };
    assertThatThrownBy(new Committer(job)::commitJob).isInstanceOf(StagewriteException.class);
    catalog.fault = TestCatalog.NO_FAULT;

    String defect = new Committer(Job.load(fixture.table, "job")).commitJob().defect();

    assertThatThrownBy(() -> assertThat(defect).isNotNull()).isInstanceOf(AssertionError.class);
  }

  /** That cleanup deletes the staged manifests, of which the snapshot has copies. */
  @Test
  void cleanupAfterSuccessorCompletesCommitIsNoDefect() {
    Job job = fixture.stageJob("job", APPEND, "b");
    catalog.fault =
        (request, handler) -> {
          RESTResponse response = handler.get();
          if (request.body() != null) {
            catalog.fault = TestCatalog.NO_FAULT;
            new GarbageCollector(fixture.table).collectJob("job", false);
          }
          return response;
        };

    assertThat(new Committer(job).commitJob().defect()).isNull();
  }

  /** The rival swaps the ids of two unused specs, so the highest id and all fields remain. */
  @Test
  void specIdThatIsReassignedDuringCommitIsReported() {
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

    assertDefect(new Committer(job), "to other partition fields");
  }

  @Test
  void schemaIdThatRivalTakesInCatalogThatCannotRemoveSchemasIsReported() {
    Job job = fixture.openJob("job", WriteMode.OVERWRITE, TestTable.SCHEMA.select("amount"), 0);
    catalog.fault =
        (request, handler) -> {
          if (request.body() instanceof UpdateTableRequest commit) {
            if (commit.updates().stream()
                .anyMatch(MetadataUpdate.RemoveSchemas.class::isInstance)) {
              throw new IllegalArgumentException("Cannot convert action remove-schemas");
            }
            if (commit.updates().stream().anyMatch(MetadataUpdate.AddSchema.class::isInstance)) {
              catalog.fault = TestCatalog.NO_FAULT;
              org.apache.iceberg.Table table = catalog.backend.loadTable(INVOICES);
              table.updateSchema().renameColumn("amount", "total").commit();
              table.updateSchema().renameColumn("total", "amount").commit();
            }
          }
          return handler.get();
        };

    assertDefect(new Committer(job), "to other columns");
  }

  /** The commit, its repetition and the job's id all report the defect. */
  private void assertDefect(Committer committer, String expectedMessage) {
    for (Runnable call :
        List.<Runnable>of(
            committer::commitJob,
            committer::commitJob,
            () -> new JobOpener(fixture.table).openDerivedJob("job", Map.of(), head -> null))) {
      assertFailure(call, ErrorCode.CORRUPT_DATA, "was published as version", expectedMessage);
    }
    assertThat(new JobStateMachine(fixture.table, "job").abortJob("test").result()).isNotNull();
  }
}
