package dev.stagewrite.planner;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Operator;
import java.util.HashMap;
import java.util.Map;

/**
 * What all steps that plan one query share.
 *
 * @param rankFilters by the root of the operators that compute each; the planners add to it
 * @param variantRoots the operators of each stage's variant for hot keys, by the name of its role
 */
record PlanningContext(
    Engine engine,
    SelectStatement statement,
    Map<String, PlanningInput> inputs,
    ExpressionFactory factory,
    ScanDivider divider,
    Map<Operator, RankFilter> rankFilters,
    Map<String, Operator> variantRoots) {
  PlanningContext(
      Engine engine,
      SelectStatement statement,
      Map<String, PlanningInput> inputs,
      ExpressionFactory factory,
      ScanDivider divider) {
    this(engine, statement, inputs, factory, divider, new HashMap<>(), new HashMap<>());
  }
}
