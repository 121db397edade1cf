package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.plan.PlanDefects;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.sql.order.OrderSources;
import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.Distinct;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.Lateral;
import dev.stagewrite.sql.relation.OpaqueQuery;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.SetOperation;
import dev.stagewrite.sql.relation.SharedReference;
import dev.stagewrite.sql.relation.Sort;
import dev.stagewrite.sql.relation.Window;
import dev.stagewrite.sql.relation.With;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Proves that no exchange or subquery join lies between an implicit order and its reader. */
final class OrderingChecker {
  private final Predicate<Window> isRowId;

  /** The keys of the query's own DISTINCT ON. The one before an ASOF join may keep any row. */
  private final Set<List<String>> distinctKeys;

  private final Map<PendingStage, Arrival> stageResults = new HashMap<>();

  /** How the rows of an operator arrive, from best to worst. */
  private enum Arrival {
    /** The query defines no order of them. */
    UNDEFINED,
    IN_ORDER,
    /** Only rows with equal partitioning keys are in order. */
    IN_ORDER_BY_KEY,
    OUT_OF_ORDER
  }

  private OrderingChecker(Operator query, Predicate<Window> isRowId) {
    this.distinctKeys =
        SharedReference.listAllOperators(query).stream()
            .filter(Distinct.class::isInstance)
            .map(Operator::listKeyColumns)
            .collect(Collectors.toSet());
    this.isRowId = isRowId;
  }

  /**
   * Checks the graph of {@code query}, whose last stage is {@code result}. A row id reads no order.
   */
  static void checkGraph(Operator query, Subplan result, Predicate<Window> isRowId) {
    new OrderingChecker(query, isRowId).deriveStage(result);
  }

  private Arrival deriveStage(Subplan stage) {
    Map<String, Arrival> views = new HashMap<>();
    stage.sources().forEach(source -> views.put(source.viewName(), deriveSource(source)));
    return deriveOperator(stage.root(), views);
  }

  private Arrival deriveSource(Source source) {
    if (!(source instanceof Source.StageResult result)) {
      return ((Source.InputScan) source).division() == null
          ? Arrival.IN_ORDER
          : Arrival.IN_ORDER_BY_KEY;
    }
    if (!stageResults.containsKey(result.producer())) {
      stageResults.put(result.producer(), deriveStage(result.producer().getSubplan()));
    }
    Arrival arrival = stageResults.get(result.producer());
    return arrival == Arrival.IN_ORDER && source.mode() == ReadMode.PARTITIONED
        ? Arrival.IN_ORDER_BY_KEY
        : arrival;
  }

  private Arrival deriveOperator(Operator operator, Map<String, Arrival> views) {
    if (operator instanceof Scan scan) {
      return requireNonNull(views.get(scan.sourceName()));
    } else if (operator instanceof With with) {
      with.definitions()
          .forEach((name, definition) -> views.put(name, deriveOperator(definition, views)));
      return deriveOperator(with.body(), views);
    }
    List<Arrival> inputs = new ArrayList<>();
    for (Operator input : operator.listInputs()) {
      Arrival arrival = deriveOperator(input, views);
      inputs.add(sortsInput(operator, inputs.size()) ? Arrival.UNDEFINED : arrival);
    }
    if (operator instanceof Join join) {
      // A deduplication selects the rows of a window by a join with their numbers.
      return OrderSources.findOuterSide(join)
              .filter(
                  isLeft ->
                      inputs.get(isLeft ? 0 : 1) != Arrival.UNDEFINED
                          && !DeduplicationPlanner.isRowNumbering(join.left()))
              .isPresent()
          ? Arrival.OUT_OF_ORDER
          : Arrival.UNDEFINED;
    }
    Arrival arrival = inputs.stream().max(Comparator.naturalOrder()).orElse(Arrival.IN_ORDER);
    if (DeduplicationPlanner.isRowNumbering(operator)
        || (operator instanceof Window window && isRowId.test(window))) {
      return arrival;
    }
    boolean isReader =
        OrderSources.readsImplicitOrder(operator)
            && (!(operator instanceof Distinct)
                || distinctKeys.contains(operator.listKeyColumns()));
    PlanDefects.requireValid(
        !isReader
            || arrival.compareTo(
                    operator.listKeyColumns().isEmpty()
                        ? Arrival.IN_ORDER
                        : Arrival.IN_ORDER_BY_KEY)
                <= 0,
        "ordering",
        operator.getClass().getSimpleName() + " reads the order of rows with arrival=" + arrival);
    boolean endsOrder =
        operator instanceof Lateral
            || operator instanceof Aggregate
            || operator instanceof Distinct
            || (operator instanceof OpaqueQuery && isReader)
            || ((operator instanceof Window || operator instanceof Sort) && !isReader)
            || (operator instanceof SetOperation operation && !operation.isConcatenation());
    return endsOrder ? Arrival.UNDEFINED : arrival;
  }

  /** Explicit sort keys replace the implicit order of an input. */
  private static boolean sortsInput(Operator operator, int inputIndex) {
    if (operator instanceof OpaqueQuery opaque) {
      return !List.copyOf(opaque.tables().values()).get(inputIndex).order().isEmpty();
    }
    return operator instanceof SetOperation operation
        && !operation.branches().get(inputIndex).order().isEmpty();
  }
}
