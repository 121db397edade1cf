package dev.stagewrite.planner.refresh;

import dev.stagewrite.sql.relation.Distinct;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Window;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Counts the joins of skeletons that can have quadratically more pairs than the query's join. A
 * skeleton has the values of the rows that a deduplication drops, so a join of two such sides pairs
 * all versions of a key.
 */
final class ExtraPairs {
  private int joinCount;

  int getJoinCount() {
    return joinCount;
  }

  /** Examines an inner join by {@code keys} of the skeletons of {@code join} on {@code columns}. */
  void examineJoin(Join join, List<JoinKey> keys, List<String> columns) {
    if (Stream.of(true, false)
        .allMatch(
            isLeft -> {
              Set<String> values = new HashSet<>(columns);
              keys.forEach(key -> values.remove(key.getColumn(isLeft)));
              return dropsValues(join.getInput(isLeft), values, Set.of());
            })) {
      joinCount++;
    }
  }

  /**
   * Returns whether {@code operator} drops some rows of a partition that differ in {@code columns}.
   *
   * @param filteredColumns those that the filters above {@code operator} read
   */
  private static boolean dropsValues(
      Operator operator, Set<String> columns, Set<String> filteredColumns) {
    Set<String> values = new HashSet<>(columns);
    values.retainAll(operator.listColumns());
    boolean deduplicates =
        operator instanceof Distinct
            || (operator instanceof Window window
                && !Collections.disjoint(window.calls().keySet(), filteredColumns));
    if (deduplicates && !Operators.findGroupKeys(operator).orElseThrow().containsAll(values)) {
      return true;
    }
    Set<String> filtered = new HashSet<>(filteredColumns);
    if (operator instanceof Filter filter) {
      filtered.addAll(Expression.listColumns(filter.conditions()));
    } else if (operator instanceof Project project) {
      addOperands(project, values);
      addOperands(project, filtered);
    }
    return !values.isEmpty()
        && operator.listInputs().stream().anyMatch(input -> dropsValues(input, values, filtered));
  }

  private static void addOperands(Project project, Set<String> columns) {
    project
        .items()
        .forEach(
            (column, item) -> {
              if (columns.remove(column)) {
                columns.addAll(item.getColumns());
              }
            });
  }
}
