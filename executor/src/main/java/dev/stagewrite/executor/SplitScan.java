package dev.stagewrite.executor;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.parquet.encoder.FileOptions;
import dev.stagewrite.parquet.encoder.PageCopier;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.scan.AggregationRequest;
import dev.stagewrite.parquet.scan.EnumColumns;
import dev.stagewrite.parquet.scan.ReaderSelector;
import dev.stagewrite.parquet.scan.ScanFunction;
import dev.stagewrite.parquet.scan.ScanRequest;
import dev.stagewrite.plan.AggregatedScan;
import dev.stagewrite.plan.BatchInput;
import dev.stagewrite.plan.DirectScan;
import dev.stagewrite.plan.KeyRange;
import dev.stagewrite.plan.ScanSource;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One batch's files of a SPLIT scan. Their reader follows from the plan and the files alone. */
final class SplitScan implements BatchSource {
  /** Below this size, planning the query costs about as much as running it. */
  private static final long SMALL_INPUT_BYTES = 1_000_000;

  private final ScanSource source;
  private final PinnedInput input;
  private final BatchInput split;
  private final FetchedInput files;
  private @Nullable ScanRequest scanRequest;
  private @Nullable Groups groups;
  private boolean requiresSingleRows;
  private boolean requiresDuckDbReader;
  private Set<String> skippedColumns = Set.of();

  /**
   * The view has the groups of {@code request}, over which {@code sql} replaces {@code stageSql}.
   */
  private record Groups(AggregationRequest request, String stageSql, String sql) {}

  SplitScan(InputFetcher fetcher, PinnedInput input, ScanSource source, BatchInput split) {
    this.source = source;
    this.input = input;
    this.split = split;
    this.files = InputViews.fetchColumns(fetcher, input, source, split.files());
  }

  long getSizeBytes() {
    return split.sumSizeBytes();
  }

  /**
   * Returns a copier of the columns whose pages need no decoding, and makes them NULL in the view.
   */
  Optional<PageCopier> skipCopyableColumns(FileOptions options) {
    if (split.files().stream().anyMatch(file -> file.deletes() != null)) {
      return Optional.empty();
    }
    Set<String> names =
        input.columns().stream()
            .filter(column -> files.isUnconverted(column.name(), column.type()))
            .map(Column::name)
            .collect(Collectors.toSet());
    Optional<PageCopier> copier =
        files
            .findOnlyFile()
            .flatMap(
                file ->
                    PageCopier.findCopier(
                        options, file.path(), file.schema(), file.rowGroups(), names));
    skippedColumns = copier.map(PageCopier::getColumnNames).orElse(Set.of());
    return copier;
  }

  /**
   * Lets the scan function read the files where it is faster than DuckDB's reader: if it filters
   * rows or returns ENUMs, or if the batch is so small that sharing a prepared query matters. An
   * engine has one such function, so this may be called for only one scan of a batch.
   *
   * @param otherLabels returns the values of the ENUM candidates of the stage's WHOLE scans
   * @param stageSql the query that reads the view; null if the scan must return single rows
   */
  ScanReader chooseReader(Supplier<Set<String>> otherLabels, @Nullable String stageSql) {
    groups = null;
    ScanRequest scan =
        requiresDuckDbReader ? null : ScanRequest.findScan(files, listKeyFilters()).orElse(null);
    if (scan == null) {
      return ScanReader.DUCKDB;
    }
    groups = stageSql == null ? null : findGroups(scan, stageSql).orElse(null);
    if (groups != null) {
      return ScanReader.AGGREGATED;
    }
    scan.file().skipColumns(skippedColumns);
    scan.selectJsonFilters(source.jsonFilters());
    if (!source.enumCandidates().isEmpty() && EnumColumns.hasEnoughRows(scan.file())) {
      scan.selectEnumColumns(source.enumCandidates(), otherLabels.get());
    }
    if (getSizeBytes() > SMALL_INPUT_BYTES && !ReaderSelector.isFunctionFaster(scan)) {
      return ScanReader.DUCKDB;
    }
    scanRequest = scan;
    return scan.file().getEnumColumns().labels().isEmpty()
        ? ScanReader.FUNCTION
        : ScanReader.FUNCTION_WITH_ENUMS;
  }

  private Optional<Groups> findGroups(ScanRequest scan, String stageSql) {
    AggregatedScan plan = source.aggregatedScan();
    return plan == null
            || !plan.describesQuery(stageSql)
            || requiresSingleRows
            || split.keyRange() != null
        ? Optional.empty()
        : AggregationRequest.findRequest(scan, plan.aggregation())
            .map(request -> new Groups(request, stageSql, plan.sql()));
  }

  /**
   * Returns the rows of {@code sql} without running it, if the plan and the files allow that. It
   * requires that no other SPLIT scan of the batch has a file.
   */
  Optional<DirectRows> findDirectRows(String sql) {
    DirectScan plan = source.directScan();
    if (plan == null
        || !plan.describesQuery(sql)
        || requiresDuckDbReader
        || !skippedColumns.isEmpty()) {
      return Optional.empty();
    }
    KeyRange keyRange = split.keyRange();
    String viewNumbersSql =
        keyRange == null
            ? null
            : "SELECT #1 FROM (SELECT row_number() OVER (), %s FROM (%s)) WHERE %s"
                .formatted(
                    Sql.quoteIdentifier(keyRange.column()),
                    files.getSelectSql(),
                    keyRange.formatCondition());
    return ScanRequest.findScan(files, List.of())
        .flatMap(scan -> DirectRows.findRows(plan, scan, viewNumbersSql));
  }

  boolean hasFiles() {
    return !split.files().isEmpty();
  }

  /**
   * Returns whether this is {@code viewName}, and the scan function returns all its stored rows.
   */
  boolean canSelectRows(String viewName) {
    return source.viewName().equals(viewName)
        && scanRequest != null
        && groups == null
        && split.keyRange() == null
        && source.filters().isEmpty()
        && files.findDeletedColumn().isEmpty()
        && countRows() < Integer.MAX_VALUE;
  }

  int getSplitId() {
    return requireNonNull(split.splitId());
  }

  @Override
  public void runWithView(BatchQuery query, Runnable statements) {
    runWithSelectedRows(query, null, statements);
  }

  /**
   * The view has the rows whose index is in {@code keptRows}, which needs {@link #canSelectRows},
   * or all if that is null.
   */
  void runWithSelectedRows(BatchQuery query, @Nullable BitSet keptRows, Runnable statements) {
    Integer splitId = split.splitId();
    if (splitId != null) {
      query
          .getEngine()
          .getEngine()
          .execute("SET VARIABLE " + BatchInput.SPLIT_ID_VARIABLE + " = " + splitId);
      query.addSignature(splitId);
    }
    if (groups != null) {
      query.addView(source.viewName(), "FROM " + ScanFunction.CALL_SQL);
      query.addSignature(groups.request().getSignature());
      query.replaceStageSql(groups.stageSql(), groups.sql());
      query.getEngine().getScanFunction().runWithGroups(groups.request(), statements);
      return;
    }
    ScanRequest scan = scanRequest;
    if (scan == null) {
      addView(query, files.getSelectSql());
      statements.run();
      return;
    }
    addView(query, scan.formatSelect());
    query.addSignature(scan.file().getSignature());
    List<String> labels = scan.file().getEnumColumns().labels();
    if (!labels.isEmpty()) {
      query.setEnumType(Sql.formatEnumType(labels));
    }
    query
        .getEngine()
        .getScanFunction()
        .runWithFile(scan.file(), scan.filters(), keptRows, statements);
  }

  private void addView(BatchQuery query, String rowsSql) {
    KeyRange keyRange = split.keyRange();
    query.addView(
        source.viewName(),
        InputViews.formatSelect(
            query.selectViewColumns(input, source),
            source.columns(),
            skippedColumns,
            keyRange == null
                ? rowsSql
                : "FROM (" + rowsSql + ") WHERE " + keyRange.formatCondition()));
  }

  /** Returns the bounds of the key range. NULL is left to the view. */
  private List<InputFilter> listKeyFilters() {
    KeyRange range = split.keyRange();
    return range == null
        ? List.of()
        : List.of(
            createKeyFilter(range.column(), InputFilter.Operator.GE, range.lowerBound()),
            createKeyFilter(range.column(), InputFilter.Operator.LT, range.upperBound()));
  }

  private static InputFilter createKeyFilter(
      String column, InputFilter.Operator operator, @Nullable Long bound) {
    return InputFilter.combineFilters(
        InputFilter.Operator.OR,
        List.of(
            new InputFilter(column, InputFilter.Operator.IS_NULL, List.of()),
            bound == null
                ? new InputFilter(column, InputFilter.Operator.IS_NOT_NULL, List.of())
                : new InputFilter(column, operator, List.of(bound.toString()))));
  }

  @Override
  public StagewriteException explainFailure(StagewriteException failure) {
    return files.explainFailure(failure);
  }

  @Override
  public void deferTextValidation() {
    files.deferTextValidation();
    requireDuckDbReader();
  }

  /** Makes DuckDB's reader scan the files in every later execution of the batch. */
  void requireDuckDbReader() {
    requiresDuckDbReader = true;
    scanRequest = null;
    groups = null;
  }

  /** Leaves the aggregate to DuckDB in every later execution of the batch. */
  void requireSingleRows() {
    requiresSingleRows = true;
  }

  @Override
  public long countRows() {
    return InputViews.countRows(files);
  }

  @Override
  public void close() {
    files.close();
  }
}
