package dev.stagewrite.planner;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableIdentity;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.input.IcebergTypes;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.planner.source.TextSource;
import dev.stagewrite.planner.source.UnprunedInputs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;

/**
 * Gives a type to the columns of text inputs that have no value, where the job needs one: {@code
 * year(d)} is refused without it, and {@code d + 30} would change a type of the table. A column
 * takes the type that it had in the table's latest job with that input, or else in the table.
 */
final class EmptyColumnTypes {
  /** Bounds the plans that are read to skip deletes, compactions and loads of other inputs. */
  private static final int MAXIMUM_VERSION_COUNT = 100;

  private final TableIdentity identity;
  private final TableMetadata metadata;
  private final Map<String, InputSource> sources;
  private final Map<String, InputSource> untypedSources;
  private final Supplier<JobDefinition> planner;

  /** The previous type of a column without a value. */
  private record Candidate(String inputName, Column column) {}

  /**
   * The result of planning with {@code candidates}.
   *
   * @param refusal the first line of the error; empty if the job is accepted
   */
  private record Trial(List<Candidate> candidates, Set<String> retypedNames, String refusal) {
    boolean isAccepted() {
      return refusal.isEmpty();
    }

    boolean isAtLeastAsGoodAs(Trial other) {
      return isAccepted() && (!other.isAccepted() || other.retypedNames.containsAll(retypedNames));
    }
  }

  private EmptyColumnTypes(
      TableIdentity identity, Map<String, InputSource> sources, Supplier<JobDefinition> planner) {
    this.identity = identity;
    metadata = identity.base().orElseThrow().metadata();
    this.sources = sources;
    untypedSources = new TreeMap<>(sources);
    this.planner = planner;
  }

  /**
   * Calls {@code planner} with {@code otherSources}, possibly several times with replacements of
   * the text inputs among {@code sources}, which both modify. The result is that of the last call.
   */
  static JobDefinition planWithFallback(
      TableIdentity identity,
      Map<String, InputSource> sources,
      Map<String, InputSource> otherSources,
      Function<Map<String, InputSource>, JobDefinition> planner) {
    return identity.base().isPresent()
            && sources.values().stream().anyMatch(EmptyColumnTypes::hasUntypedColumn)
        ? new EmptyColumnTypes(identity, sources, () -> planner.apply(otherSources)).planJob()
        : planner.apply(otherSources);
  }

  private static boolean hasUntypedColumn(InputSource source) {
    return source instanceof TextSource text && text.hasUntypedColumn();
  }

  private JobDefinition planJob() {
    JobDefinition untyped;
    try {
      untyped = planWithTypes(List.of());
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      return planWithTypes(selectCandidates().candidates());
    }
    Set<String> retypedNames = listRetypedColumns(untyped);
    if (retypedNames.isEmpty()) {
      return untyped;
    }
    Trial selected = selectCandidates();
    return planWithTypes(
        selected.isAccepted() && retypedNames.containsAll(selected.retypedNames())
            ? selected.candidates()
            : List.of());
  }

  /** Omits each type that the job does not need: it could fail {@code coalesce(code, 'none')}. */
  private Trial selectCandidates() {
    Trial trial = runTrial(listCandidates());
    if (!trial.isAccepted()) {
      trial = omitCandidates(trial, trial.candidates());
    }
    return trial.isAccepted() ? omitCandidates(trial, trial.candidates()) : trial;
  }

  /**
   * Returns {@code current} without the members of {@code group} that it does not need. This
   * bisects, because a job needs few of a wide input's types.
   */
  private Trial omitCandidates(Trial current, List<Candidate> group) {
    if (group.isEmpty()) {
      return current;
    }
    Trial reduced =
        runTrial(current.candidates().stream().filter(other -> !group.contains(other)).toList());
    if (reduced.isAtLeastAsGoodAs(current)) {
      return reduced;
    }
    // If the refusal is the same, then no type of the group causes it.
    if (group.size() == 1
        || (!reduced.isAccepted() && reduced.refusal().equals(current.refusal()))) {
      return current;
    }
    int middle = group.size() / 2;
    return omitCandidates(
        omitCandidates(current, group.subList(0, middle)), group.subList(middle, group.size()));
  }

  private List<Candidate> listCandidates() {
    List<Candidate> candidates = new ArrayList<>();
    untypedSources.forEach(
        (name, source) -> {
          if (hasUntypedColumn(source)) {
            for (Column column : readPreviousInput(name).columns()) {
              if (!((TextSource) source)
                  .withEmptyColumnTypes(List.of(column))
                  .getColumns()
                  .equals(source.getColumns())) {
                candidates.add(new Candidate(name, column));
              }
            }
          }
        });
    return candidates;
  }

  private JobDefinition planWithTypes(List<Candidate> candidates) {
    sources.clear();
    sources.putAll(untypedSources);
    for (Candidate candidate : candidates) {
      sources.computeIfPresent(
          candidate.inputName(),
          (name, source) ->
              ((TextSource) source).withEmptyColumnTypes(List.of(candidate.column())));
    }
    JobDefinition job = planner.get();
    if (candidates.isEmpty()) {
      return job;
    }
    // A check gets its types from the plan, which has only the inputs that the query reads.
    List<PinnedInput> inputs = QueryPlan.parsePlan(job.producer()).inputs();
    List<Candidate> planned =
        candidates.stream()
            .filter(
                candidate ->
                    inputs.stream().anyMatch(input -> input.name().equals(candidate.inputName())))
            .toList();
    return planned.equals(candidates) ? job : planWithTypes(planned);
  }

  private Trial runTrial(List<Candidate> candidates) {
    try {
      return new Trial(candidates, listRetypedColumns(planWithTypes(candidates)), "");
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      // The other lines have hints, which list the untyped columns.
      return new Trial(candidates, Set.of(), e.toString().lines().findFirst().orElseThrow());
    }
  }

  /** Returns the table's columns to which {@code job} gives another type, other than text. */
  private Set<String> listRetypedColumns(JobDefinition job) {
    if (job.mode() != WriteMode.OVERWRITE) {
      return Set.of();
    }
    List<Column> tableColumns = IcebergTypes.toColumns(metadata.schema());
    return IcebergTypes.toColumns(job.definition().parseSpec().schema()).stream()
        .filter(column -> !column.type().containsType(SqlType.VARCHAR::equals))
        .filter(
            column ->
                tableColumns.stream()
                    .anyMatch(
                        other ->
                            SqlTypes.isSameName(other.name(), column.name())
                                && !other.type().equals(column.type())))
        .map(Column::name)
        .collect(Collectors.toSet());
  }

  private PinnedInput readPreviousInput(String inputName) {
    return Stream.iterate(
            metadata.currentSnapshot(),
            Objects::nonNull,
            snapshot -> snapshot.parentId() == null ? null : metadata.snapshot(snapshot.parentId()))
        .limit(MAXIMUM_VERSION_COUNT)
        .flatMap(snapshot -> Stream.ofNullable(snapshot.summary()))
        .flatMap(summary -> Stream.ofNullable(summary.get(TableHead.JOB_ID_PROPERTY)))
        .flatMap(
            jobId ->
                UnprunedInputs.findPlannedInput(() -> Job.load(identity.table(), jobId), inputName)
                    .stream())
        .findFirst()
        .orElseGet(() -> PinnedInput.ofIceberg(inputName, metadata.schema(), List.of()));
  }
}
