package dev.stagewrite.planner.source;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.sql.syntax.SqlParser;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;

/**
 * Plans a query without opening the directories that its filters exclude. The filters come from the
 * plan, and the plan needs the schema of the files that are read. So it plans on predicted
 * directories, and accepts a plan only if its scans exclude every directory that was not opened,
 * and if no column of such a directory could capture a name (journal/directory-pruning.md).
 */
final class DirectoryPruner {
  private final Environment environment;
  private final Map<String, FileSources> inputs;
  private final Function<Map<String, InputSource>, JobDefinition> planner;

  /**
   * One planning pass.
   *
   * @param directories the opened directories, by input name
   * @param scans the distinct conjunctions of filters of each input that the query reads
   * @param schemas the columns of those inputs, also of tables
   */
  record Pass(
      Map<String, Set<String>> directories,
      Map<String, InputSource> sources,
      JobDefinition job,
      Map<String, List<List<InputFilter>>> scans,
      Map<String, List<Column>> schemas) {}

  /** {@code planner} gets a mutable map with a source for each of {@code inputs}. */
  DirectoryPruner(
      Environment environment,
      Map<String, FileSources> inputs,
      Function<Map<String, InputSource>, JobDefinition> planner) {
    this.environment = environment;
    this.inputs = inputs;
    this.planner = planner;
  }

  /** Plans {@code sql}, which must stay within the sandbox. */
  Pass planQuery(Engine engine, String sql) {
    Pass pass = planPredictedDirectories(engine, sql);
    Set<String> completeNames = new HashSet<>();
    // The added columns of one input can change the plan, so the others are checked again.
    while (completeNames.addAll(listCapturingInputs(engine, sql, pass, completeNames))) {
      pass = planDirectories(pass.directories(), completeNames);
    }
    return pass;
  }

  /** Returns the inputs of which a column that only excluded files have could capture a name. */
  private List<String> listCapturingInputs(
      Engine engine, String sql, Pass pass, Set<String> completeNames) {
    return inputs.entrySet().stream()
        .filter(
            input ->
                !input.getValue().listDirectories().equals(pass.directories().get(input.getKey())))
        .map(Map.Entry::getKey)
        .filter(name -> !completeNames.contains(name) && pass.schemas().containsKey(name))
        .filter(name -> NameCaptureChecker.mayCaptureName(engine, sql, pass.schemas(), name))
        .toList();
  }

  private Pass planPredictedDirectories(Engine engine, String sql) {
    Map<String, Set<String>> directories = new HashMap<>();
    inputs.forEach(
        (name, input) ->
            directories.put(
                name,
                input.isPartitioned()
                    ? DirectoryPredictor.predictDirectories(
                        engine,
                        SqlParser.parseQuery(engine, sql),
                        input,
                        table -> inputs.containsKey(table) && !table.equals(name))
                    : input.listDirectories()));
    Pass pass;
    try {
      pass = runPass(directories, Set.of());
      if (listNeededDirectories(pass).equals(directories)) {
        return pass;
      }
    } catch (StagewriteException e) {
      // The cause may lie in an excluded directory. A plan without any directory has the filters.
      inputs.forEach(
          (name, input) ->
              directories.put(name, input.isPartitioned() ? Set.of() : input.listDirectories()));
      pass = retryWithOtherSchemas(directories, e);
    }
    return planDirectories(listNeededDirectories(pass), Set.of());
  }

  /** Other files can change a type, and so a filter. The directories only grow, so this ends. */
  private Pass planDirectories(Map<String, Set<String>> directories, Set<String> completeNames) {
    Pass pass;
    try {
      pass = runPass(directories, completeNames);
    } catch (StagewriteException e) {
      // The query may name a column that only excluded files have, which is NULL in the others.
      pass = retryWithOtherSchemas(directories, e);
    }
    Map<String, Set<String>> needed = listNeededDirectories(pass);
    Map<String, Set<String>> opened = pass.directories();
    needed.forEach((name, set) -> set.addAll(requireNonNull(opened.get(name))));
    return needed.equals(opened) ? pass : planDirectories(needed, completeNames);
  }

  private Pass retryWithOtherSchemas(
      Map<String, Set<String>> directories, StagewriteException failure) {
    if (FileSources.isOutage(failure)
        || inputs.values().stream().noneMatch(FileSources::isPartitioned)) {
      throw failure;
    }
    try {
      return runPass(directories, inputs.keySet());
    } catch (StagewriteException e) {
      throw FileSources.isOutage(e) ? e : failure;
    }
  }

  /** The inputs {@code completeNames} get the columns of their excluded files too. */
  private Pass runPass(Map<String, Set<String>> selections, Set<String> completeNames) {
    Map<String, Set<String>> directories = new HashMap<>(selections);
    inputs.forEach(
        (name, input) -> {
          // The columns of a text input come from a sample of all of its opened files.
          if (completeNames.contains(name) && input.isText()) {
            directories.put(name, input.listDirectories());
          }
        });
    Map<String, InputSource> sources = new ConcurrentSkipListMap<>();
    environment
        .parallelism()
        .limitTo(InputResolver.CONCURRENT_INPUT_COUNT)
        .forEach(
            List.copyOf(inputs.entrySet()),
            input ->
                sources.put(
                    input.getKey(),
                    input
                        .getValue()
                        .openDirectories(
                            requireNonNull(directories.get(input.getKey())),
                            completeNames.contains(input.getKey()))));
    JobDefinition job = planner.apply(new TreeMap<>(sources));
    QueryPlan plan = QueryPlan.parsePlan(job.producer());
    Map<String, List<List<InputFilter>>> scans = new HashMap<>();
    Map<String, List<Column>> schemas = new HashMap<>();
    for (PinnedInput input : plan.inputs()) {
      schemas.put(input.name(), input.columns());
      List<List<InputFilter>> filters =
          plan.stages().stream()
              .flatMap(stage -> stage.listScans().stream())
              .filter(scan -> scan.inputName().equals(input.name()))
              .map(ScanSource::filters)
              .distinct()
              .toList();
      // Without a scan, nothing proves that a directory is excluded.
      scans.put(input.name(), filters.isEmpty() ? List.of(List.of()) : filters);
    }
    return new Pass(directories, sources, job, scans, schemas);
  }

  private Map<String, Set<String>> listNeededDirectories(Pass pass) {
    Map<String, Set<String>> directories = new HashMap<>();
    inputs.forEach(
        (name, input) -> {
          List<List<InputFilter>> scans = pass.scans().get(name);
          directories.put(
              name,
              new HashSet<>(
                  scans != null && input.isPartitioned()
                      ? input.selectDirectories(requireNonNull(pass.sources().get(name)), scans)
                      : requireNonNull(pass.directories().get(name))));
        });
    return directories;
  }
}
