package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableIdentity;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.planner.source.TextSource;
import dev.stagewrite.planner.source.UnprunedInputs;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * Plans a query such as {@code year(d)}, which needs a type for a text column that has no value.
 * The column takes the type that it had in the job of the table's current rows, or else in the
 * table.
 */
final class EmptyColumnTypes {
  private EmptyColumnTypes() {}

  /**
   * Calls {@code planner}. If it refuses the query, calls it again with typed replacements of the
   * text inputs among {@code sources}, which both modify. An overwrite tries the types of the
   * previous job first, because its result decides the table's types.
   */
  static JobDefinition planWithFallback(
      TableIdentity identity,
      WriteMode mode,
      Map<String, InputSource> sources,
      Supplier<JobDefinition> planner) {
    Map<String, InputSource> originalSources = Map.copyOf(sources);
    if (identity.base().isEmpty()
        || originalSources.values().stream().noneMatch(EmptyColumnTypes::hasUntypedColumn)) {
      return planner.get();
    }
    Function<String, Optional<PinnedInput>> findPrevious =
        name -> findPreviousInput(identity, name);
    Function<String, Optional<PinnedInput>> findNone = name -> Optional.empty();
    Schema schema = identity.base().get().metadata().schema();
    Function<String, Optional<PinnedInput>> findAny =
        name ->
            findPrevious
                .apply(name)
                .or(() -> Optional.of(PinnedInput.ofIceberg(name, schema, List.of())));
    StagewriteException failure = null;
    for (Function<String, Optional<PinnedInput>> findTypes :
        mode == WriteMode.OVERWRITE
            ? List.of(findPrevious, findNone, findAny)
            : List.of(findNone, findAny)) {
      sources.clear();
      sources.putAll(originalSources);
      sources.replaceAll(
          (name, source) ->
              hasUntypedColumn(source)
                  ? findTypes
                      .apply(name)
                      .<InputSource>map(((TextSource) source)::withEmptyColumnTypes)
                      .orElse(source)
                  : source);
      try {
        return planner.get();
      } catch (StagewriteException e) {
        if (e.getCode() != ErrorCode.INVALID_INPUT) {
          throw e;
        }
        failure = e;
      }
    }
    throw requireNonNull(failure);
  }

  private static boolean hasUntypedColumn(InputSource source) {
    return source instanceof TextSource text && text.hasUntypedColumn();
  }

  /** Skips compactions, which have no input. */
  private static Optional<PinnedInput> findPreviousInput(TableIdentity identity, String inputName) {
    TableMetadata metadata = identity.base().orElseThrow().metadata();
    return Stream.iterate(
            metadata.currentSnapshot(),
            Objects::nonNull,
            snapshot -> snapshot.parentId() == null ? null : metadata.snapshot(snapshot.parentId()))
        .filter(snapshot -> !DataOperations.REPLACE.equals(snapshot.operation()))
        .findFirst()
        .map(Snapshot::summary)
        .map(summary -> summary.get(TableHead.JOB_ID_PROPERTY))
        .flatMap(
            jobId ->
                UnprunedInputs.findPlannedInput(
                    () -> Job.load(identity.table(), jobId), inputName));
  }
}
