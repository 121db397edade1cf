package dev.stagewrite.core.commit;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.PlannedBase;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/**
 * Checks that the field ids, types and spec id in a job's files agree with a table that may have
 * changed since the job was planned.
 */
final class DefinitionChecker {
  private final Job job;
  private final Schema jobSchema;
  private final TableMetadata metadata;

  private DefinitionChecker(Job job, TableMetadata metadata) {
    this.job = job;
    this.jobSchema = job.getSpec().schema();
    this.metadata = metadata;
  }

  /** Returns the table's schema after the commit, or throws {@link ErrorCode#CONFLICT}. */
  static Schema reconcileSchema(Job job, TableMetadata metadata) {
    DefinitionChecker checker = new DefinitionChecker(job, metadata);
    String replacedDefinition = job.getPlan().definition().replacedDefinition();
    if (replacedDefinition != null) {
      if (!replacedDefinition.equals(TableDefinition.identifyDefinition(metadata))) {
        throw checker.createConflict("the job alters an earlier one");
      }
      return checker.jobSchema;
    }
    checker.checkSpec();
    checker.checkJsonColumns();
    return checker.keepIdentifierFields(
        job.getPlan().mode() == WriteMode.OVERWRITE
            ? checker.checkReplacement()
            : checker.chooseWiderSchema());
  }

  /**
   * Returns whether the table's fields or partitioning differ from those of the job's base.
   * Comments, defaults and the order of fields do not count, because a commit merges them.
   */
  static boolean isAltered(Job job, TableMetadata metadata) {
    PlannedBase base = job.getPlan().base();
    return base == null
        ? mayUndoAlteration(job, metadata)
        : base.specId() != metadata.defaultSpecId()
            || !hasSameFields(base.parseSchema(job.getSpec().schema()), metadata.schema());
  }

  /**
   * Judges a plan of release 0.4.0, which lacks its base. Its job must not return to an earlier
   * spec, or replace a schema that is newer than its base version.
   */
  private static boolean mayUndoAlteration(Job job, TableMetadata metadata) {
    long baseVersion = job.getPlan().baseVersion();
    int specId = job.getSpec().specId();
    boolean replacesNewerSchema =
        !hasSameFields(job.getSpec().schema(), metadata.schema())
            && metadata.snapshots().stream()
                .filter(snapshot -> snapshot.sequenceNumber() == baseVersion)
                .map(snapshot -> metadata.schemasById().get(snapshot.schemaId()))
                .noneMatch(schema -> schema != null && hasSameFields(schema, metadata.schema()));
    return baseVersion > 0
        && (replacesNewerSchema
            || (specId != metadata.defaultSpecId() && metadata.specsById().containsKey(specId)));
  }

  private static boolean hasSameFields(Schema first, Schema second) {
    return getFieldIds(first).equals(getFieldIds(second))
        && getFieldIds(first).stream().allMatch(id -> hasSameType(first, second, id));
  }

  private static boolean hasSameType(Schema first, Schema second, int fieldId) {
    return canRead(first, second, fieldId) && canRead(second, first, fieldId);
  }

  /** A column or type that the job only took from its base must not undo a rollback. */
  private void refuseInheritedChanges() {
    PlannedBase base = job.getPlan().base();
    // A plan of release 0.4.0 lacks its base, which can have had any schema of the table.
    List<Schema> baseSchemas =
        base == null ? metadata.schemas() : List.of(base.parseSchema(jobSchema));
    for (int id : getFieldIds(jobSchema)) {
      if (!canRead(metadata.schema(), jobSchema, id)
          && baseSchemas.stream().anyMatch(schema -> hasSameType(schema, jobSchema, id))) {
        throw createConflict(
            "it no longer has column '%s' with type %s"
                .formatted(jobSchema.findColumnName(id), jobSchema.findType(id)));
      }
    }
  }

  /**
   * Returns {@code schema} with the table's identifier fields, by which other engines upsert,
   * unless one of them is missing or nullable in it.
   */
  private Schema keepIdentifierFields(Schema schema) {
    Set<Integer> identifierIds = metadata.schema().identifierFieldIds();
    boolean areRequired =
        getFieldIds(TypeUtil.select(metadata.schema(), identifierIds)).stream()
            .allMatch(id -> schema.findField(id) != null && schema.findField(id).isRequired());
    return areRequired && !identifierIds.isEmpty()
        ? new Schema(schema.schemaId(), schema.columns(), identifierIds)
        : schema;
  }

  private Schema checkReplacement() {
    for (int fieldId : getFieldIds(jobSchema)) {
      boolean agrees =
          fieldId > metadata.lastColumnId()
              || (metadata.schema().findField(fieldId) != null
                  ? canRead(jobSchema, metadata.schema(), fieldId)
                  : metadata.schemas().stream()
                      .anyMatch(schema -> canRead(jobSchema, schema, fieldId)));
      if (!agrees) {
        throw createConflict(
            "field id "
                + fieldId
                + " ('"
                + jobSchema.findColumnName(fieldId)
                + "') has another name or type in the table");
      }
    }
    if (!job.getTable().isInCatalog()) {
      return jobSchema;
    }
    refuseNullable(metadata.schema().identifierFieldIds());
    return SchemaMerger.mergeReplacement(jobSchema, metadata);
  }

  /** The job's files may hold NULL in a field that another commit has made required. */
  private void refuseNullable(Set<Integer> fieldIds) {
    for (int id : fieldIds) {
      Types.NestedField field = jobSchema.findField(id);
      if (field != null && field.isOptional() && metadata.schema().findField(id).isRequired()) {
        throw createConflict(
            "column '"
                + jobSchema.findColumnName(id)
                + "' is required in the table and nullable in its files");
      }
    }
  }

  private Schema chooseWiderSchema() {
    Schema tableSchema = metadata.schema();
    if (isExtension(tableSchema, jobSchema, 0)) {
      return tableSchema;
    }
    // A column with a used id is not new: the table dropped it, or gave the id to another column.
    if (isExtension(jobSchema, tableSchema, metadata.lastColumnId())) {
      refuseInheritedChanges();
      refuseNullable(getFieldIds(tableSchema));
      return SchemaMerger.mergeExtension(jobSchema, tableSchema);
    }
    throw createConflict(
        "its files have schema "
            + jobSchema.asStruct()
            + ", but the table has "
            + tableSchema.asStruct());
  }

  /** The job has validated only the JSON columns of its base, and those that it declares itself. */
  private void checkJsonColumns() {
    PlannedBase base = job.getPlan().base();
    for (String path : PlannedBase.listJsonColumns(metadata)) {
      if (jobSchema.findField(path) != null
          && (base == null || !base.jsonColumns().contains(path))
          && !job.getPlan().properties().containsKey(TableProperties.JSON_COLUMN_PREFIX + path)) {
        throw createConflict("column '" + path + "' is now declared JSON");
      }
    }
  }

  private void checkSpec() {
    PartitionSpec spec = job.getSpec();
    PartitionSpec existing = metadata.specsById().get(spec.specId());
    boolean agrees =
        existing != null
            ? identifyFields(existing).equals(identifyFields(spec))
            : spec.fields().stream()
                .allMatch(
                    field ->
                        field.fieldId() > metadata.lastAssignedPartitionId()
                            || metadata.specs().stream()
                                .anyMatch(
                                    other -> identifyFields(other).contains(identifyField(field))));
    if (!agrees
        || (job.getPlan().mode() != WriteMode.OVERWRITE
            && spec.specId() != metadata.defaultSpecId())) {
      throw createConflict(
          "its files have spec id "
              + spec.specId()
              + " with fields "
              + spec.fields()
              + ", but the table has spec id "
              + metadata.defaultSpecId()
              + " with fields "
              + metadata.spec().fields());
    }
  }

  /**
   * Returns whether {@code wide} reads all of {@code narrow}, and adds only nullable fields with
   * ids above {@code lastUsedId}.
   */
  private static boolean isExtension(Schema wide, Schema narrow, int lastUsedId) {
    Map<Integer, Integer> parentIds = TypeUtil.indexParents(wide.asStruct());
    return getFieldIds(narrow).stream()
            .allMatch(
                id ->
                    canRead(wide, narrow, id)
                        && (wide.findField(id).isOptional() || narrow.findField(id).isRequired()))
        && getFieldIds(wide).stream()
            .filter(id -> narrow.findField(id) == null)
            .allMatch(
                id -> {
                  Integer parentId = parentIds.get(id);
                  return id > lastUsedId
                      && (wide.findField(id).isOptional()
                          || (parentId != null && narrow.findField(parentId) == null));
                });
  }

  private static boolean canRead(Schema reader, Schema writer, int fieldId) {
    Type readType = reader.findType(fieldId);
    Type writtenType = writer.findType(fieldId);
    return readType != null
        && writtenType != null
        && Objects.equals(reader.findColumnName(fieldId), writer.findColumnName(fieldId))
        && (readType.isPrimitiveType()
            ? TypeUtil.isPromotionAllowed(writtenType, readType.asPrimitiveType())
            : readType.typeId() == writtenType.typeId());
  }

  private static Set<Integer> getFieldIds(Schema schema) {
    return new TreeSet<>(schema.idToName().keySet());
  }

  private static List<String> identifyFields(PartitionSpec spec) {
    return spec.fields().stream().map(DefinitionChecker::identifyField).toList();
  }

  private static String identifyField(PartitionField field) {
    return field.fieldId() + ":" + field.transform() + ":" + field.sourceId();
  }

  private StagewriteException createConflict(String difference) {
    return StagewriteException.of(
        ErrorCode.CONFLICT,
        "Commit of job '%s' refused: the table's definition changed, and %s. %s",
        job.getId(),
        difference,
        Job.RESTART_ADVICE);
  }
}
