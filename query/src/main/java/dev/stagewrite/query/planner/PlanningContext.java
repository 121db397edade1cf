package dev.stagewrite.query.planner;

import dev.stagewrite.query.analysis.SelectStatement;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.relation.ExpressionFactory;
import java.util.Map;

/** What all steps that plan one query share. */
record PlanningContext(
    Engine engine,
    SelectStatement statement,
    Map<String, PlanningInput> inputs,
    ExpressionFactory factory,
    ScanDivider divider) {}
