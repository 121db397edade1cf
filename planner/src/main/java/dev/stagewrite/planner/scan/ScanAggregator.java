package dev.stagewrite.planner.scan;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.parquet.scan.ScanAggregation;
import dev.stagewrite.parquet.scan.ScanTerm;
import dev.stagewrite.planner.estimate.Estimate;
import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinType;
import dev.stagewrite.sql.relation.OpaqueQuery;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.syntax.SqlExpression;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Moves the first phase of an aggregate into the scan below it (journal/aggregated-scan.md). The
 * scan groups its rows by everything that the projections, filters and joins in between read. Those
 * operators treat all rows of a group alike, so they can run once for the group.
 */
public final class ScanAggregator {
  /** A key with more distinct values for each row leaves too little to aggregate. */
  private static final double MAXIMUM_DISTINCT_FRACTION = 0.5;

  /** Each term takes 64 KiB of a batch's heap. */
  private static final int MAXIMUM_TERM_COUNT = 128;

  private final ExpressionFactory factory;
  private final boolean isUtc;
  private final String viewName;
  private final Map<String, SqlType> typesByColumn = new HashMap<>();
  private final Estimate estimate;
  private final GroupColumns columns;
  private final IdentityHashMap<Operator, Map<String, Optional<ScanTerm>>> termsByOperator =
      new IdentityHashMap<>();

  /** The operators {@code root} read the groups of {@code aggregation} from the scan's view. */
  public record Result(Operator root, ScanAggregation aggregation) {}

  /** The scan of {@code viewName} reads an input with {@code inputColumns} and {@code estimate}. */
  public ScanAggregator(
      ExpressionFactory factory,
      boolean isUtc,
      String viewName,
      List<Column> inputColumns,
      Estimate estimate) {
    this.factory = factory;
    this.isUtc = isUtc;
    this.viewName = viewName;
    this.estimate = estimate;
    inputColumns.forEach(column -> typesByColumn.put(column.name(), column.type()));
    columns = new GroupColumns(factory, estimate);
  }

  /** Returns operators with the rows of {@code root}, if the scan can aggregate. Call it once. */
  public Optional<Result> rewriteOperators(Operator root) {
    List<Operator> operators = root.streamOperators().toList();
    // An opaque query may scan one of its tables several times.
    if (operators.stream().anyMatch(OpaqueQuery.class::isInstance)
        || operators.stream().filter(this::isAggregatedScan).count() != 1) {
      return Optional.empty();
    }
    return operators.stream()
        .flatMap(
            operator -> operator instanceof Aggregate found ? Stream.of(found) : Stream.empty())
        .filter(aggregate -> aggregate.inputOrder().isEmpty() && isRowWise(aggregate))
        .filter(aggregate -> leadsToScan(aggregate.input()))
        .findFirst()
        .flatMap(
            aggregate ->
                rewriteAggregate(aggregate).map(next -> replaceOperator(root, aggregate, next)))
        .map(newRoot -> new Result(newRoot, columns.toAggregation()))
        .filter(result -> isSupported(result.aggregation()));
  }

  private boolean isSupported(ScanAggregation aggregation) {
    return !aggregation.listInputColumns().isEmpty()
        && aggregation.listTerms().size() <= MAXIMUM_TERM_COUNT
        && aggregation.keys().stream()
            .map(ScanAggregation.Key::term)
            .allMatch(
                term ->
                    term.column() == null
                        // Which of 0.0 and -0.0 stands for a group would change.
                        || (!term.type().isFloatingPoint()
                            && estimate.getColumn(term.column()).localDistinctFraction()
                                <= MAXIMUM_DISTINCT_FRACTION));
  }

  @SuppressWarnings("ReferenceEquality")
  private static Operator replaceOperator(Operator root, Operator target, Operator replacement) {
    return root == target
        ? replacement
        : root.mapInputs(input -> replaceOperator(input, target, replacement));
  }

  private boolean isAggregatedScan(Operator operator) {
    return operator instanceof Scan scan && scan.sourceName().equals(viewName);
  }

  /** Returns whether the expressions of {@code operator} give one value, equal for equal rows. */
  private static boolean isRowWise(Operator operator) {
    return !operator.isVolatile()
        && operator.listExpressions().stream().noneMatch(Expression::hasUnnest);
  }

  private boolean leadsToScan(Operator operator) {
    if (operator instanceof Join join) {
      boolean isLeft = isScanOnLeft(join);
      return !join.isAsOf()
          && join.type() != JoinType.MARK
          && join.type().canDivideSide(isLeft)
          && isRowWise(join)
          && leadsToScan(join.getInput(isLeft));
    }
    return isAggregatedScan(operator)
        || ((operator instanceof Project || operator instanceof Filter)
            && isRowWise(operator)
            && leadsToScan(operator.listInputs().get(0)));
  }

  private boolean isScanOnLeft(Join join) {
    return join.left().streamOperators().anyMatch(this::isAggregatedScan);
  }

  /** Returns the translator of expressions over the columns of {@code operator}. */
  private TermTranslator createTranslator(Operator operator) {
    Map<String, Optional<ScanTerm>> terms =
        termsByOperator.computeIfAbsent(operator, unused -> new HashMap<>());
    return new TermTranslator(
        column -> terms.computeIfAbsent(column, unused -> findColumnTerm(operator, column)), isUtc);
  }

  private Optional<ScanTerm> findColumnTerm(Operator operator, String column) {
    if (!operator.listColumns().contains(column)) {
      return Optional.empty();
    } else if (operator instanceof Scan scan) {
      String name = requireNonNull(scan.sourceColumns().get(column));
      return Optional.of(ScanTerm.ofColumn(name, requireNonNull(typesByColumn.get(name))));
    } else if (operator instanceof Project project && project.items().containsKey(column)) {
      return requireNonNull(project.items().get(column))
          .findTree(SqlExpression.class)
          .flatMap(createTranslator(project.input())::findTerm);
    }
    return findColumnTerm(getScanSide(operator), column);
  }

  private Operator getScanSide(Operator operator) {
    return operator instanceof Join join
        ? join.getInput(isScanOnLeft(join))
        : operator.listInputs().get(0);
  }

  private Optional<Operator> rewriteAggregate(Aggregate aggregate) {
    AggregateSplitter splitter =
        new AggregateSplitter(factory, columns, createTranslator(aggregate.input()));
    if (!splitter.addCalls(aggregate)) {
      return Optional.empty();
    }
    Aggregate merge =
        new Aggregate(aggregate.input(), aggregate.keys(), splitter.getCalls(), List.of());
    return Optional.of(
        new Project(
            merge.mapInputs(input -> rewriteRows(input, listReadColumns(merge))),
            aggregate.keys(),
            splitter.getResults()));
  }

  private static List<String> listReadColumns(Operator operator) {
    return Operator.mergeColumns(
        operator.listKeyColumns(), Expression.listColumns(operator.listExpressions()));
  }

  /**
   * Returns {@code operator} over groups, with at least {@code neededColumns}. Those are its own
   * columns and those of {@link #columns}.
   */
  private Operator rewriteRows(Operator operator, Collection<String> neededColumns) {
    if (operator instanceof Scan scan) {
      Map<String, String> viewColumns = new LinkedHashMap<>();
      for (String column : neededColumns) {
        viewColumns.put(column, findColumnTerm(scan, column).map(columns::addKey).orElse(column));
      }
      return new Scan(viewName, viewColumns);
    }
    Operator input = getScanSide(operator);
    TermTranslator translator = createTranslator(input);
    Set<String> passedColumns = new LinkedHashSet<>(neededColumns);
    Operator rewritten;
    if (operator instanceof Project project) {
      Map<String, Expression> items = new LinkedHashMap<>(project.items());
      items.keySet().retainAll(passedColumns);
      items.replaceAll((name, item) -> columns.replaceTerms(item, translator));
      passedColumns.removeAll(items.keySet());
      rewritten = new Project(input, List.copyOf(passedColumns), items);
    } else if (operator instanceof Filter filter) {
      rewritten = new Filter(input, moveConditions(filter, translator));
    } else {
      rewritten = operator;
    }
    passedColumns.addAll(listReadColumns(rewritten));
    if (rewritten instanceof Join join) {
      boolean isLeft = isScanOnLeft(join);
      join.getInput(!isLeft).listColumns().forEach(passedColumns::remove);
      Operator groups = rewriteRows(input, passedColumns);
      return join.withInputs(isLeft ? groups : join.left(), isLeft ? join.right() : groups);
    }
    Operator groups = rewriteRows(input, passedColumns);
    return rewritten instanceof Filter filter && filter.conditions().isEmpty()
        ? groups
        : rewritten.mapInputs(unused -> groups);
  }

  /** Moves to the scan the conditions that it can compute, and returns the others. */
  private List<Expression> moveConditions(Filter filter, TermTranslator translator) {
    List<Expression> remaining = new ArrayList<>();
    for (Expression condition : filter.conditions()) {
      condition
          .findTree(SqlExpression.class)
          .flatMap(translator::findTerm)
          .filter(term -> term.type().equals(SqlType.BOOLEAN))
          .ifPresentOrElse(
              columns::addCondition,
              () -> remaining.add(columns.replaceTerms(condition, translator)));
    }
    return remaining;
  }
}
