package dev.stagewrite.sql.order;

import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.Distinct;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.Lateral;
import dev.stagewrite.sql.relation.OpaqueQuery;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.SetOperation;
import dev.stagewrite.sql.relation.SharedReference;
import dev.stagewrite.sql.relation.Sort;
import dev.stagewrite.sql.relation.Window;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Says which operators have an implicit order, and which read one.
 *
 * @param includesInnerJoins whether the query reads an order through a subquery, which the
 *     optimizer may have turned into an inner or outer join
 */
public record OrderSources(boolean includesInnerJoins) {

  /** Returns whether the result of {@code operator} follows the order in which its rows arrive. */
  public static boolean readsImplicitOrder(Operator operator) {
    if (operator instanceof Aggregate aggregate) {
      return aggregate.inputOrder().isEmpty() && aggregate.isOrderSensitive();
    }
    return !(operator instanceof Window window && !window.listKeyColumns().isEmpty())
        && operator.isOrderSensitive();
  }

  /** Returns whether {@code join} returns each row of one side at most once, and which side. */
  public static Optional<Boolean> findOuterSide(Join join) {
    return switch (join.type()) {
      case SEMI, ANTI, MARK, SINGLE -> Optional.of(true);
      case RIGHT_SEMI, RIGHT_ANTI -> Optional.of(false);
      case INNER, LEFT, RIGHT, FULL -> Optional.empty();
    };
  }

  /** Returns whether {@code rows} only unnest, filter and project a subquery's outer values. */
  public static boolean hasOuterRowElements(Operator rows) {
    if (rows instanceof Filter || rows instanceof Project || rows instanceof Lateral) {
      return hasOuterRowElements(rows.listInputs().get(0));
    }
    // DuckDB inlines the CTE of those values if it has one reference.
    Operator values =
        rows instanceof SharedReference reference && reference.query().isCorrelation()
            ? skipCopies(reference.query().definition())
            : rows;
    return values instanceof Aggregate distinct
        && distinct.calls().isEmpty()
        && skipCopies(distinct.input()) instanceof SharedReference outerRows
        && outerRows.query().isCorrelation();
  }

  private static Operator skipCopies(Operator rows) {
    return rows instanceof Filter
            || (rows instanceof Project
                && rows.listExpressions().stream().noneMatch(Expression::hasUnnest))
        ? skipCopies(rows.listInputs().get(0))
        : rows;
  }

  boolean hasOrder(Operator operator) {
    return findOrigin(operator).isPresent();
  }

  /** Returns the operator that defines the order of the rows of {@code operator}. */
  private Optional<Operator> findOrigin(Operator operator) {
    if (operator instanceof SharedReference reference) {
      return findOrigin(reference.query().definition());
    } else if (operator instanceof Lateral) {
      return Optional.of(operator).filter(OrderSources::hasOuterRowElements);
    } else if (operator instanceof Join join) {
      return findOrigins(join).values().stream().findFirst();
    } else if (operator instanceof Aggregate
        || operator instanceof Distinct
        || (operator instanceof Window && !readsImplicitOrder(operator))
        || (operator instanceof SetOperation operation && !operation.isConcatenation())
        || isRecursion(operator)) {
      return Optional.empty();
    } else if (operator instanceof SetOperation
        || (operator instanceof Sort sort && !sort.order().isEmpty())
        || operator.listInputs().size() != 1) {
      return Optional.of(operator);
    }
    return findOrigin(operator.listInputs().get(0));
  }

  /** A recursive CTE has no order, and a sort of its rows would keep a LIMIT from ending it. */
  private static boolean isRecursion(Operator operator) {
    return operator instanceof OpaqueQuery opaque
        && opaque.query().getSql().startsWith("WITH RECURSIVE");
  }

  /** Returns whether {@code join} has the order of its left input, or of its right one. */
  Optional<Boolean> findOrderedSide(Join join) {
    return findOrigins(join).keySet().stream().findFirst();
  }

  /** Returns the origin of at most one side, by whether that side is the left one. */
  private Map<Boolean, Operator> findOrigins(Join join) {
    Map<Boolean, Operator> origins = new HashMap<>();
    for (boolean isLeft : List.of(true, false)) {
      if (findOuterSide(join)
          .map(side -> side == isLeft)
          .orElse(includesInnerJoins && join.type().canDivideSide(isLeft))) {
        findOrigin(join.getInput(isLeft)).ifPresent(origin -> origins.put(isLeft, origin));
      }
    }
    // A scalar subquery is an aggregate, which has no order, or one constant row.
    for (boolean isLeft : List.of(false, true)) {
      if (origins.size() == 2 && origins.get(isLeft) instanceof OpaqueQuery) {
        origins.remove(isLeft);
      }
    }
    return origins.size() == 2 ? Map.of() : origins;
  }
}
