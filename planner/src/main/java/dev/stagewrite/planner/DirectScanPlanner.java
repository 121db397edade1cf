package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.plan.DirectScan;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.JoinType;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.SetOperation;
import dev.stagewrite.sql.relation.SqlPrinter;
import dev.stagewrite.sql.relation.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the scans of a stage whose rows reach its sink unchanged, except for a selection by row
 * number.
 */
final class DirectScanPlanner {
  /**
   * A {@link PositionCheck} reads the keys once more, which adds 7% to a deduplication. Without
   * filters and deletes every split is numbered by the same code, so one in this many is checked.
   */
  private static final int CHECKED_SPLIT_INTERVAL = 8;

  private final Engine engine;
  private final Subplan subplan;
  private final List<String> resultColumns;
  private final List<ExchangeColumn> sinkColumns;

  /** The sink receives the {@code resultColumns} of the subplan's root as {@code sinkColumns}. */
  DirectScanPlanner(
      Engine engine,
      Subplan subplan,
      List<String> resultColumns,
      List<ExchangeColumn> sinkColumns) {
    this.engine = engine;
    this.subplan = subplan;
    this.resultColumns = resultColumns;
    this.sinkColumns = sinkColumns;
  }

  /** Returns {@code stage}, whose SQL was printed from the subplan, with its direct scans. */
  StagePlan annotateStage(StagePlan stage) {
    Map<String, DirectScan> scansByView = new HashMap<>();
    traceColumns(
        subplan.root(),
        resultColumns,
        null,
        (view, path) ->
            scansByView.put(view, DirectScan.of(stage.sql(), path.columns, path.selection)));
    return stage.withSources(
        stage.sources().stream()
            .map(
                source ->
                    source instanceof ScanSource scan && scansByView.containsKey(scan.viewName())
                        ? scan.withDirectScan(scansByView.get(scan.viewName()))
                        : source)
            .toList());
  }

  private record ScanPath(
      List<DirectScan.CopiedColumn> columns, DirectScan.@Nullable Selection selection) {}

  /** Follows {@code columns} of {@code operator} down to the scans that they copy. */
  private void traceColumns(
      Operator operator,
      List<String> columns,
      DirectScan.@Nullable Selection selection,
      BiConsumer<String, ScanPath> consumer) {
    if (operator instanceof Scan scan) {
      findCopiedColumns(scan, columns)
          .ifPresent(copied -> consumer.accept(scan.sourceName(), new ScanPath(copied, selection)));
    } else if (operator instanceof Project project && computesOnlyRank(project)) {
      Map<String, String> oldNames = project.listCopiedColumns();
      if (columns.stream()
          .allMatch(name -> oldNames.containsKey(name) || !project.items().containsKey(name))) {
        traceColumns(
            project.input(),
            columns.stream().map(name -> oldNames.getOrDefault(name, name)).toList(),
            selection,
            consumer);
      }
    } else if (operator instanceof Filter filter && acceptsFirstRank(filter)) {
      traceColumns(filter.input(), columns, selection, consumer);
    } else if (operator instanceof SetOperation union && readsOnlySplitScans(union)) {
      for (Relation branch : union.branches()) {
        traceColumns(
            branch.operator(),
            columns.stream()
                .map(name -> branch.columns().get(union.columns().indexOf(name)))
                .toList(),
            selection,
            consumer);
      }
    } else if (operator instanceof Join join && selection == null && selectsByRowNumber(join)) {
      Window numbering = (Window) join.left();
      if (numbering.input().listColumns().containsAll(columns)) {
        traceColumns(
            numbering.input(),
            columns,
            new DirectScan.Selection(formatNumbers(join), join.type() == JoinType.ANTI),
            consumer);
      }
    }
  }

  /** Returns a query of the row numbers in {@code selection}, which may apply its check. */
  private String formatNumbers(Join selection) {
    JoinKey numbers = selection.keys().get(0);
    String uncheckedSql = formatColumn(selection.right(), numbers.rightColumn());
    if (selection.conditions().isEmpty()) {
      return uncheckedSql;
    }
    Join found =
        new Join(
            JoinType.SEMI,
            false,
            selection.left(),
            selection.right(),
            selection.keys(),
            selection.conditions(),
            null);
    boolean hasDeletes =
        subplan.sources().stream()
            .anyMatch(
                source ->
                    source instanceof Source.InputScan scan
                        && scan.input().files().stream().anyMatch(file -> file.deletes() != null));
    return "FROM (%1$s) WHERE %3$s %% %4$d = 0 UNION ALL FROM (%2$s) WHERE %3$s %% %4$d <> 0"
        .formatted(
            formatColumn(found, numbers.leftColumn()),
            uncheckedSql,
            SplitPositions.SPLIT_ID.getSql(),
            hasDeletes ? 1 : CHECKED_SPLIT_INTERVAL);
  }

  private static String formatColumn(Operator rows, String column) {
    return SqlPrinter.formatRelation(
        new Relation(rows, List.of(column), List.of()), List.of(column));
  }

  /** Any other item may change the row count, as unnest does, even if no operator reads it. */
  private static boolean computesOnlyRank(Project project) {
    return project.items().values().stream()
        .allMatch(
            item -> item.findColumn().isPresent() || item.equals(DeduplicationPlanner.FIRST_RANK));
  }

  /**
   * Returns whether {@code filter} only tests the constant rank of a deduplication, which passes.
   */
  private boolean acceptsFirstRank(Filter filter) {
    Set<String> names = Expression.listColumns(filter.conditions());
    if (names.size() != 1 || filter.conditions().stream().anyMatch(Expression::isVolatile)) {
      return false;
    }
    String name = names.iterator().next();
    return isFirstRank(filter.input(), name)
        && engine
            .query(
                "SELECT coalesce(TRY(%s), false) FROM (SELECT %s AS %s)"
                    .formatted(
                        filter.conditions().stream()
                            .map(Expression::getSql)
                            .collect(Collectors.joining(") AND (", "(", ")")),
                        DeduplicationPlanner.FIRST_RANK.getSql(),
                        name),
                row -> row.getBoolean(1))
            .get(0);
  }

  private static boolean isFirstRank(Operator operator, String column) {
    if (!(operator instanceof Project project)) {
      return false;
    }
    Expression item = project.items().getOrDefault(column, Expression.ofColumn(column));
    return item.findColumn()
        .map(oldName -> isFirstRank(project.input(), oldName))
        .orElse(item.equals(DeduplicationPlanner.FIRST_RANK));
  }

  static boolean selectsByRowNumber(Join join) {
    return (join.type() == JoinType.ANTI || join.type() == JoinType.SEMI) && joinsByRowNumber(join);
  }

  static boolean joinsByRowNumber(Join join) {
    return !join.isAsOf()
        && join.conditions().stream().allMatch(PositionCheck::isCheck)
        && join.keys().size() == 1
        && join.left() instanceof Window window
        && join.keys()
            .get(0)
            .equals(
                new JoinKey(
                    join.keys().get(0).leftColumn(),
                    JoinKey.EQUAL,
                    join.keys().get(0).rightColumn()))
        && window.equals(
            DeduplicationPlanner.numberRows(window.input(), join.keys().get(0).leftColumn()));
  }

  /** Returns whether {@code operator} has no row unless one of its SPLIT scans has one. */
  private boolean readsOnlySplitScans(Operator operator) {
    if (operator instanceof Scan scan) {
      return findSplitScan(scan).isPresent();
    }
    return (operator instanceof Project
            || operator instanceof Filter
            || (operator instanceof SetOperation union
                && union.isConcatenation()
                && union.branches().stream().allMatch(branch -> branch.order().isEmpty())))
        && operator.listInputs().stream().allMatch(this::readsOnlySplitScans);
  }

  /** Returns the source of {@code scan}, if it is a SPLIT scan that no other operator reads. */
  private Optional<Source.InputScan> findSplitScan(Scan scan) {
    long readerCount = countReaders(subplan.root(), scan.sourceName());
    return subplan.sources().stream()
        .filter(source -> readerCount == 1 && source.viewName().equals(scan.sourceName()))
        .filter(source -> source instanceof Source.InputScan && source.mode() == ReadMode.SPLIT)
        .map(Source.InputScan.class::cast)
        .findFirst();
  }

  /** Counts the scans of {@code viewName}, except those that only compute row numbers. */
  private static long countReaders(Operator operator, String viewName) {
    if (operator instanceof Join join && selectsByRowNumber(join)) {
      return countReaders(join.left(), viewName);
    }
    return operator instanceof Scan scan && scan.sourceName().equals(viewName)
        ? 1
        : operator.listInputs().stream().mapToLong(input -> countReaders(input, viewName)).sum();
  }

  /** A union or the sink would cast a column of another type. */
  private Optional<List<DirectScan.CopiedColumn>> findCopiedColumns(
      Scan scan, List<String> columns) {
    List<Column> inputColumns =
        findSplitScan(scan).map(source -> source.input().columns()).orElse(List.of());
    List<DirectScan.CopiedColumn> copied = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      String sourceName = requireNonNull(scan.sourceColumns().get(columns.get(index)));
      if (!inputColumns.stream()
          .map(ExchangeColumn::of)
          .toList()
          .contains(new ExchangeColumn(sourceName, sinkColumns.get(index).typedNull()))) {
        return Optional.empty();
      }
      copied.add(new DirectScan.CopiedColumn(sinkColumns.get(index).name(), sourceName));
    }
    return Optional.of(copied).filter(list -> !list.isEmpty());
  }
}
