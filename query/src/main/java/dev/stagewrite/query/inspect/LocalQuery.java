package dev.stagewrite.query.inspect;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.sql.order.UndividedQueries;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import dev.stagewrite.sql.syntax.Modifier.Limit;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import dev.stagewrite.sql.syntax.SqlParser;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import dev.stagewrite.sql.syntax.TableSource.Show;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One SELECT on one engine, over local copies of the files and columns that it needs. */
final class LocalQuery {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalQuery.class);

  /** Reading fewer bytes takes less time than planning which to skip. */
  private static final long MINIMUM_PRUNED_BYTES = 1_000_000;

  private static final int FILE_COUNT_FACTOR = 8;

  private final Environment environment;
  private final Engine engine;
  private final String sql;
  private final Query query;
  private final Map<String, InputSource> sources;
  private final Map<String, Set<String>> columnsRead = new HashMap<>();
  private final Map<String, Set<List<InputFilter>>> scanFilters = new HashMap<>();

  LocalQuery(Environment environment, Engine engine, String sql, Map<String, InputSource> sources) {
    this.environment = environment;
    this.engine = engine;
    Map<String, List<Column>> schemas = new HashMap<>();
    sources.forEach((name, source) -> schemas.put(name, source.getColumns()));
    this.sql =
        UndividedQueries.restoreOrder(
            engine, RewritePipeline.rewriteSql(engine, sql, schemas), schemas);
    this.query = SqlParser.parseQuery(engine, this.sql);
    this.sources = sources;
  }

  /** Runs the query over empty tables. Invalid SQL fails here, before anything is fetched. */
  QueryResult describeResult() {
    return readEmptyTables(1);
  }

  private QueryResult readEmptyTables(int rowLimit) {
    return readRows(
        sources.entrySet().stream()
            .map(
                source ->
                    PinnedInput.ofParquet(
                        source.getKey(), source.getValue().getColumns(), List.of()))
            .toList(),
        rowLimit);
  }

  /** Returns empty if the query needs files of more than {@code sizeLimitBytes}. */
  Optional<QueryResult> runQuery(Supplier<QueryPlan> planner, int rowLimit, long sizeLimitBytes) {
    if (isDescribeStatement()) {
      return Optional.of(readEmptyTables(rowLimit));
    }
    boolean isAggregate = !describeResult().rows().isEmpty();
    if (sources.values().stream().mapToLong(InputSource::sumSizeBytes).sum()
        > Math.min(sizeLimitBytes, MINIMUM_PRUNED_BYTES)) {
      collectScans(planner);
    }
    List<PinnedInput> inputs = sources.keySet().stream().map(this::pinInput).toList();
    OptionalLong sqlLimit =
        isAggregate || inputs.size() != 1 ? OptionalLong.empty() : findRowLocalLimit();
    for (int fileCount = 1;
        sqlLimit.isPresent() && fileCount < inputs.get(0).files().size();
        fileCount *= FILE_COUNT_FACTOR) {
      PinnedInput prefix = inputs.get(0).withFiles(inputs.get(0).files().subList(0, fileCount));
      if (prefix.sumSizeBytes() > sizeLimitBytes) {
        return Optional.empty();
      }
      QueryResult result = readRows(List.of(prefix), rowLimit);
      if (result.isTruncated() || result.rows().size() == sqlLimit.getAsLong()) {
        return Optional.of(result);
      }
    }
    return inputs.stream().mapToLong(PinnedInput::sumSizeBytes).sum() > sizeLimitBytes
        ? Optional.empty()
        : Optional.of(readRows(inputs, rowLimit));
  }

  /** Returns whether the query reads only the result of DESCRIBE, which needs no rows. */
  private boolean isDescribeStatement() {
    return query.body() instanceof Select select
        && select.from().source() instanceof Show show
        && show.kind() == Show.Kind.DESCRIBE
        && !query.hasNode(Subquery.class);
  }

  private void collectScans(Supplier<QueryPlan> planner) {
    try {
      for (StagePlan stage : planner.get().stages()) {
        for (ScanSource scan : stage.listScans()) {
          columnsRead
              .computeIfAbsent(scan.inputName(), name -> new HashSet<>())
              .addAll(scan.columns());
          scanFilters
              .computeIfAbsent(scan.inputName(), name -> new HashSet<>())
              .add(scan.filters());
        }
      }
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      LOGGER.debug("The query is valid, but not as a job, so it reads every file", e);
    }
  }

  /** Returns the files that any scan of the table needs, in their order. */
  private PinnedInput pinInput(String name) {
    InputSource source = Objects.requireNonNull(sources.get(name));
    List<PinnedInput> scans =
        scanFilters.getOrDefault(name, Set.of(List.of())).stream().map(source::pinInput).toList();
    if (scans.size() == 1) {
      return scans.get(0);
    }
    Set<Location> locations =
        scans.stream()
            .flatMap(scan -> scan.files().stream())
            .map(InputFile::location)
            .collect(Collectors.toSet());
    return new FilteredSource(source, locations::contains).pinInput(List.of());
  }

  /**
   * Returns the most rows of a query whose result over more files only has more rows at its end.
   */
  private OptionalLong findRowLocalLimit() {
    boolean isRowLocal =
        query.body() instanceof Select select
            && select.from().source() instanceof NamedTable
            && select.from().sample() == null
            && select.equals(new Select(select.items(), select.from()).withWhere(select.where()))
            && query.findNodes(Query.class).size() == 1
            && !query.hasNode(
                Call.class,
                call ->
                    call.over() != null
                        || call.getName().matches("unnest|unlist|.*_table|generate_subscripts"));
    if (isRowLocal && query.modifiers().isEmpty()) {
      return OptionalLong.of(Long.MAX_VALUE);
    }
    return (isRowLocal
            && query.modifiers().size() == 1
            && query.modifiers().get(0) instanceof Limit limit
            && limit.offset() == null
            && !limit.isPercentage()
            && limit.count() instanceof Literal count
            && count.text().matches("[0-9]{1,18}"))
        ? OptionalLong.of(Long.parseLong(count.text()))
        : OptionalLong.empty();
  }

  /** This engine may read a column that a stage would not, which is an error outside TRY. */
  private QueryResult readRows(List<PinnedInput> inputs, int rowLimit) {
    try {
      return readColumns(
          inputs, sql.matches("(?is).*\\btry\\b.*") ? Map.of() : columnsRead, rowLimit);
    } catch (StagewriteException e) {
      if (!FetchedInput.isUnfetchedColumnFailure(e)) {
        throw e;
      }
      return readColumns(inputs, Map.of(), rowLimit);
    }
  }

  private QueryResult readColumns(
      List<PinnedInput> inputs, Map<String, Set<String>> columns, int rowLimit) {
    InputFetcher fetcher = new InputFetcher(environment, ScratchDirectory.chooseDefaultRoot());
    List<FetchedInput> copies = new ArrayList<>();
    try {
      for (PinnedInput input : inputs) {
        copies.add(
            fetcher.fetchInput(input, columns.getOrDefault(input.name(), input.listColumnNames())));
      }
      copies.forEach(copy -> copy.attachView(engine));
      return QueryResult.read(engine, sql, rowLimit);
    } catch (StagewriteException e) {
      throw copies.stream()
          .map(copy -> copy.explainFailure(e))
          .filter(cause -> !cause.equals(e))
          .findFirst()
          .orElse(e);
    } finally {
      copies.forEach(FetchedInput::close);
    }
  }
}
