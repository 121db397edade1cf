package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.TableIdentity;
import dev.stagewrite.engine.Column;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.JoinFilter;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StageSource;
import dev.stagewrite.planner.correction.FileListSource;
import dev.stagewrite.planner.estimate.InputSampler;
import dev.stagewrite.planner.refresh.DerivedScan;
import dev.stagewrite.planner.refresh.RangeFilter;
import dev.stagewrite.planner.source.FileBucket;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.sql.relation.OpaqueQuery;
import dev.stagewrite.sql.relation.SharedQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Gives the stage planner an input for each derived scan of a refresh, and then attaches their
 * range filters to the planned stages.
 */
final class RefreshSources {
  private static final Pattern DERIVED_NAME_PATTERN = Pattern.compile("_derived[0-9]+");

  private final Map<String, DerivedScan> derivedScans;
  private final List<SharedQuery> lastQueries;
  private final Map<String, PlanningInput> inputs;
  private final Map<String, Integer> stageIndexes = new HashMap<>();

  /** An input under the name of one derived scan, by which that scan is found in the stages. */
  private record RenamedSource(InputSource source, String name) implements InputSource {
    @Override
    public List<Column> getColumns() {
      return source.getColumns();
    }

    @Override
    public long sumSizeBytes() {
      return source.sumSizeBytes();
    }

    @Override
    public List<String> getPartitionColumns() {
      return source.getPartitionColumns();
    }

    @Override
    public boolean isTable(TableIdentity table) {
      return source.isTable(table);
    }

    @Override
    public PinnedInput pinInput(List<InputFilter> filters) {
      return source.pinInput(filters).withName(name);
    }

    @Override
    public Optional<FileBucket> findBucket(InputFile file, String column) {
      return source.findBucket(file, column);
    }

    @Override
    public Function<Location, ValueRange> readIntegerRanges(String columnName) {
      return source.readIntegerRanges(columnName);
    }
  }

  /** {@code lastQueries} need a stage after those of all range filters. */
  RefreshSources(
      Environment environment,
      Map<String, DerivedScan> derivedScans,
      List<SharedQuery> lastQueries,
      Map<String, PlanningInput> queryInputs) {
    this.derivedScans = derivedScans;
    this.lastQueries = lastQueries;
    this.inputs = new TreeMap<>(queryInputs);
    derivedScans.forEach(
        (name, scan) -> {
          PinnedInput files = scan.files();
          PlanningInput input =
              files == null
                  ? requireNonNull(queryInputs.get(scan.inputName()))
                  : inputs.computeIfAbsent(
                      files.name(),
                      unused ->
                          new PlanningInput(
                              new FileListSource(files),
                              files,
                              InputSampler.estimateInput(environment, files)));
          inputs.put(
              name,
              new PlanningInput(
                  new RenamedSource(input.source(), name),
                  input.allFiles().withName(name),
                  input.estimate()));
        });
  }

  /** Returns the inputs for the stage planner. */
  Map<String, PlanningInput> getInputs() {
    return inputs;
  }

  /** Returns the inputs of the stored plan. */
  List<PlanningInput> listStoredInputs() {
    return inputs.entrySet().stream()
        .filter(input -> !derivedScans.containsKey(input.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }

  /**
   * Returns the queries that need a stage although no operator may read them, each after its
   * sources.
   */
  List<SharedQuery> listSideQueries() {
    List<SharedQuery> queries = new ArrayList<>();
    derivedScans.values().stream()
        .filter(scan -> scan.filter() != null)
        .forEach(scan -> queries.add(requireNonNull(scan.filter()).getRanges()));
    queries.addAll(lastQueries);
    Set<String> names = new HashSet<>();
    return queries.stream().filter(query -> names.add(query.name())).toList();
  }

  /**
   * Notes the stages of {@link #listSideQueries}, and removes them from the sources of the last
   * stage.
   */
  PlannedGraph removeSideSources(PlannedGraph graph) {
    Set<String> names =
        listSideQueries().stream().map(SharedQuery::name).collect(Collectors.toSet());
    graph.stages().get(graph.stages().size() - 1).listExchanges().stream()
        .filter(source -> names.contains(source.viewName()))
        .forEach(source -> stageIndexes.put(source.viewName(), source.producerStage()));
    // A stage of the second plan for hot keys can have the sources of the last stage.
    return new PlannedGraph(
        graph.stages().stream()
            .map(
                stage ->
                    stage.withSources(
                        stage.sources().stream()
                            .filter(source -> !names.contains(source.viewName()))
                            .toList()))
            .toList(),
        graph.batches());
  }

  /** Returns {@code graph} with the filters and the stored input names of the derived scans. */
  PlannedGraph attachFilters(PlannedGraph graph) {
    return new PlannedGraph(
        graph.stages().stream().map(this::attachFilters).toList(), graph.batches());
  }

  private StagePlan attachFilters(StagePlan stage) {
    List<StageSource> sources = new ArrayList<>();
    Set<StageSource> rangeSources = new LinkedHashSet<>();
    for (StageSource source : stage.sources()) {
      if (source instanceof ScanSource scan && derivedScans.containsKey(scan.inputName())) {
        RangeFilter filter = derivedScans.get(scan.inputName()).filter();
        List<JoinFilter> filters = new ArrayList<>(scan.joinFilters());
        if (filter != null) {
          JoinFilter stored = filter.toJoinFilter(getStageIndex(filter.getRanges()));
          filters.add(stored);
          rangeSources.addAll(stored.sources());
        }
        sources.add(scan.withJoinFilters(filters, scan.keyColumns()));
      } else {
        sources.add(source);
      }
    }
    sources.addAll(rangeSources);
    return describeStage(stage.withSources(restoreNames(sources)));
  }

  /** Names the inputs as the user knows them, and the stages that only serve a range filter. */
  private StagePlan describeStage(StagePlan stage) {
    boolean isRangeStage =
        stage.sink() instanceof ExchangeSink sink
            && listSideQueries().stream()
                .map(SharedQuery::definition)
                .anyMatch(
                    side ->
                        side instanceof OpaqueQuery
                            && side.listColumns()
                                .equals(
                                    sink.columns().stream().map(ExchangeColumn::name).toList()));
    return stage.withDescription(
        isRangeStage
            ? "cover the keys by ranges, with which scans skip row groups"
            : DERIVED_NAME_PATTERN
                .matcher(stage.description())
                .replaceAll(
                    match ->
                        Matcher.quoteReplacement(
                            Optional.ofNullable(derivedScans.get(match.group()))
                                .map(DerivedScan::describeRows)
                                .orElse(match.group()))));
  }

  private List<StageSource> restoreNames(List<StageSource> sources) {
    return sources.stream()
        .map(source -> source instanceof ScanSource scan ? restoreName(scan) : source)
        .toList();
  }

  private StageSource restoreName(ScanSource scan) {
    DerivedScan derived = derivedScans.get(scan.inputName());
    return scan.withInputName(derived == null ? scan.inputName() : derived.getStoredName())
        .withJoinFilters(
            scan.joinFilters().stream()
                .map(filter -> filter.withSources(restoreNames(filter.sources())))
                .toList(),
            scan.keyColumns());
  }

  /**
   * Returns the index that the stage of one of {@link #listSideQueries} has in the planned graph.
   */
  int getStageIndex(SharedQuery query) {
    return requireNonNull(stageIndexes.get(query.name()));
  }
}
