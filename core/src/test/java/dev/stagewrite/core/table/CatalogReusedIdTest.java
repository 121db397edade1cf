package dev.stagewrite.core.table;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.testing.TestTable;
import java.util.List;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit returns to an unused schema or spec, whose id a rival may give to other fields. */
class CatalogReusedIdTest extends CatalogTestBase {

  @BeforeEach
  void createTable() {
    fixture.commitJob("base", APPEND, "a");
  }

  @Test
  void refusesSpecIdThatRivalReassignsDuringCommit() {
    engine.changeTable(
        table -> {
          table.updateSpec().addField("region").addField("amount").commit();
          table.updateSpec().removeField("amount").commit();
          table.updateSpec().addField("amount").commit();
        });
    Job job = fixture.openJob("job", WriteMode.OVERWRITE, 0, "region");
    changeDuringCommit(
        table -> {
          table.expireSnapshots().cleanExpiredMetadata(true).commit();
          table.updateSpec().removeField("region").commit();
          table.updateSpec().removeField("amount").commit();
          table.updateSpec().addField("region").addField("amount").commit();
        });

    assertFailure(new Committer(job)::commitJob, ErrorCode.CONFLICT, "spec id 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsItsSchemaAfterRivalReassignsItsId(boolean lowersHighestId) {
    engine.changeTable(
        table -> {
          addUnusedSchema(table, "amount");
          if (lowersHighestId) {
            addUnusedSchema(table, "region");
          }
        });
    Job job = openOverwrite();
    changeDuringCommit(
        table -> {
          table.expireSnapshots().cleanExpiredMetadata(true).commit();
          addUnusedSchema(table, "region");
        });

    new Committer(job).commitJob();

    assertThat(fixture.table.loadHead().metadata().schema().asStruct())
        .isEqualTo(job.getSpec().schema().asStruct());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reusesIdsAndLeavesNoDummy(boolean isRemovalRefused) {
    engine.changeTable(
        table -> {
          addUnusedSchema(table, "amount");
          table.updateSpec().addField("amount").commit();
          table.updateSpec().removeField("amount").commit();
        });
    TableMetadata base = fixture.table.loadHead().metadata();
    Job job = openOverwrite("amount");
    catalog.fault =
        (request, handler) -> {
          if (isRemovalRefused
              && request.body() instanceof UpdateTableRequest commit
              && commit.updates().stream()
                  .anyMatch(MetadataUpdate.RemovePartitionSpecs.class::isInstance)) {
            throw new IllegalArgumentException("Cannot convert action remove-partition-specs");
          }
          return handler.get();
        };

    assertThat(new Committer(job).commitJob().version()).isEqualTo(isRemovalRefused ? 3 : 2);

    TableMetadata next = fixture.table.loadHead().metadata();
    assertThat(List.of(next.currentSchemaId(), next.defaultSpecId())).containsExactly(1, 1);
    assertThat(next.schemasById().keySet()).isEqualTo(base.schemasById().keySet());
    assertThat(next.specsById().keySet()).isEqualTo(base.specsById().keySet());
    assertThat(next.lastAssignedPartitionId()).isEqualTo(base.lastAssignedPartitionId());
  }

  private Job openOverwrite(String... partitionBy) {
    return fixture.openJob(
        "job", WriteMode.OVERWRITE, TestTable.SCHEMA.select("amount"), 0, partitionBy);
  }

  private static void addUnusedSchema(org.apache.iceberg.Table table, String columnName) {
    TableOperations operations = ((HasTableOperations) table).operations();
    TableMetadata base = operations.refresh();
    operations.commit(
        base, TableMetadata.buildFrom(base).addSchema(base.schema().select(columnName)).build());
  }
}
