package dev.stagewrite.core.job;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.jspecify.annotations.Nullable;

/** Compares what a caller states about a job with the job that already has its id (rule 1). */
final class DefinitionComparator {
  private static final String MODE = "mode";
  private static final String BATCH_COUNT = "batchCount";
  private static final String PARTITION_BY = "partitionBy";

  private DefinitionComparator() {}

  /**
   * Returns a description of each difference in the mode, batch counts, columns and partition
   * fields.
   */
  static List<String> compareDefinitions(
      Table table, String jobId, JobOpener.OpenedJob opened, JobOpener.Planner planner) {
    Optional<TableHead> head = table.findHead();
    Job job = opened.job();
    if (job == null && head.flatMap(found -> found.findSnapshotOfJob(jobId)).isPresent()) {
      job = findPlannedJob(table, jobId, opened.state());
    }
    if (job == null) {
      // The plan of an aborted or expired job is garbage.
      return List.of();
    }
    JobPlan plan = job.getPlan();
    Map<String, String> stored =
        describeJob(
            plan.mode(),
            plan.stages().stream().map(stage -> String.valueOf(stage.batchCount())),
            job.getSpec());
    boolean hasTableChanged =
        head.map(TableHead::getCurrentVersion).orElse(0L) != plan.baseVersion();
    Map<String, String> stated;
    try {
      stated = describeDefinition(planner.defineJob(head));
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT || !hasTableChanged) {
        throw e;
      }
      // The caller's columns may have fitted the table when the job was planned.
      stated = describeDefinition(planner.defineJob(Optional.empty()));
      stated.keySet().retainAll(List.of(MODE, BATCH_COUNT));
      stored.keySet().retainAll(stated.keySet());
    }
    if (hasTableChanged && head.isPresent()) {
      // What the definition inherits from the table's later versions is not the caller's choice.
      Map<String, String> inherited = describeSpec(head.get().metadata().spec());
      if (plan.mode() == WriteMode.OVERWRITE) {
        inherited.keySet().retainAll(List.of(PARTITION_BY));
      }
      stated.replaceAll(
          (name, value) ->
              value.equals(inherited.get(name)) ? stored.getOrDefault(name, value) : value);
    }
    return describeDifferences(stored, stated);
  }

  /** Returns a description of each entry in which two maps differ. */
  static List<String> describeDifferences(
      Map<String, String> stored, Map<String, String> supplied) {
    return Stream.concat(stored.keySet().stream(), supplied.keySet().stream())
        .distinct()
        .sorted()
        .filter(name -> !Objects.equals(stored.get(name), supplied.get(name)))
        .map(
            name ->
                name + " was '" + stored.get(name) + "' and is now '" + supplied.get(name) + "'")
        .toList();
  }

  private static @Nullable Job findPlannedJob(Table table, String jobId, JobState state) {
    try {
      return Job.load(table, jobId, state);
    } catch (StagewriteException e) {
      if (e.getCode() == ErrorCode.OBJECT_CHANGED) {
        return null;
      }
      throw e;
    }
  }

  private static Map<String, String> describeDefinition(JobDefinition definition) {
    return describeJob(
        definition.mode(),
        definition.stages().stream().map(stage -> String.valueOf(stage.batchCount())),
        definition.definition().parseSpec());
  }

  private static Map<String, String> describeJob(
      WriteMode mode, Stream<String> batchCounts, PartitionSpec spec) {
    Map<String, String> description = describeSpec(spec);
    description.put(MODE, mode.getOptionValue());
    description.put(BATCH_COUNT, batchCounts.collect(Collectors.joining(" + ")));
    return description;
  }

  private static Map<String, String> describeSpec(PartitionSpec spec) {
    Schema schema = spec.schema();
    Map<String, String> description = new TreeMap<>();
    TypeUtil.indexNameById(schema.asStruct())
        .forEach(
            (fieldId, name) -> {
              Type type = schema.findType(fieldId);
              description.put(
                  "column " + name,
                  type.isPrimitiveType() ? type.toString() : type.typeId().name());
            });
    description.put(
        PARTITION_BY,
        spec.fields().stream()
            .map(field -> field.transform() + "(" + schema.findColumnName(field.sourceId()) + ")")
            .collect(Collectors.joining(", ")));
    return description;
  }
}
