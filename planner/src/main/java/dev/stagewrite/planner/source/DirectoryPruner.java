package dev.stagewrite.planner.source;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlParser;
import dev.stagewrite.sql.syntax.TableSource;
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
 * directories, and accepts a plan only if its scans exclude every directory that was not opened
 * (journal/directory-pruning.md).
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
   */
  record Pass(
      Map<String, Set<String>> directories,
      Map<String, InputSource> sources,
      JobDefinition job,
      Map<String, List<List<InputFilter>>> scans) {}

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
    boolean excludesDirectories =
        inputs.entrySet().stream()
            .anyMatch(
                input ->
                    !input
                        .getValue()
                        .listDirectories()
                        .equals(pass.directories().get(input.getKey())));
    return excludesDirectories
            && mayDependOnOtherColumns(SqlParser.parseQuery(engine, sql), pass.sources())
        ? planDirectories(pass.directories(), /* readsOtherSchemas= */ true)
        : pass;
  }

  /**
   * Returns whether a column that only excluded files have could change the meaning of {@code
   * query}. Without it, a subquery's name binds to an outer table, and a natural join loses a key.
   */
  private static boolean mayDependOnOtherColumns(Query query, Map<String, InputSource> sources) {
    return query.hasNode(
            TableSource.JoinedTables.class,
            join -> join.matching() == TableSource.JoinedTables.Matching.NATURAL)
        || query.findNodes(QueryBody.Select.class).stream()
            .flatMap(select -> select.findNodes(Query.class).stream())
            .anyMatch(
                subquery ->
                    subquery.hasNode(
                        QueryBody.Select.class, select -> hasUnknownName(select, sources)));
  }

  /** Returns whether an unqualified name in {@code select} is no column of its own inputs. */
  private static boolean hasUnknownName(QueryBody.Select select, Map<String, InputSource> sources) {
    Set<String> columnNames = new HashSet<>();
    for (FromItem item : select.from().listTables()) {
      if (item.source() instanceof TableSource.NamedTable table
          && sources.containsKey(table.getName())) {
        requireNonNull(sources.get(table.getName()))
            .getColumns()
            .forEach(column -> columnNames.add(SqlTypes.foldName(column.name())));
      }
    }
    return select.findOwnNodes(SqlExpression.ColumnReference.class).stream()
        .anyMatch(
            reference ->
                reference.path().size() == 1
                    && !columnNames.contains(SqlTypes.foldName(reference.getName())));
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
      pass = runPass(directories, /* readsOtherSchemas= */ false);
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
    return planDirectories(listNeededDirectories(pass), /* readsOtherSchemas= */ false);
  }

  /** Other files can change a type, and so a filter. The directories only grow, so this ends. */
  private Pass planDirectories(Map<String, Set<String>> directories, boolean readsOtherSchemas) {
    Pass pass;
    try {
      pass = runPass(directories, readsOtherSchemas);
    } catch (StagewriteException e) {
      // The query may name a column that only excluded files have, which is NULL in the others.
      pass = retryWithOtherSchemas(directories, e);
    }
    Map<String, Set<String>> needed = listNeededDirectories(pass);
    needed.forEach((name, set) -> set.addAll(requireNonNull(directories.get(name))));
    return needed.equals(directories) ? pass : planDirectories(needed, readsOtherSchemas);
  }

  private Pass retryWithOtherSchemas(
      Map<String, Set<String>> directories, StagewriteException failure) {
    if (FileSources.isOutage(failure)
        || inputs.values().stream().noneMatch(FileSources::isPartitioned)) {
      throw failure;
    }
    try {
      return runPass(directories, /* readsOtherSchemas= */ true);
    } catch (StagewriteException e) {
      throw FileSources.isOutage(e) ? e : failure;
    }
  }

  private Pass runPass(Map<String, Set<String>> directories, boolean readsOtherSchemas) {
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
                            requireNonNull(directories.get(input.getKey())), readsOtherSchemas)));
    JobDefinition job = planner.apply(new TreeMap<>(sources));
    QueryPlan plan = QueryPlan.parsePlan(job.producer());
    Map<String, List<List<InputFilter>>> scans = new HashMap<>();
    for (PinnedInput input : plan.inputs()) {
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
    return new Pass(directories, sources, job, scans);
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
