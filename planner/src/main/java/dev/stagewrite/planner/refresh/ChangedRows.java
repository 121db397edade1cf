package dev.stagewrite.planner.refresh;

import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Scan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Derives the rows that a pipeline has gained or lost since the base version. */
final class ChangedRows {
  private final RefreshScans scans;
  private final MovedFilters movedFilters;

  ChangedRows(RefreshScans scans, MovedFilters movedFilters) {
    this.scans = scans;
    this.movedFilters = movedFilters;
  }

  /** Returns whether a scan or a filter below {@code operator} has changed. */
  boolean hasChanges(Operator operator) {
    return operator
        .streamOperators()
        .anyMatch(
            item ->
                item instanceof Scan scan
                    ? scans.getChanges(scan).hasChangedRows()
                    : movedFilters.hasMoved(item));
  }

  /** Returns {@code columns} of the changed rows, or empty if there can be none. */
  Optional<Operator> findChangedRows(Operator pipeline, List<String> columns) {
    FileChanges changes = scans.getChanges(Operators.getScan(pipeline));
    List<Operator> terms = new ArrayList<>();
    scans.scanFiles(pipeline, changes.added()).ifPresent(terms::add);
    scans.scanFiles(movedFilters.restoreFilters(pipeline), changes.removed()).ifPresent(terms::add);
    if (terms.size() == 2) {
      Operator difference = cancelEqualRows(terms.get(0), terms.get(1));
      terms.clear();
      terms.add(difference);
    }
    movedFilters.findCrossingRows(pipeline).flatMap(scans::scanCommonRows).ifPresent(terms::add);
    return Operators.concatenateRows(terms, columns);
  }

  /** Returns the rows that {@code added} and {@code removed} have a different number of times. */
  private Operator cancelEqualRows(Operator added, Operator removed) {
    String sign = scans.factory.createColumn();
    List<String> columns = Operator.mergeColumns(added.listColumns(), List.of(sign));
    Operator signed =
        Operators.concatenateRows(
                List.of(
                    Project.addColumns(added, Map.of(sign, Expression.of("1"))),
                    Project.addColumns(removed, Map.of(sign, Expression.of("-1")))),
                columns)
            .orElseThrow();
    // The text tells 0.0 from -0.0, and a month from 30 days.
    Map<String, Expression> texts = new LinkedHashMap<>();
    for (String column : added.listColumns()) {
      if (!scans.types.isExact(column)) {
        texts.put(
            scans.factory.createColumn(),
            Expression.of("CAST(%s AS VARCHAR)", Expression.ofColumn(column)));
      }
    }
    String sum = scans.factory.createColumn();
    return new Filter(
        new Aggregate(
            Project.addColumns(signed, texts),
            Operator.mergeColumns(added.listColumns(), texts.keySet()),
            Map.of(sum, AggregateCall.of("sum", sign)),
            List.of()),
        List.of(Expression.of("%s <> 0", Expression.ofColumn(sum))));
  }
}
