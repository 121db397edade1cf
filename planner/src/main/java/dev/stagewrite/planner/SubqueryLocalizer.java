package dev.stagewrite.planner;

import dev.stagewrite.sql.order.OrderSources;
import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.Distinct;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.OpaqueQuery;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.SharedQuery;
import dev.stagewrite.sql.relation.SharedReference;
import dev.stagewrite.sql.relation.Sort;
import dev.stagewrite.sql.relation.SortKey;
import dev.stagewrite.sql.relation.Window;
import dev.stagewrite.sql.relation.WindowCall;
import dev.stagewrite.sql.relation.With;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Runs a correlated subquery or lateral join inside each batch of its outer rows. DuckDB plans one
 * as a join of the outer rows with the subquery's result for their distinct correlated values. That
 * is right for any part of the outer rows, if the subquery sees all rows of its other inputs.
 */
final class SubqueryLocalizer {
  private final StageDistributor distributor;
  private final ExpressionFactory factory;
  private final SharedQuery outerQuery;

  /** The shared queries that depend on the outer rows, by name, in order of their dependencies. */
  private final Map<String, Operator> definitions = new LinkedHashMap<>();

  private final List<Subplan> inputs = new ArrayList<>();
  private boolean isLocal = true;

  private SubqueryLocalizer(
      StageDistributor distributor, ExpressionFactory factory, SharedQuery outerQuery) {
    this.distributor = distributor;
    this.factory = factory;
    this.outerQuery = outerQuery;
  }

  /** Returns the subplan of {@code join}, if it is such a join and its other inputs are small. */
  static Optional<Subplan> localizeJoin(
      StageDistributor distributor, ExpressionFactory factory, Join join) {
    for (boolean isLeft : List.of(true, false)) {
      Operator leaf = join.getInput(isLeft);
      while (leaf instanceof Filter || leaf instanceof Project) {
        leaf = leaf.listInputs().get(0);
      }
      if (leaf instanceof SharedReference reference
          && reference.query().isCorrelation()
          && join.type().canDivideSide(isLeft)
          && !join.isAsOf()
          && distributor.holdsAllReferences(join, reference.query())) {
        return new SubqueryLocalizer(distributor, factory, reference.query())
            .planJoin(join, isLeft);
      }
    }
    return Optional.empty();
  }

  private Optional<Subplan> planJoin(Join join, boolean isOuterLeft) {
    Subplan outerRows = distributor.planOperator(localizeRowIds(outerQuery.definition()));
    inputs.add(outerRows);
    definitions.put(outerQuery.name(), outerRows.root());
    Operator outer = replaceReference(join.getInput(isOuterLeft));
    Operator subquery = localizeOperator(join.getInput(!isOuterLeft), join);
    if (!isLocal) {
      return Optional.empty();
    }
    Operator body =
        isOuterLeft ? join.withInputs(outer, subquery) : join.withInputs(subquery, outer);
    Map<String, String> outerColumns =
        ((Scan) outer.streamOperators().findFirst().orElseThrow()).sourceColumns();
    Subplan renamed = outerRows.addOperator(Project.renameColumns(outerRows.root(), outerColumns));
    return Optional.of(
        Subplan.combineInputs(
                new With(definitions, body),
                inputs,
                outer.streamOperators().anyMatch(Operator::isOrderSensitive)
                    ? Map.of()
                    : renamed.origins())
            .withEstimate(renamed.estimate()));
  }

  /** DuckDB numbers the outer rows if a correlated value is a list. One batch's numbers suffice. */
  private Operator localizeRowIds(Operator operator) {
    if (operator instanceof Window window && distributor.isRowId(window)) {
      Map<String, Expression> items = new LinkedHashMap<>(window.calls());
      items.replaceAll((name, call) -> call.markVolatile());
      return Project.addColumns(window.input(), items);
    }
    return operator instanceof Project || operator instanceof Filter
        ? operator.mapInputs(this::localizeRowIds)
        : operator;
  }

  private static Operator replaceReference(Operator operator) {
    return operator instanceof SharedReference reference
        ? new Scan(reference.query().name(), reference.sourceColumns())
        : operator.mapInputs(SubqueryLocalizer::replaceReference);
  }

  private boolean readsOuterRows(Operator operator) {
    return SharedReference.listAllOperators(operator).stream()
        .anyMatch(
            other ->
                other instanceof SharedReference reference
                    && reference.query().name().equals(outerQuery.name()));
  }

  private Operator localizeOperator(Operator operator, Join join) {
    if (!isLocal) {
      return operator;
    }

    if (!readsOuterRows(operator)) {
      Optional<Subplan> broadcast = distributor.findBroadcast(operator, inputs.get(0));
      broadcast.ifPresentOrElse(inputs::add, () -> isLocal = false);
      return broadcast.map(Subplan::root).orElse(operator);
    }
    if (operator instanceof SharedReference reference) {
      SharedQuery query = reference.query();
      if (!definitions.containsKey(query.name())) {
        isLocal &= distributor.holdsAllReferences(join, query);
        definitions.put(query.name(), localizeOperator(query.definition(), join));
      }
      return replaceReference(reference);
    }
    return breakTies(operator).mapInputs(input -> localizeOperator(input, join));
  }

  /** Makes an operator choose among equal rows by their values, and so alike in every batch. */
  private Operator breakTies(Operator operator) {
    isLocal &=
        (!operator.isVolatile() || OrderSources.hasOuterRowElements(operator))
            && !(operator instanceof OpaqueQuery)
            && !(operator instanceof Sort)
            && !(operator instanceof Join join && join.isAsOf());
    if (operator instanceof Distinct distinct) {
      return new Distinct(
          distinct.input(),
          distinct.keys(),
          SortKey.appendColumns(distinct.order(), distinct.listColumns()));
    }
    if (operator instanceof Aggregate aggregate
        && !OrderSources.hasOuterRowElements(aggregate.input())) {
      return orderAggregate(aggregate);
    }
    if (operator instanceof Window window && !distributor.isRowId(window)) {
      Map<String, Expression> calls = new LinkedHashMap<>(window.calls());
      calls.replaceAll((name, call) -> orderWindowCall(call, window));
      return new Window(window.input(), window.keys(), calls, List.of());
    }
    return operator;
  }

  /**
   * Several calls that expose the order of the rows share one rank, so that their results align.
   */
  private Aggregate orderAggregate(Aggregate aggregate) {
    List<Expression> exposingCalls =
        aggregate.calls().values().stream()
            .filter(
                call ->
                    AggregateCall.ORDER_SENSITIVE_FUNCTIONS.contains(call.name())
                        || call.name().matches("arg_?m(in|ax).*|m(in|ax)_by"))
            .map(AggregateCall::toExpression)
            .filter(call -> !aggregate.keys().containsAll(call.getColumns()))
            .toList();
    Operator input = aggregate.input();
    List<SortKey> order = new ArrayList<>(aggregate.inputOrder());
    if (exposingCalls.size() > 1) {
      List<SortKey> keys =
          input.listColumns().stream()
              .filter(Expression.listColumns(exposingCalls)::contains)
              .map(column -> new SortKey(column, false, false))
              .toList();
      Call tree = WindowCall.of(factory.parseExpression("rank() OVER ()")).appendOrder(keys).call();
      String rank = factory.createColumn();
      input = new Window(input, List.of(), Map.of(rank, factory.createExpression(tree)), List.of());
      order.add(new SortKey(rank, false, false));
    }
    Map<String, AggregateCall> calls = new LinkedHashMap<>(aggregate.calls());
    calls.replaceAll((name, call) -> orderCall(call, order));
    return new Aggregate(input, aggregate.keys(), calls, List.of());
  }

  private AggregateCall orderCall(AggregateCall call, List<SortKey> inputOrder) {
    if (Determinism.EXACT_AGGREGATES.contains(call.name())) {
      return call;
    }
    isLocal &= !call.exportsState() && !call.name().equals("combine_aggr");
    List<Expression> terms = new ArrayList<>(call.orderTerms());
    if (!call.isDistinct()) {
      inputOrder.forEach(key -> terms.add(Expression.of(key.formatTerm())));
    }
    call.arguments().stream()
        .filter(argument -> !argument.getColumns().isEmpty())
        .forEach(terms::add);
    return new AggregateCall(
        call.name(), call.arguments(), call.isDistinct(), terms, call.filter(), false);
  }

  private Expression orderWindowCall(Expression call, Window window) {
    WindowCall tree = WindowCall.find(call).orElse(null);
    if (tree == null) {
      isLocal = false;
      return call;
    }
    String name = tree.call().getName();
    isLocal &= tree.call().orderKeys().isEmpty();
    if (!name.equals("row_number")) {
      isLocal &=
          WindowPlanner.RANK_FUNCTIONS.contains(name)
              || (Window.isPartitionAggregate(call) && Determinism.EXACT_AGGREGATES.contains(name));
      return call;
    }
    return factory.createExpression(
        tree.appendOrder(SortKey.appendColumns(window.inputOrder(), window.input().listColumns()))
            .call());
  }
}
