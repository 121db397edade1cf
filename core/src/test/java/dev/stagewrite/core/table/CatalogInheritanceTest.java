package dev.stagewrite.core.table;

import static dev.stagewrite.core.job.WriteMode.APPEND;
import static dev.stagewrite.core.job.WriteMode.COMPACT;
import static dev.stagewrite.core.job.WriteMode.OVERWRITE_PARTITIONS;
import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.Rewrite;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.testing.ReleasedFormat;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.core.testing.TestTable;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit to a catalog table keeps what another engine wrote. */
class CatalogInheritanceTest extends CatalogTestBase {

  @Test
  void keepsSpellingOfManifestPaths() {
    catalog
        .backend
        .buildTable(INVOICES, TestTable.SCHEMA)
        .withLocation("s3a://warehouse/invoices/table")
        .create();
    engine.appendRow("a");
    engine.addDeleteFile(builder -> builder);
    List<String> paths = listManifestPaths();
    assertThat(paths).hasSize(2).allMatch(path -> path.startsWith("s3a://"));

    fixture.commitJob("job", APPEND, "b");

    assertThat(listManifestPaths()).hasSize(3).containsAll(paths);
  }

  @Test
  void rewrittenManifestKeepsPartitionValuesOfDroppedColumn() {
    Job base = fixture.stageJob("base", APPEND, "eu:1", "eu:2");
    new Committer(base).commitJob();
    engine.addDeleteFile(builder -> builder);
    engine.changeTable(table -> table.updateSpec().removeField("region").commit());
    engine.changeTable(table -> table.updateSchema().deleteColumn("region").commit());
    Job job =
        requireNonNull(
            new JobOpener(fixture.table)
                .openJob(
                    "job",
                    Map.of(),
                    head ->
                        JobDefinition.of(
                                COMPACT,
                                SchemaAssigner.assignDefinition(
                                    TestTable.SCHEMA, List.of(), COMPACT, head),
                                1)
                            .withRewrite(
                                Rewrite.ofFilter(Expressions.alwaysTrue(), TestTable.SCHEMA)))
                .job());
    Attempt attempt = job.startAttempt(0);
    attempt.removeFile(base.findFragment(0, null).orElseThrow().files().get(0).location(), 0);
    attempt.stageFragment();

    new Committer(job).commitJob();

    assertThat(fixture.readRows()).containsExactly("eu:2");
    assertThat(fixture.loadIcebergTable().newScan().planFiles())
        .flatExtracting(FileScanTask::deletes)
        .hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"APPEND", "OVERWRITE"})
  void openJobConflictsWithNewIdentifierField(WriteMode mode) {
    fixture.commitJob("base", APPEND, "a");
    Job job = fixture.stageJob("job", mode, "b");
    engine.changeTable(
        table ->
            table
                .updateSchema()
                .allowIncompatibleChanges()
                .requireColumn("region")
                .setIdentifierFields("region")
                .commit());

    assertFailure(new Committer(job)::commitJob, ErrorCode.CONFLICT, "'region' is required");
  }

  @ParameterizedTest
  @EnumSource(names = {"APPEND", "OVERWRITE"})
  void openJobThatAddsColumnKeepsNewCommentAndDefault(WriteMode mode) {
    catalog.backend.createTable(
        INVOICES, TestTable.SCHEMA, PartitionSpec.unpartitioned(), Map.of("format-version", "3"));
    List<Types.NestedField> columns = new ArrayList<>(TestTable.SCHEMA.columns());
    columns.add(Types.NestedField.optional(3, "port", Types.StringType.get()));
    Job job = fixture.openJob("job", mode, new Schema(columns), 1);
    TestTable.stageBatch(job, 0, "a");
    engine.changeTable(
        table ->
            table
                .updateSchema()
                .updateColumnDoc("amount", "In cents")
                .updateColumnDefault("amount", Literal.of(7))
                .moveFirst("amount")
                .commit());

    new Committer(job).commitJob();

    Schema schema = fixture.table.loadHead().metadata().schema();
    assertThat(schema.findField("amount").doc()).isEqualTo("In cents");
    assertThat(schema.findField("amount").writeDefault()).isEqualTo(7);
    assertThat(schema.columns())
        .extracting(Types.NestedField::name)
        .isEqualTo(
            mode == APPEND
                ? List.of("amount", "region", "port")
                : List.of("region", "amount", "port"));
  }

  @Test
  void commitsAfterPartitionFieldIsRenamed() {
    fixture.commitJob("base", APPEND, "eu:1");
    engine.changeTable(table -> table.updateSpec().renameField("region", "area").commit());

    fixture.commitJob("job", APPEND, "eu:2");

    assertThat(fixture.readRows()).containsExactly("eu:1", "eu:2");
  }

  @Test
  void nanOfEitherSignIsOnePartition() {
    Schema schema = new Schema(Types.NestedField.optional(1, "weight", Types.DoubleType.get()));
    catalog.backend.createTable(
        INVOICES, schema, PartitionSpec.builderFor(schema).identity("weight").build());

    for (long bits : List.of(0x7ff8000000000000L, 0xfff8000000000000L)) {
      String text = Long.toHexString(bits);
      Job job = fixture.openJob(text, OVERWRITE_PARTITIONS, schema, 1);
      Attempt attempt = job.startAttempt(0);
      attempt.writeFile(
          Payload.of(text.getBytes(StandardCharsets.UTF_8)),
          new FileMetrics(
              1,
              List.of(Conversions.toByteBuffer(Types.LongType.get(), bits)),
              List.of(),
              List.of()));
      attempt.stageFragment();
      new Committer(job).commitJob();
    }

    assertThat(fixture.readRows()).containsExactly("fff8000000000000");
  }

  @Test
  void refusesSpecIdThatRivalTookDuringCommit() {
    PartitionSpec spec =
        PartitionSpec.builderFor(TestTable.SCHEMA).identity("region").identity("amount").build();
    catalog.backend.createTable(INVOICES, TestTable.SCHEMA, spec);
    Job job = fixture.stageJob("job", WriteMode.OVERWRITE, "eu:1");
    catalog.fault =
        (request, handler) -> {
          if (request.body() != null) {
            catalog.fault = TestCatalog.NO_FAULT;
            catalog
                .backend
                .loadTable(INVOICES)
                .updateSpec()
                .removeField("region")
                .addNonDefaultSpec()
                .commit();
          }
          return handler.get();
        };

    assertFailure(new Committer(job)::commitJob, ErrorCode.CONFLICT, "spec id 1");
  }

  @Test
  void snapshotNamesItsOwnSchemaAfterRivalAddsOneDuringCommit() {
    fixture.commitJob("base", WriteMode.APPEND, "a");
    Job job = fixture.openJob("job", WriteMode.OVERWRITE, TestTable.SCHEMA.select("amount"), 0);
    catalog.fault =
        (request, handler) -> {
          if (request.body() != null) {
            catalog.fault = TestCatalog.NO_FAULT;
            org.apache.iceberg.Table table = catalog.backend.loadTable(INVOICES);
            table.updateSchema().renameColumn("amount", "total").commit();
            table.updateSchema().renameColumn("total", "amount").commit();
          }
          return handler.get();
        };

    new Committer(job).commitJob();

    assertSnapshotHasSchemaOf(job);
    assertThat(fixture.table.loadHead().metadata().schemas()).hasSize(3);
  }

  @Test
  void addsSchemaInCatalogThatCannotRemoveSchemas() {
    fixture.commitJob("base", WriteMode.APPEND, "a");
    Job job = fixture.openJob("job", WriteMode.OVERWRITE, TestTable.SCHEMA.select("amount"), 0);
    AtomicInteger refusalCount = new AtomicInteger();
    catalog.fault =
        (request, handler) -> {
          if (request.body() instanceof UpdateTableRequest commit
              && commit.updates().stream()
                  .anyMatch(MetadataUpdate.RemoveSchemas.class::isInstance)) {
            refusalCount.incrementAndGet();
            throw new IllegalArgumentException("Cannot convert action remove-schemas");
          }
          return handler.get();
        };

    new Committer(job).commitJob();

    assertSnapshotHasSchemaOf(job);
    assertThat(refusalCount).hasPositiveValue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overwriteWithoutPlannedBaseDoesNotUndoAlteration(boolean altersSpec) {
    fixture.commitJob("base", WriteMode.APPEND, "a");
    fixture.stageJob("job", WriteMode.OVERWRITE, "b");
    ReleasedFormat.removePlannedBase(fixture.table, "job");

    org.apache.iceberg.Table table = catalog.backend.loadTable(INVOICES);
    if (altersSpec) {
      table.updateSpec().addField("amount").commit();
    } else {
      table.updateSchema().deleteColumn("amount").commit();
    }

    assertFailure(
        new Committer(Job.load(fixture.table, "job"))::commitJob,
        ErrorCode.CONFLICT,
        "its columns or its partitioning changed");
  }

  private void assertSnapshotHasSchemaOf(Job job) {
    TableMetadata metadata = fixture.table.loadHead().metadata();
    assertThat(metadata.schemasById().get(metadata.currentSnapshot().schemaId()).asStruct())
        .isEqualTo(job.getSpec().schema().asStruct());
  }

  @Test
  void newSchemaUpdatesNameMappingAndColumnProperties() {
    catalog.backend.createTable(
        INVOICES,
        TestTable.SCHEMA,
        PartitionSpec.unpartitioned(),
        Map.of(
            "schema.name-mapping.default",
            NameMappingParser.toJson(MappingUtil.create(TestTable.SCHEMA)),
            "write.metadata.metrics.column.region",
            "full"));
    Schema schema =
        new Schema(
            Types.NestedField.optional(1, "amount", Types.IntegerType.get()),
            Types.NestedField.optional(2, "fee", Types.IntegerType.get()));

    new Committer(fixture.openJob("job", WriteMode.OVERWRITE, schema, 0)).commitJob();

    Map<String, String> properties = fixture.table.loadHead().metadata().properties();
    NameMapping mapping = NameMappingParser.fromJson(properties.get("schema.name-mapping.default"));
    assertThat(List.of("region", "amount", "fee"))
        .map(name -> mapping.asMappedFields().id(name))
        .containsExactly(1, 2, 3);
    assertThat(properties).doesNotContainKey("write.metadata.metrics.column.region");
  }

  private List<String> listManifestPaths() {
    return fixture
        .table
        .loadHead()
        .getSnapshot(null)
        .allManifests(fixture.table.getFileIo())
        .stream()
        .map(ManifestFile::path)
        .toList();
  }

  @Test
  void addedEntriesStateTheirSnapshotIdAlsoAfterLostRace() throws IOException {
    fixture.commitJob("base", APPEND, "a");
    Committer committer = new Committer(fixture.stageJob("job", APPEND, "b", "c", "d"));
    catalog.fault =
        (request, handler) -> {
          if (request.body() != null) {
            catalog.fault = TestCatalog.NO_FAULT;
            engine.appendRow("e");
          }
          return handler.get();
        };
    committer.commitJob();
    new GarbageCollector(fixture.table).collectTable(false);

    Snapshot snapshot = fixture.table.loadHead().getSnapshot(null);
    List<Object> statedIds = new ArrayList<>();
    for (ManifestDescriptor manifest : SnapshotFiles.readManifestList(fixture.store, snapshot)) {
      try (DataFileStream<GenericRecord> entries =
          new DataFileStream<>(
              new ByteArrayInputStream(fixture.store.readObject(manifest.location())),
              new GenericDatumReader<>())) {
        entries.forEach(entry -> statedIds.add(entry.get("snapshot_id")));
      }
    }
    assertThat(statedIds).doesNotContainNull();
    assertThat(Collections.frequency(statedIds, snapshot.snapshotId())).isEqualTo(3);
    assertThat(fixture.readRows()).containsExactly("a", "b", "c", "d", "e");
  }
}
