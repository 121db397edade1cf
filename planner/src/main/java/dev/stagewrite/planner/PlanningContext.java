package dev.stagewrite.planner;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.relation.ExpressionFactory;
import java.util.Map;

/** What all steps that plan one query share. */
record PlanningContext(
    Engine engine,
    SelectStatement statement,
    Map<String, PlanningInput> inputs,
    ExpressionFactory factory,
    ScanDivider divider) {}
