package dev.stagewrite.planner.refresh;

import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.Distinct;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.JoinType;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.SetOperation;
import dev.stagewrite.sql.relation.Sort;
import dev.stagewrite.sql.relation.Window;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Builds and inspects trees of operators. */
final class Operators {
  private Operators() {}

  /**
   * Returns whether {@code operator} only filters and projects one scan. Such a pipeline computes
   * the rows of each file independently.
   */
  static boolean isPipeline(Operator operator) {
    return operator instanceof Scan
        || ((operator instanceof Filter || operator instanceof Project)
            && isPipeline(getInput(operator)));
  }

  /** Returns the scan of a {@link #isPipeline pipeline}. */
  static Scan getScan(Operator pipeline) {
    return pipeline instanceof Scan scan ? scan : getScan(getInput(pipeline));
  }

  static Operator getInput(Operator operator) {
    return operator.listInputs().get(0);
  }

  static Operator mapScans(Operator operator, Function<Scan, Operator> mapper) {
    return operator instanceof Scan scan
        ? mapper.apply(scan)
        : operator.mapInputs(input -> mapScans(input, mapper));
  }

  /** Returns a pipeline that reads {@code sourceName} in place of its input. */
  static Operator replaceSource(Operator pipeline, String sourceName) {
    return mapScans(pipeline, scan -> new Scan(sourceName, scan.sourceColumns()));
  }

  /** Returns the keys of an operator that computes each of their values independently. */
  static Optional<List<String>> findGroupKeys(Operator operator) {
    if (operator instanceof Aggregate aggregate) {
      return Optional.of(aggregate.keys());
    } else if (operator instanceof Window window) {
      return Optional.of(window.keys());
    } else if (operator instanceof Distinct distinct) {
      return Optional.of(distinct.keys());
    }
    return operator instanceof Sort sort && (sort.limit() != null || sort.offset() > 0)
        ? Optional.of(List.of())
        : Optional.empty();
  }

  static Relation toRelation(Operator operator) {
    return new Relation(operator, operator.listColumns(), List.of());
  }

  /** Returns the UNION ALL of {@code branches}, or empty if there is none. */
  static Optional<Operator> concatenateBranches(List<Relation> branches, List<String> columns) {
    if (branches.size() != 1) {
      return branches.isEmpty()
          ? Optional.empty()
          : Optional.of(new SetOperation("UNION ALL", branches, columns));
    }
    Relation branch = branches.get(0);
    Map<String, String> oldNames = new LinkedHashMap<>();
    columns.forEach(column -> oldNames.put(column, branch.columns().get(oldNames.size())));
    return Optional.of(
        branch.columns().equals(columns)
            ? Project.keepColumns(branch.operator(), columns)
            : Project.renameColumns(branch.operator(), oldNames));
  }

  /** Returns the UNION ALL of the {@code columns} of {@code operators}. */
  static Optional<Operator> concatenateRows(List<Operator> operators, List<String> columns) {
    return concatenateBranches(
        operators.stream().map(operator -> new Relation(operator, columns, List.of())).toList(),
        columns);
  }

  /**
   * Returns the columns of {@code branch} at the positions of {@code columns} in {@code operation}.
   */
  static List<String> listBranchColumns(
      SetOperation operation, Relation branch, List<String> columns) {
    return columns.stream()
        .map(column -> branch.columns().get(operation.columns().indexOf(column)))
        .toList();
  }

  /** Returns the equality of {@code join} that has {@code column} on the given side. */
  static Optional<JoinKey> findEquality(Join join, boolean isLeft, String column) {
    return listMatchingKeys(join).stream()
        .filter(key -> key.getColumn(isLeft).equals(column))
        .findFirst();
  }

  /**
   * Returns the equalities that a pair of rows must satisfy to affect the result. The marker of
   * {@code IN} also depends on pairs with a NULL.
   */
  static List<JoinKey> listMatchingKeys(Join join) {
    return join.keys().stream()
        .filter(key -> join.type() == JoinType.MARK ? key.isNullSafe() : key.isEquality())
        .toList();
  }

  /** Returns whether each result row extends one row of the given side, whatever its other rows. */
  static boolean keepsRowsIndependent(Join join, boolean isLeft) {
    return join.type().canDivideSide(isLeft) && (isLeft || !join.isAsOf());
  }

  static Join createJoin(JoinType type, Operator left, Operator right, List<JoinKey> keys) {
    return new Join(type, false, left, right, keys, List.of(), null);
  }
}
