package dev.stagewrite.planner;

import dev.stagewrite.sql.analysis.BoundQuery;

/** A bound query over pinned inputs, and what else decides its graph of query stages. */
record GraphRequest(
    PlanningContext context, PlannerSettings settings, BoundQuery query, FileLayout layout) {
  PlannedGraph planGraph() {
    return new GraphPlanner(context, settings, query).planGraph(layout);
  }
}
