package dev.stagewrite.core.job;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.table.TableHead;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.TypeUtil;

/**
 * Defines a job that changes its table's schema, partitioning or sort order, and no file. The job
 * is an append of no rows, which commits only while the table has the definition of {@code head}.
 */
public record DefinitionEditor(Table table, TableHead head) {

  /** Returns the definition with the schema that {@code change} makes, by Iceberg's rules. */
  public TableDefinition changeSchema(Consumer<UpdateSchema> change) {
    Schema schema;
    try {
      UpdateSchema update =
          new BaseTable(
                  new StaticTableOperations(head.metadata(), table.getFileIo(), null),
                  table.getLocation().uri())
              .updateSchema()
              .caseSensitive(false);
      change.accept(update);
      // Otherwise Iceberg looks the identifier fields up in an index of lower-case names.
      schema = update.caseSensitive(true).apply();
      // Refuses two names that differ only in case.
      TypeUtil.indexByLowerCaseName(schema.asStruct());
    } catch (IllegalArgumentException | ValidationException e) {
      throw new StagewriteException(
          ErrorCode.INVALID_INPUT,
          "Cannot alter table " + table.getLocation() + ": " + e.getMessage(),
          e);
    }
    if (schema.columns().isEmpty()
        || TypeUtil.find(
                schema, type -> type.isStructType() && type.asStructType().fields().isEmpty())
            != null) {
      throw StagewriteException.ofInvalidInput(
          "Cannot drop the last column of table %s, or the last field of a struct",
          table.getLocation());
    }
    checkPartitionSources(schema);
    return createDefinition(
        PartitionSpecAssigner.assignSpec(schema, List.of(), WriteMode.APPEND, head));
  }

  /** Returns the definition whose later files have the partition {@code fields}, or none. */
  public TableDefinition changePartitioning(String fields) {
    return createDefinition(
        PartitionSpecAssigner.assignSpec(
            head.metadata().schema(),
            fields.isEmpty() ? SchemaAssigner.UNPARTITIONED : List.of(fields),
            WriteMode.OVERWRITE,
            head));
  }

  /** Returns the definition whose later files are sorted by {@code terms}, or unsorted. */
  public TableDefinition changeSortOrder(String terms) {
    return changeSchema(update -> {})
        .withSortOrder(SortOrderAssigner.parseOrder(head.metadata().schema(), terms));
  }

  private TableDefinition createDefinition(PartitionSpec spec) {
    TableMetadata metadata = head.metadata();
    return TableDefinition.of(spec)
        .withInheritedSortOrder(metadata.sortOrder().isSorted())
        .withWriterProperties(TableProperties.selectWriterProperties(metadata))
        .withReplacedDefinition(TableDefinition.identifyDefinition(metadata));
  }

  /** Readers cannot interpret a partition value whose source column is gone. */
  private void checkPartitionSources(Schema schema) {
    TableMetadata metadata = head.metadata();
    Stream<Integer> fileSpecIds =
        Stream.ofNullable(metadata.currentSnapshot())
            .flatMap(snapshot -> snapshot.allManifests(table.getFileIo()).stream())
            .filter(manifest -> manifest.hasAddedFiles() || manifest.hasExistingFiles())
            .map(ManifestFile::partitionSpecId);
    Stream.concat(Stream.of(metadata.defaultSpecId()), fileSpecIds)
        .distinct()
        .flatMap(specId -> metadata.spec(specId).fields().stream())
        .map(PartitionField::sourceId)
        .filter(id -> schema.findField(id) == null && metadata.schema().findField(id) != null)
        .findFirst()
        .ifPresent(
            id -> {
              throw StagewriteException.ofInvalidInput(
                  "Cannot drop column '%s' of table %s, because the table or some of its files are partitioned by it. Change the partitioning, and then rewrite every file: stagewrite compact --table %2$s --sort-by COLUMN",
                  metadata.schema().findColumnName(id), table.getLocation());
            });
  }
}
