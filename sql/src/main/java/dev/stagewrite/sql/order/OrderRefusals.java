package dev.stagewrite.sql.order;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.OrderSensitiveAggregate;
import dev.stagewrite.sql.order.RowOrderAnalysis.Reader;
import dev.stagewrite.sql.rewrite.RewriteRule;

/** Refuses the queries that observe what DuckDB's plans do not keep. */
public final class OrderRefusals {
  /** DuckDB turns a correlated subquery into joins and partitioned windows, which keep no order. */
  public static final RewriteRule CORRELATED_ORDER =
      RewriteRule.ofCheck("correlated_order", OrderRefusals::checkCorrelatedReaders);

  /** Grouping, sorting and a correlated subquery can replace -0.0 by 0.0. */
  public static final RewriteRule SIGNED_ZEROS =
      RewriteRule.ofCheck("signed_zeros", OrderRefusals::checkSignBit);

  private OrderRefusals() {}

  private static void checkCorrelatedReaders(AnalysisContext context) {
    RowOrderAnalysis analysis = new RowOrderAnalysis(context.getPlan());
    for (Reader reader : analysis.getReaders()) {
      if (analysis.isCorrelated(reader.input()) && !isAllowed(analysis, reader)) {
        throw StagewriteException.ofInvalidInput(
            "A correlated subquery has %s without ORDER BY, but its rows have no order. Give the call, window, LIMIT, DISTINCT ON or ARRAY() its own ORDER BY. WITH ORDINALITY numbers the elements of a list, and any_value() of unsorted rows takes any row",
            reader.name());
      }
    }
  }

  /**
   * The elements of one outer row stay adjacent and in order up to an aggregate. {@code any_value}
   * asks for no order, unless the user has sorted its rows.
   */
  private static boolean isAllowed(RowOrderAnalysis analysis, Reader reader) {
    if (OrderSensitiveAggregate.hasKind(reader.name(), OrderSensitiveAggregate.FIRST_NON_NULL)) {
      return !analysis.hasSortedSource(reader.input());
    }
    return OrderSensitiveAggregate.NAMES.contains(reader.name())
        && RowOrderAnalysis.hasOuterRowElements(reader.input());
  }

  private static void checkSignBit(AnalysisContext context) {
    if (context.getPlan().hasExpression(call -> call.form().name().equals("signbit"))) {
      throw StagewriteException.ofInvalidInput(
          "The SQL may not call signbit(), because -0.0 and 0.0 are one value, of which a plan may keep either sign. Use x < 0");
    }
  }
}
