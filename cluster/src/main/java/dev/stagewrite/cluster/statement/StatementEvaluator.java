package dev.stagewrite.cluster.statement;

import dev.stagewrite.query.inspect.QueryEvaluator;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.query.statement.StatementPlan;

/**
 * The steps of a statement that parse or run its SQL, and so must be outside a coordinator's JVM.
 */
public interface StatementEvaluator extends QueryEvaluator {

  /** Plans the one statement of {@code request}. */
  StatementPlan planStatement(SqlRequest request);
}
