package dev.stagewrite.query.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.query.estimate.Estimate;
import dev.stagewrite.query.relation.Expression;
import dev.stagewrite.query.relation.Filter;
import dev.stagewrite.query.relation.Join;
import dev.stagewrite.query.relation.JoinKey;
import dev.stagewrite.query.relation.JoinType;
import dev.stagewrite.query.relation.Operator;
import dev.stagewrite.query.relation.Scan;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JoinReordererTest {
  private static final Operator LINES = new Scan("lines", Map.of("line_order", "order"));
  private static final Operator ORDERS =
      new Scan("orders", Map.of("order_id", "id", "order_customer", "customer"));
  private static final Operator CUSTOMERS = new Scan("customers", Map.of("customer_id", "id"));
  private static final Operator FEW_CUSTOMERS =
      new Filter(CUSTOMERS, List.of(Expression.of("first_test()"), Expression.of("second_test()")));

  private final JoinReorderer reorderer =
      new JoinReorderer(
          Map.of(
              "lines",
              createInput(4000),
              "orders",
              createInput(1000),
              "customers",
              createInput(100)));

  private static PlanningInput createInput(double rowCount) {
    return new PlanningInput(null, null, new Estimate(rowCount, rowCount, Map.of()));
  }

  private static Join joinLines(JoinType type, Operator orders) {
    return new Join(
        type,
        false,
        LINES,
        orders,
        List.of(new JoinKey("line_order", JoinKey.EQUAL, "order_id")),
        List.of(),
        null);
  }

  private static Join joinCustomers(Operator orders, Operator customers) {
    return new Join(
        JoinType.INNER,
        false,
        orders,
        customers,
        List.of(new JoinKey("order_customer", JoinKey.EQUAL, "customer_id")),
        List.of(),
        null);
  }

  @Test
  void movesASelectiveJoinToTheInputThatHasItsKey() {
    assertThat(
            reorderer.reorderJoin(joinCustomers(joinLines(JoinType.INNER, ORDERS), FEW_CUSTOMERS)))
        .contains(joinLines(JoinType.INNER, joinCustomers(ORDERS, FEW_CUSTOMERS)));
  }

  @Test
  void keepsUnselectiveJoinsAndOuterJoins() {
    assertThat(reorderer.reorderJoin(joinCustomers(joinLines(JoinType.INNER, ORDERS), CUSTOMERS)))
        .isEmpty();
    assertThat(
            reorderer.reorderJoin(joinCustomers(joinLines(JoinType.LEFT, ORDERS), FEW_CUSTOMERS)))
        .isEmpty();
  }
}
