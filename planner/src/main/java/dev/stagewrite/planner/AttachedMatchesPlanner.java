package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.plan.AttachedMatches;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinType;
import dev.stagewrite.sql.relation.OpaqueQuery;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.Window;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Finds the last join of a {@link PositionJoinPlanner}, if it can be {@link AttachedMatches}. */
final class AttachedMatchesPlanner {
  private static final String VIEW_NAME = "attached_matches";

  private AttachedMatchesPlanner() {}

  /** {@code printer} returns the SQL that the stage stores for a query. */
  static Optional<AttachedMatches> findHint(
      Subplan subplan, List<StageQuery> queries, Function<StageQuery, String> printer) {
    List<String> views = JoinFilterPlanner.listViews(subplan.root());
    for (Operator operator : subplan.root().streamOperators().toList()) {
      // An opaque query may scan one of its tables several times.
      if (operator instanceof Join join
          && join.type() == JoinType.INNER
          && DirectScanPlanner.joinsByRowNumber(join)
          && join.right() instanceof Project project
          && project.input() instanceof Filter filter
          && filter.input() instanceof Scan matches
          && subplan.root().streamOperators().noneMatch(OpaqueQuery.class::isInstance)) {
        Operator rows = ((Window) join.left()).input();
        String splitId = Expression.listColumns(filter.conditions()).iterator().next();
        return findScan(rows)
            .filter(scan -> Collections.frequency(views, scan.sourceName()) == 1)
            .map(
                scan ->
                    new AttachedMatches(
                        scan.sourceName(),
                        matches.sourceName(),
                        requireNonNull(matches.sourceColumns().get(splitId)),
                        requireNonNull(
                            matches.sourceColumns().get(join.keys().get(0).rightColumn())),
                        VIEW_NAME,
                        "FROM (%s) POSITIONAL JOIN (%s)"
                            .formatted(
                                printer.apply(StageQuery.of(rows)),
                                printer.apply(StageQuery.of(matches))),
                        listReplacements(join, queries, printer)));
      }
    }
    return Optional.empty();
  }

  /** Returns the scan whose rows {@code operator} has, each once. */
  private static Optional<Scan> findScan(Operator operator) {
    if (operator instanceof Project project
        && project.listExpressions().stream().noneMatch(Expression::hasUnnest)) {
      return findScan(project.input());
    }
    return operator instanceof Scan scan ? Optional.of(scan) : Optional.empty();
  }

  private static Map<String, String> listReplacements(
      Join join, List<StageQuery> queries, Function<StageQuery, String> printer) {
    Map<String, String> columns = new LinkedHashMap<>();
    join.listColumns().forEach(column -> columns.put(column, column));
    columns.put(join.keys().get(0).leftColumn(), join.keys().get(0).rightColumn());
    return StageQuery.listReplacements(
        queries, query -> query.replaceOperator(join, new Scan(VIEW_NAME, columns)), printer);
  }
}
