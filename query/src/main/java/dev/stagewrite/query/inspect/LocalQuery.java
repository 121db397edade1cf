package dev.stagewrite.query.inspect;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Optimizers;
import dev.stagewrite.engine.PhysicalSettings;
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
import dev.stagewrite.sql.analysis.ResultColumns;
import dev.stagewrite.sql.order.UndividedQueries;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import dev.stagewrite.sql.statement.SqlLexer;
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
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One SELECT on one engine, over local copies of the files and columns that it needs. */
final class LocalQuery {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalQuery.class);

  /** Reading fewer bytes takes less time than planning which to skip. */
  private static final long MINIMUM_PRUNED_BYTES = 1_000_000;

  private static final int FILE_COUNT_FACTOR = 8;

  /** A part is fetched in a fraction of a second, which is the delay of its first row. */
  private static final long PART_SIZE_BYTES = 32_000_000;

  private final Environment environment;
  private final Engine engine;
  private final String sql;
  private final Query query;
  private final boolean hasWindow;
  private final @Nullable Supplier<QueryPlan> planner;
  private final Map<String, InputSource> sources;
  private final Map<String, Set<String>> columnsRead = new HashMap<>();
  private final Map<String, Set<List<InputFilter>>> scanFilters = new HashMap<>();

  /** Without a {@code planner}, the query reads every file. */
  LocalQuery(
      Environment environment,
      Engine engine,
      String sql,
      Map<String, InputSource> sources,
      @Nullable Supplier<QueryPlan> planner) {
    this.planner = planner;
    // The rewrite may replace a window function by other calls.
    this.hasWindow = SqlLexer.listTokens(sql).stream().anyMatch(token -> token.matches("OVER"));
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

  /** Binds the query over empty tables. Invalid SQL fails here, before anything is fetched. */
  List<Column> describeColumns() {
    return readColumns(
        createEmptyInputs(), Map.of(), () -> ResultColumns.describeResult(engine, sql));
  }

  private List<PinnedInput> createEmptyInputs() {
    return sources.entrySet().stream()
        .map(
            source ->
                PinnedInput.ofParquet(source.getKey(), source.getValue().getColumns(), List.of()))
        .toList();
  }

  /** Returns empty if the query needs files of more than {@code sizeLimitBytes}. */
  Optional<QueryResult> runQuery(int rowLimit, long sizeLimitBytes) {
    List<PinnedInput> inputs = pinInputs(sizeLimitBytes);
    OptionalLong sqlLimit = findRowLocalLimit(inputs);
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
    return sumSizeBytes(inputs) > sizeLimitBytes
        ? Optional.empty()
        : Optional.of(readRows(inputs, rowLimit));
  }

  /**
   * Writes nothing and returns false if the query needs a job. One that keeps every row of a table
   * needs none at any size, because its client is slower than one engine, and may stop after a few
   * rows.
   */
  boolean streamRows(long sizeLimitBytes, RowSink sink) {
    List<PinnedInput> inputs = pinInputs(sizeLimitBytes);
    OptionalLong sqlLimit = findRowLocalLimit(inputs);
    boolean isLarge = sumSizeBytes(inputs) > sizeLimitBytes;
    if (sqlLimit.isEmpty() || (isLarge && ((Select) query.body()).where() != null)) {
      if (!isLarge) {
        writeRows(inputs, "", sink);
      }
      return !isLarge;
    }
    for (PinnedInput part : splitInput(inputs.get(0))) {
      long remainingRowCount = sqlLimit.getAsLong() - sink.getRowCount();
      writeRows(
          List.of(part),
          sqlLimit.getAsLong() == Long.MAX_VALUE ? "" : " LIMIT " + remainingRowCount,
          sink);
      if (sink.getRowCount() == sqlLimit.getAsLong()) {
        break;
      }
    }
    return true;
  }

  /** Returns at least one part. Each has consecutive files, and fits a scratch directory. */
  static List<PinnedInput> splitInput(PinnedInput input) {
    List<PinnedInput> parts = new ArrayList<>();
    List<InputFile> files = new ArrayList<>();
    long sizeBytes = 0;
    for (InputFile file : input.files()) {
      if (!files.isEmpty() && sizeBytes + file.sizeBytes() > PART_SIZE_BYTES) {
        parts.add(input.withFiles(files));
        files = new ArrayList<>();
        sizeBytes = 0;
      }
      files.add(file);
      sizeBytes += file.sizeBytes();
    }
    parts.add(input.withFiles(files));
    return parts;
  }

  private void writeRows(List<PinnedInput> inputs, String limitClause, RowSink sink) {
    long earlierRowCount = sink.getRowCount();
    readNeededColumns(
        inputs,
        () -> sink.getRowCount() == earlierRowCount,
        () -> {
          String rowsSql = QueryResult.formatGuardedSource(engine, sql) + limitClause;
          PhysicalSettings.chooseSettings(engine, rowsSql, Optimizers.ALLOWED)
              .applySettings(engine);
          sink.writeRows(engine, rowsSql, ResultColumns.describeResult(engine, sql));
          return sink;
        });
  }

  private static long sumSizeBytes(List<PinnedInput> inputs) {
    return inputs.stream().mapToLong(PinnedInput::sumSizeBytes).sum();
  }

  private List<PinnedInput> pinInputs(long sizeLimitBytes) {
    if (isDescribeStatement()) {
      return createEmptyInputs();
    }
    if (planner != null
        && sources.values().stream().mapToLong(InputSource::sumSizeBytes).sum()
            > Math.min(sizeLimitBytes, MINIMUM_PRUNED_BYTES)) {
      describeColumns();
      collectScans(planner);
    }
    return sources.keySet().stream().map(this::pinInput).toList();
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
  private OptionalLong findRowLocalLimit(List<PinnedInput> inputs) {
    boolean isRowLocal =
        inputs.size() == 1
            && !hasWindow
            && query.body() instanceof Select select
            && select.from().source() instanceof NamedTable
            && select.from().sample() == null
            && select.equals(new Select(select.items(), select.from()).withWhere(select.where()))
            && query.findNodes(Query.class).size() == 1
            && !query.hasNode(
                Call.class,
                call -> call.getName().matches("unnest|unlist|.*_table|generate_subscripts"))
            // An aggregate has a row over empty tables.
            && readRows(createEmptyInputs(), 1).rows().isEmpty();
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

  private QueryResult readRows(List<PinnedInput> inputs, int rowLimit) {
    return readNeededColumns(inputs, () -> true, () -> QueryResult.read(engine, sql, rowLimit));
  }

  /** This engine may read a column that a stage would not, which is an error outside TRY. */
  private <T> T readNeededColumns(
      List<PinnedInput> inputs, BooleanSupplier canRepeat, Supplier<T> reader) {
    try {
      return readColumns(
          inputs, sql.matches("(?is).*\\btry\\b.*") ? Map.of() : columnsRead, reader);
    } catch (StagewriteException e) {
      if (!FetchedInput.isUnfetchedColumnFailure(e) || !canRepeat.getAsBoolean()) {
        throw e;
      }
      return readColumns(inputs, Map.of(), reader);
    }
  }

  private <T> T readColumns(
      List<PinnedInput> inputs, Map<String, Set<String>> columns, Supplier<T> reader) {
    InputFetcher fetcher = new InputFetcher(environment, ScratchDirectory.chooseDefaultRoot());
    List<FetchedInput> copies = new ArrayList<>();
    try {
      for (PinnedInput input : inputs) {
        copies.add(
            fetcher.fetchInput(input, columns.getOrDefault(input.name(), input.listColumnNames())));
      }
      copies.forEach(copy -> copy.attachView(engine));
      return reader.get();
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
