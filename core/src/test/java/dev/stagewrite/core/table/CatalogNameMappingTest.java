package dev.stagewrite.core.table;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.DefinitionEditor;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.Schema;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A commit never gives a mapped name a new field id. */
class CatalogNameMappingTest extends CatalogTestBase {
  private static final String PROPERTY = "schema.name-mapping.default";

  @BeforeEach
  void createTable() {
    fixture.commitJob("base", APPEND, "a");
    engine.changeTable(
        table ->
            table
                .updateProperties()
                .set(PROPERTY, NameMappingParser.toJson(MappingUtil.create(table.schema())))
                .commit());
  }

  @Test
  void retypedColumnIsRefusedUntilItsNameIsUnmapped() {
    assertFailure(this::retypeAmount, ErrorCode.CONFLICT, "[amount]", "fieldId=3", PROPERTY);
    assertThat(getMappedId()).isEqualTo(2);

    engine.changeTable(table -> table.updateProperties().set(PROPERTY, "[]").commit());
    retypeAmount();

    assertThat(getMappedId()).isEqualTo(3);
  }

  @Test
  void columnThatIsAddedAgainIsRefused() {
    engine.changeTable(table -> table.updateSchema().deleteColumn("amount").commit());

    assertFailure(() -> fixture.commitJob("add", APPEND, "b"), ErrorCode.CONFLICT, PROPERTY);
    assertThat(fixture.readRows()).containsExactly("a");
  }

  @Test
  void appendKeepsMappingThatUserEdited() {
    String mapping = "[{\"field-id\":1,\"names\":[\"amount\"]}]";
    engine.changeTable(table -> table.updateProperties().set(PROPERTY, mapping).commit());

    appendNothing("append");

    assertThat(fixture.table.loadHead().metadata().properties()).containsEntry(PROPERTY, mapping);
  }

  @Test
  void renameMapsBothNamesAndMovesColumnProperty() {
    String prefix = "write.metadata.metrics.column.";
    engine.changeTable(table -> table.updateProperties().set(prefix + "amount", "none").commit());

    alterSchema(update -> update.renameColumn("amount", "total"));

    Map<String, String> properties = fixture.table.loadHead().metadata().properties();
    assertThat(NameMappingParser.fromJson(properties.get(PROPERTY)).find(2).names())
        .containsExactlyInAnyOrder("amount", "total");
    assertThat(properties)
        .containsEntry(prefix + "total", "none")
        .doesNotContainKey(prefix + "amount");
    assertFailure(
        () -> alterSchema(update -> update.renameColumn("region", "amount")),
        ErrorCode.CONFLICT,
        PROPERTY);
  }

  @Test
  void altersTableWithUpperCaseIdentifierField() {
    engine.changeTable(table -> table.updateSchema().renameColumn("region", "Region").commit());
    engine.changeTable(
        table ->
            table
                .updateSchema()
                .allowIncompatibleChanges()
                .requireColumn("Region")
                .setIdentifierFields("Region")
                .commit());

    alterSchema(update -> update.renameColumn("amount", "total"));

    assertThat(fixture.table.loadHead().metadata().schema().identifierFieldNames())
        .containsExactly("Region");
  }

  private void alterSchema(Consumer<UpdateSchema> change) {
    new Committer(
            new JobOpener(fixture.table)
                .openJob(
                    "alter-" + fixture.table.loadHead().getCurrentVersion(),
                    Map.of(),
                    head ->
                        JobDefinition.of(
                            APPEND,
                            new DefinitionEditor(fixture.table, head.orElseThrow())
                                .changeSchema(change),
                            0))
                .job())
        .commitJob();
  }

  private void retypeAmount() {
    Schema schema = new Schema(Types.NestedField.optional(1, "amount", Types.StringType.get()));
    new Committer(fixture.openJob("retype", OVERWRITE, schema, 0)).commitJob();
  }

  private void appendNothing(String jobId) {
    new Committer(fixture.openJob(jobId, APPEND, fixture.table.loadHead().metadata().schema(), 0))
        .commitJob();
  }

  private int getMappedId() {
    return NameMappingParser.fromJson(
            fixture.table.loadHead().metadata().properties().get(PROPERTY))
        .asMappedFields()
        .id("amount");
  }
}
