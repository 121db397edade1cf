package dev.stagewrite.query.execution;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.exchange.Exchange;
import dev.stagewrite.query.input.FetchedInput;
import dev.stagewrite.query.input.FirstRankWindow;
import dev.stagewrite.query.input.InputFilter.Operator;
import dev.stagewrite.query.input.PinnedInput;
import dev.stagewrite.query.input.scan.EnumColumns;
import dev.stagewrite.query.input.scan.FunctionScan;
import dev.stagewrite.query.input.scan.OutrankedRows;
import dev.stagewrite.query.input.scan.RowFilter;
import dev.stagewrite.query.plan.BatchInput;
import dev.stagewrite.query.plan.KeyRange;
import dev.stagewrite.query.plan.QueryPlanV1;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the reader of one batch's rows of the split input, and makes them visible to the query.
 */
final class SplitInputView {
  /** Below this size, planning the query costs about as much as running it. */
  private static final long SMALL_INPUT_BYTES = 1_000_000;

  /** The input on which filtering in the scan function saves about what compiling it costs. */
  private static final long BREAK_EVEN_BYTES = 1_500_000_000;

  /** The row count from which keeping short IN lists is worth a look at the plan. */
  private static final long IN_LIST_ROW_COUNT = 10_000;

  /** The input of all batches that this process has computed. */
  private static final AtomicLong PROCESS_INPUT_BYTES = new AtomicLong();

  private final QueryPlanV1 plan;
  private final SmallInputs smallInputs;
  private final PinnedInput splitInput;
  private final BatchInput input;
  private final @Nullable Exchange sourceExchange;
  private final FetchedInput fetchedFiles;

  /** {@code sourceExchange} is null unless {@code fetchedFiles} holds a reducer's bucket. */
  SplitInputView(
      QueryPlanV1 plan,
      SmallInputs smallInputs,
      BatchInput input,
      @Nullable Exchange sourceExchange,
      FetchedInput fetchedFiles) {
    this.plan = plan;
    this.splitInput = requireNonNull(plan.splitInput());
    this.smallInputs = smallInputs;
    this.input = input;
    this.sourceExchange = sourceExchange;
    this.fetchedFiles = fetchedFiles;
  }

  /**
   * Creates the view and runs {@code statements}. {@code sizeBytes} is that of the batch, and
   * {@code batchCount} that of the job.
   */
  void runWithView(BatchEngine engine, long sizeBytes, int batchCount, Runnable statements) {
    FunctionScan scan = chooseFunctionScan(engine, sizeBytes, batchCount).orElse(null);
    if (scan == null) {
      engine.replaceView(formatView(fetchedFiles.getSelectSql()));
      statements.run();
      return;
    }
    engine.runWithScan(
        formatViews(scan),
        scan.file(),
        scan.filters(),
        () -> {
          if (scan.file().getRowCount() >= IN_LIST_ROW_COUNT
              && scan.filters().stream().anyMatch(filter -> filter.operator() == Operator.IN)) {
            engine.keepShortInLists(plan.sql());
          }
          statements.run();
        });
  }

  /**
   * The scan function is faster than DuckDB's reader where it filters rows or returns ENUMs, and
   * where batches are so small that sharing a prepared query matters. It first costs seconds of JIT
   * compilation, which a process with little work does not recover.
   */
  private Optional<FunctionScan> chooseFunctionScan(
      BatchEngine engine, long sizeBytes, int batchCount) {
    List<RowFilter> keyFilters = new ArrayList<>();
    splitInput.columns().forEach(column -> addKeyFilters(column, keyFilters));
    long workBytes = PROCESS_INPUT_BYTES.getAndAdd(sizeBytes) + sizeBytes * batchCount;
    boolean isAlwaysFaster = sizeBytes <= SMALL_INPUT_BYTES || plan.firstRankWindow() != null;
    if (batchCount == 1 || (!isAlwaysFaster && workBytes < BREAK_EVEN_BYTES)) {
      return Optional.empty();
    }
    Optional<FunctionScan> scan = FunctionScan.findScan(fetchedFiles, keyFilters);
    scan.ifPresent(this::skipOutrankedRows);
    scan.ifPresent(found -> selectEnumColumns(engine, found));
    return scan.filter(found -> isAlwaysFaster || found.file().isFasterThanDuckDb(found.filters()));
  }

  private void skipOutrankedRows(FunctionScan scan) {
    FirstRankWindow window = plan.firstRankWindow();
    if (window != null) {
      OutrankedRows.skipRows(
          scan.file(),
          sourceExchange == null ? window : window.renameColumns(sourceExchange::toStoredName));
    }
  }

  private void selectEnumColumns(BatchEngine engine, FunctionScan scan) {
    Set<String> candidateNames = plan.getEnumCandidates(splitInput);
    if (!candidateNames.isEmpty() && EnumColumns.hasEnoughRows(scan.file())) {
      scan.selectEnumColumns(candidateNames, smallInputs.listLabels(engine.getEngine()));
    }
  }

  /**
   * DuckDB joins ENUMs without a cast only if they have one type, so the small inputs get it too.
   */
  private String formatViews(FunctionScan scan) {
    List<String> statements = new ArrayList<>(List.of(formatView(scan.formatSelect())));
    List<String> labels = scan.file().getEnumColumns().labels();
    if (!labels.isEmpty()) {
      statements.addAll(smallInputs.formatViews(Sql.formatEnumType(labels)));
    }
    return String.join("; ", statements);
  }

  private String formatView(String fetchedSql) {
    String rowsSql = sourceExchange == null ? fetchedSql : sourceExchange.formatSelect(fetchedSql);
    KeyRange keyRange = input.keyRange();
    return InputViews.formatView(
        splitInput,
        plan.getColumnsRead(splitInput),
        keyRange == null ? rowsSql : "FROM (" + rowsSql + ") WHERE " + keyRange.formatCondition());
  }

  /** Adds the bounds of the key range if it is one of {@code column}. NULL is left to the view. */
  private void addKeyFilters(Column column, List<RowFilter> filters) {
    KeyRange keyRange = input.keyRange();
    if (keyRange == null || !keyRange.column().equals(column.name())) {
      return;
    }
    if (keyRange.lowerBound() != null) {
      filters.add(
          new RowFilter(
              column, Operator.GE, List.of(BigDecimal.valueOf(keyRange.lowerBound())), true));
    }
    if (keyRange.upperBound() != null) {
      filters.add(
          new RowFilter(
              column, Operator.LT, List.of(BigDecimal.valueOf(keyRange.upperBound())), true));
    }
  }
}
