package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.plan.AttachedMatches;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinKey;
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
import java.util.stream.Collectors;

/** Finds the last join of a {@link PositionJoinPlanner}, if it can be {@link AttachedMatches}. */
final class AttachedMatchesPlanner {
  private static final String VIEW_NAME = "attached_matches";

  /** The right side of {@code join}, which reads a BY_SPLIT exchange. */
  private record Exchange(Join join, Scan scan, AttachedMatches.Positions positions) {}

  private AttachedMatchesPlanner() {}

  /** {@code printer} returns the SQL that the stage stores for a query. */
  static Optional<AttachedMatches> findHint(
      Subplan subplan, List<StageQuery> queries, Function<StageQuery, String> printer) {
    // An opaque query may scan one of its tables several times.
    if (subplan.root().streamOperators().anyMatch(OpaqueQuery.class::isInstance)) {
      return Optional.empty();
    }
    List<String> views = JoinFilterPlanner.listViews(subplan.root());
    for (Operator operator : subplan.root().streamOperators().toList()) {
      if (!(operator instanceof Join join && join.type() == JoinType.INNER)) {
        continue;
      }
      Join dropping =
          join.left() instanceof Join left
                  && left.type() == JoinType.ANTI
                  && !left.conditions().isEmpty()
              ? left
              : null;
      Operator numbered = dropping == null ? join.left() : dropping.left();
      Exchange matches = findExchange(join.withInputs(numbered, join.right())).orElse(null);
      Exchange dropped = dropping == null ? null : findExchange(dropping).orElse(null);
      if (matches != null && (dropping == null || dropped != null)) {
        Operator rows = ((Window) numbered).input();
        String pairsSql =
            "FROM (%s) POSITIONAL JOIN (%s)"
                .formatted(
                    printer.apply(StageQuery.of(rows)),
                    printer.apply(StageQuery.of(matches.scan())));
        return findScan(rows)
            .filter(scan -> Collections.frequency(views, scan.sourceName()) == 1)
            .map(
                scan ->
                    new AttachedMatches(
                        scan.sourceName(),
                        matches.positions().viewName(),
                        matches.positions().splitIdColumn(),
                        matches.positions().numberColumn(),
                        dropped == null ? null : dropped.positions(),
                        VIEW_NAME,
                        dropped == null ? pairsSql : formatAntiJoin(pairsSql, dropped, printer),
                        listReplacements(join, queries, printer)));
      }
    }
    return Optional.empty();
  }

  /** Returns the right side of {@code join}, if it has the positions of the numbered left rows. */
  private static Optional<Exchange> findExchange(Join join) {
    Operator right = join.right();
    while (right instanceof Project project && project.items().isEmpty()) {
      right = project.input();
    }
    if (!(DirectScanPlanner.joinsByRowNumber(join)
        && right instanceof Filter filter
        && filter.input() instanceof Scan scan)) {
      return Optional.empty();
    }
    String splitId = Expression.listColumns(filter.conditions()).iterator().next();
    return Optional.of(
        new Exchange(
            join,
            scan,
            new AttachedMatches.Positions(
                scan.sourceName(),
                requireNonNull(scan.sourceColumns().get(splitId)),
                requireNonNull(scan.sourceColumns().get(join.keys().get(0).rightColumn())))));
  }

  /**
   * Keeps the pairs without a position in {@code dropped}, and checks the others. A check is
   * volatile, so DuckDB moves no later filter below it.
   */
  private static String formatAntiJoin(
      String pairsSql, Exchange dropped, Function<StageQuery, String> printer) {
    JoinKey numbers = dropped.join().keys().get(0);
    return "FROM (SELECT *, %1$s AS %2$s %3$s POSITIONAL JOIN (%4$s)) WHERE CASE WHEN %1$s IS NULL THEN true ELSE NOT (%5$s) END"
        .formatted(
            numbers.rightColumn(),
            numbers.leftColumn(),
            pairsSql,
            printer.apply(StageQuery.of(dropped.scan())),
            dropped.join().conditions().stream()
                .map(Expression::getSql)
                .collect(Collectors.joining(" AND ")));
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
