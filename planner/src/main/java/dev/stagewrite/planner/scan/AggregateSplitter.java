package dev.stagewrite.planner.scan;

import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.parquet.scan.ScanAggregation.Function;
import dev.stagewrite.parquet.scan.ScanTerm;
import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Case;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns the calls of an aggregate over rows into calls over the groups of a scan. */
final class AggregateSplitter {
  /** The functions whose result ignores repeated rows and their order. */
  private static final Set<String> IDEMPOTENT_FUNCTIONS =
      Set.of("min", "max", "bool_and", "bool_or");

  /** The state of avg has a BIGINT sum for narrower types. */
  private static final long MINIMUM_AVERAGED_MAGNITUDE = 99_999;

  private final ExpressionFactory factory;
  private final GroupColumns columns;
  private final TermTranslator translator;
  private final Map<String, AggregateCall> calls = new LinkedHashMap<>();
  private final Map<String, Expression> results = new LinkedHashMap<>();

  /** {@code translator} resolves the columns of the aggregate's input. */
  AggregateSplitter(ExpressionFactory factory, GroupColumns columns, TermTranslator translator) {
    this.factory = factory;
    this.columns = columns;
    this.translator = translator;
  }

  /** Adds the calls of {@code aggregate}. Returns false if one of them needs single rows. */
  boolean addCalls(Aggregate aggregate) {
    aggregate
        .calls()
        .forEach((name, call) -> splitCall(call).ifPresent(result -> results.put(name, result)));
    return results.size() == aggregate.calls().size();
  }

  /** Returns the calls over groups. */
  Map<String, AggregateCall> getCalls() {
    return calls;
  }

  /** Returns the original calls' columns, as expressions over {@link #getCalls}. */
  Map<String, Expression> getResults() {
    return results;
  }

  private Optional<Expression> splitCall(AggregateCall call) {
    return countByCondition(call).or(() -> splitFilteredCall(call));
  }

  /** A query may have many such counters, and as keys each would double the groups. */
  private Optional<Expression> countByCondition(AggregateCall call) {
    return Optional.ofNullable(call.filter())
        .filter(condition -> call.name().equals("count_star") && !call.exportsState())
        .flatMap(condition -> condition.findTree(SqlExpression.class))
        .flatMap(translator::findTerm)
        .filter(term -> term.type().equals(SqlType.BOOLEAN))
        .map(term -> sumCounts(columns.addMeasure(Function.SUM, term, SqlType.BIGINT), null));
  }

  private Optional<Expression> splitFilteredCall(AggregateCall call) {
    Expression filter =
        call.filter() == null ? null : columns.replaceTerms(call.filter(), translator);
    if (!call.orderTerms().isEmpty()) {
      return Optional.empty();
    } else if (call.name().equals("count_star") && !call.exportsState()) {
      return Optional.of(sumCounts(columns.getCountName(), filter));
    } else if (call.arguments().size() != 1) {
      return Optional.empty();
    }
    Optional<SqlExpression> argument = call.arguments().get(0).findTree(SqlExpression.class);
    if (call.name().equals("approx_count_distinct")) {
      Expression value = columns.replaceTerms(call.arguments().get(0), translator);
      return Optional.of(
          addCall(
              new AggregateCall(
                  call.name(), List.of(value), false, List.of(), filter, call.exportsState())));
    } else if (call.exportsState()) {
      return argument
          .flatMap(translator::findIntegerTerm)
          .filter(term -> !call.isDistinct())
          .flatMap(term -> createState(call.name(), term, filter));
    } else if (call.isDistinct() || IDEMPOTENT_FUNCTIONS.contains(call.name())) {
      return splitIdempotentCall(call, argument, filter);
    }
    return switch (call.name()) {
      case "count" -> Optional.of(countValues(call.arguments().get(0), filter));
      case "sum" ->
          argument
              .flatMap(this::findPartialSum)
              .map(sum -> addCall("sum", factory.createExpression(sum), filter));
      default -> Optional.empty();
    };
  }

  private Optional<Expression> splitIdempotentCall(
      AggregateCall call, Optional<SqlExpression> argument, @Nullable Expression filter) {
    if (!IDEMPOTENT_FUNCTIONS.contains(call.name()) && !call.name().equals("count")) {
      return Optional.empty();
    }
    Function function = call.name().equals("min") ? Function.MIN : Function.MAX;
    Expression value =
        argument
            .flatMap(translator::findIntegerTerm)
            .filter(term -> Set.of("min", "max").contains(call.name()))
            // A decimal of more digits takes two words in a vector.
            .filter(term -> ScanTerm.ofColumn("", term.type()).hasIntegerValues())
            .map(term -> Expression.ofColumn(columns.addMeasure(function, term, term.type())))
            .orElseGet(() -> columns.replaceTerms(call.arguments().get(0), translator));
    return Optional.of(
        addCall(
            new AggregateCall(
                call.name(), List.of(value), call.isDistinct(), List.of(), filter, false)));
  }

  private Expression countValues(Expression argument, @Nullable Expression filter) {
    Optional<ScanTerm> term = argument.findTree(SqlExpression.class).flatMap(translator::findTerm);
    if (term.isPresent()) {
      return sumCounts(columns.addMeasure(Function.COUNT, term.get(), SqlType.BIGINT), filter);
    }
    Expression hasValue =
        Expression.of("((%s) IS NOT NULL)", columns.replaceTerms(argument, translator));
    return sumCounts(
        columns.getCountName(),
        filter == null ? hasValue : Expression.of("(%s AND %s)", filter, hasValue));
  }

  private Expression sumCounts(String column, @Nullable Expression filter) {
    return Expression.of(
        "CAST(coalesce(%s, 0) AS BIGINT)", addCall("sum", Expression.ofColumn(column), filter));
  }

  /** Returns the sum of {@code node} in one group. A CASE takes one branch for all of its rows. */
  private Optional<SqlExpression> findPartialSum(SqlExpression node) {
    if (node instanceof Case choice && translator.findTerm(node).isEmpty()) {
      List<Case.When> branches = new ArrayList<>();
      for (Case.When branch : choice.branches()) {
        findPartialSum(branch.result())
            .map(sum -> new Case.When(columns.replaceTerms(branch.condition(), translator), sum))
            .ifPresent(branches::add);
      }
      return findPartialSum(choice.otherwise())
          .filter(sum -> branches.size() == choice.branches().size())
          .map(sum -> new Case(branches, sum));
    }
    if (node instanceof Cast cast
        && cast.operand().findLiteral(Literal.Kind.NULL_LITERAL).isPresent()) {
      return Optional.of(node);
    }
    return translator
        .findIntegerTerm(node)
        .filter(term -> TermTranslator.isNumber(term.type()))
        .map(
            term ->
                new ColumnReference(
                    columns.addMeasure(
                        Function.SUM,
                        term,
                        term.type().isInteger()
                            ? SqlType.BIGINT
                            : SqlType.ofDecimal(
                                ScanTerm.MAXIMUM_PRECISION, term.type().getScale()))));
  }

  /** Builds the state that DuckDB exports for avg or count_if, from the sum of stored integers. */
  private Optional<Expression> createState(
      String name, ScanTerm term, @Nullable Expression filter) {
    boolean isAverage =
        name.equals("avg")
            && TermTranslator.isNumber(term.type())
            && ScanTerm.findMaximumMagnitude(term.type()) >= MINIMUM_AVERAGED_MAGNITUDE;
    if (!isAverage && !(name.equals("count_if") && term.type().equals(SqlType.BOOLEAN))) {
      return Optional.empty();
    }
    Expression sum =
        addCall(
            "sum",
            Expression.ofColumn(columns.addMeasure(Function.SUM, term, SqlType.BIGINT)),
            filter);
    Expression state =
        isAverage
            ? Expression.of(
                "{'count': CAST(%s AS UBIGINT), 'value': coalesce(%s, 0)}",
                sumCounts(columns.addMeasure(Function.COUNT, term, SqlType.BIGINT), filter), sum)
            : Expression.of("CAST(%s AS BIGINT)", sum);
    return Optional.of(
        Expression.of(
            "to_aggregate_state(%%s, %s, [get_type(CAST(NULL AS %s))], [CAST(NULL AS VARIANT)])"
                .formatted(Sql.quoteLiteral(name), term.type()),
            state));
  }

  private Expression addCall(String name, Expression argument, @Nullable Expression filter) {
    return addCall(new AggregateCall(name, List.of(argument), false, List.of(), filter, false));
  }

  private Expression addCall(AggregateCall call) {
    String column = factory.createColumn();
    calls.put(column, call);
    return Expression.ofColumn(column);
  }
}
