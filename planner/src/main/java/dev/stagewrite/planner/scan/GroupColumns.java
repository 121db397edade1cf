package dev.stagewrite.planner.scan;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.parquet.scan.ScanAggregation;
import dev.stagewrite.parquet.scan.ScanTerm;
import dev.stagewrite.planner.estimate.Estimate;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Collects the conditions, keys and measures of a {@link ScanAggregation}. */
final class GroupColumns {
  /** The fields and units of a timestamp that depend only on its date. */
  private static final Set<String> DATE_PARTS =
      Set.of("year", "quarter", "month", "week", "day", "dayofweek", "isodow", "dayofyear");

  /** The files of a nightly input each have a few days. With many, the scan returns single rows. */
  private static final int ESTIMATED_DAY_COUNT = 4;

  private final ExpressionFactory factory;
  private final Estimate estimate;
  private final String countName;
  private final List<ScanTerm> conditions = new ArrayList<>();
  private final Map<ScanTerm, ScanAggregation.Key> keys = new LinkedHashMap<>();
  private final Map<List<Object>, ScanAggregation.Measure> measures = new LinkedHashMap<>();

  /** {@code estimate} is that of the scanned input. */
  GroupColumns(ExpressionFactory factory, Estimate estimate) {
    this.factory = factory;
    this.estimate = estimate;
    countName = factory.createColumn();
  }

  String getCountName() {
    return countName;
  }

  void addCondition(ScanTerm condition) {
    conditions.add(condition);
  }

  /** Returns the name of the key that has the values of {@code term}. */
  String addKey(ScanTerm term) {
    return keys.computeIfAbsent(
            term,
            unused ->
                new ScanAggregation.Key(factory.createColumn(), term, estimateValueCount(term)))
        .name();
  }

  private long estimateValueCount(ScanTerm term) {
    if (term.type().equals(SqlType.BOOLEAN)) {
      return 2;
    } else if (term.column() == null) {
      return ESTIMATED_DAY_COUNT * (term.operator() == ScanTerm.Operator.HOUR ? 24L : 1L);
    }
    ValueRange range = estimate.getColumn(term.column()).range();
    return term.hasIntegerValues()
            && range.lower() instanceof BigDecimal lower
            && range.upper() instanceof BigDecimal upper
        ? (long)
            (TermTranslator.toStoredNumber(term.type(), upper.subtract(lower)).doubleValue() + 1)
        : Long.MAX_VALUE;
  }

  /** Returns the name of the measure. */
  String addMeasure(ScanAggregation.Function function, ScanTerm term, SqlType type) {
    return measures
        .computeIfAbsent(
            List.of(function, term, type),
            unused -> new ScanAggregation.Measure(factory.createColumn(), function, term, type))
        .name();
  }

  /** As the other overload. The result of a template stays as it is. */
  Expression replaceTerms(Expression expression, TermTranslator translator) {
    return expression
        .findTree(SqlExpression.class)
        .flatMap(
            tree -> Optional.of(replaceTerms(tree, translator)).filter(next -> !next.equals(tree)))
        .map(factory::createExpression)
        .orElse(expression);
  }

  /**
   * Replaces the conditions and dates in {@code tree} by keys, which have far fewer values than the
   * columns that they read.
   */
  SqlExpression replaceTerms(SqlExpression tree, TermTranslator translator) {
    return new NodeMapper() {
      @Override
      public SqlNode mapNode(SqlNode node) {
        if (!(node instanceof SqlExpression expression) || node instanceof Lambda) {
          return node;
        }
        return translator
            .findTerm(expression)
            .filter(
                term ->
                    term.type().equals(SqlType.BOOLEAN) || term.operator() == ScanTerm.Operator.DAY)
            .<SqlExpression>map(term -> new ColumnReference(addKey(term)))
            .or(() -> truncateOperand(expression, translator))
            .orElseGet(() -> replaceChildren(expression));
      }
    }.mapChild(tree);
  }

  /** Passes the start of its day or hour to a function that ignores the rest of a timestamp. */
  private Optional<SqlExpression> truncateOperand(SqlExpression node, TermTranslator translator) {
    if (!(node instanceof Call call)) {
      return Optional.empty();
    }
    int index = call.arguments().size() - 1;
    String part =
        index == 1 && call.isCall("date_trunc", "datetrunc")
            ? Constants.findLiteral(call.getOperand(0)).orElse("").toLowerCase(Locale.ROOT)
            : index == 0 ? call.getName() : "";
    if (!part.equals("hour") && !DATE_PARTS.contains(part)) {
      return Optional.empty();
    }
    return translator
        .findIntegerTerm(call.getOperand(index))
        .filter(time -> translator.hasFixedDays(time.type()))
        .map(time -> call.withOperand(index, truncateTimestamp(time, part.equals("hour"))));
  }

  private SqlExpression truncateTimestamp(ScanTerm time, boolean keepsHour) {
    String microsecondsSql =
        keepsHour
            ? addKey(ScanTerm.of(ScanTerm.Operator.HOUR, SqlType.BIGINT, time))
                + " * "
                + ScanTerm.MICROSECONDS_PER_HOUR
            : "epoch_us(" + addKey(ScanTerm.of(ScanTerm.Operator.DAY, SqlType.DATE, time)) + ")";
    // UtcRewriter recognizes an instant by its cast.
    return factory.parseExpression(
        (time.type().equals(SqlType.TIMESTAMP)
                ? "make_timestamp(%s)"
                : "CAST(make_timestamptz(%s) AS TIMESTAMPTZ)")
            .formatted(microsecondsSql));
  }

  ScanAggregation toAggregation() {
    return new ScanAggregation(
        List.copyOf(conditions),
        List.copyOf(keys.values()),
        List.copyOf(measures.values()),
        countName);
  }
}
