package dev.stagewrite.planner;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableIdentity;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.planner.source.TextSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;

/**
 * Plans a query such as {@code year(d)}, which needs a type for a text column that has no value.
 * The column takes the type that it had in the job of the table's current version, or else in the
 * table.
 */
final class EmptyColumnTypes {
  private EmptyColumnTypes() {}

  /**
   * Calls {@code planner} with {@code otherSources}. If it refuses the query, calls it again with
   * typed replacements of the text inputs among {@code sources}, which it may modify.
   */
  static JobDefinition planWithFallback(
      TableIdentity identity,
      Map<String, InputSource> sources,
      Map<String, InputSource> otherSources,
      Function<Map<String, InputSource>, JobDefinition> planner) {
    Map<String, InputSource> originalSources = Map.copyOf(sources);
    try {
      return planner.apply(otherSources);
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT || identity.base().isEmpty()) {
        throw e;
      }
      Map<String, InputSource> replacements = new HashMap<>();
      originalSources.forEach(
          (name, source) -> {
            if (source instanceof TextSource text
                && text.getColumns().stream()
                    .anyMatch(column -> column.type().containsType(SqlType.NULL::equals))) {
              replacements.put(name, text.withEmptyColumnTypes(readPreviousTypes(identity, name)));
            }
          });
      if (replacements.isEmpty()) {
        throw e;
      }
      replacements.putAll(otherSources);
      sources.clear();
      sources.putAll(originalSources);
      return planner.apply(replacements);
    }
  }

  private static Map<String, SqlType> readPreviousTypes(TableIdentity identity, String inputName) {
    TableHead head = identity.base().orElseThrow();
    return Optional.ofNullable(head.metadata().currentSnapshot())
        .map(Snapshot::summary)
        .map(summary -> summary.get(TableHead.JOB_ID_PROPERTY))
        .flatMap(jobId -> findInput(identity, jobId, inputName))
        .orElseGet(() -> PinnedInput.ofIceberg(inputName, head.metadata().schema(), List.of()))
        .columns()
        .stream()
        .collect(Collectors.toMap(Column::name, Column::type));
  }

  private static Optional<PinnedInput> findInput(
      TableIdentity identity, String jobId, String inputName) {
    try {
      return QueryPlan.of(Job.load(identity.table(), jobId)).inputs().stream()
          .filter(input -> input.name().equals(inputName))
          .findAny();
    } catch (StagewriteException e) {
      if (!e.getCode().isConclusive()) {
        throw e;
      }
      // The job has no query, or its plan no longer exists.
      return Optional.empty();
    }
  }
}
