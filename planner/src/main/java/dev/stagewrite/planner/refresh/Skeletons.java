package dev.stagewrite.planner.refresh;

import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.ColumnPruner;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.JoinType;
import dev.stagewrite.sql.relation.OpaqueQuery;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.SetOperation;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Derives supersets of the rows of operators, without aggregate calls, window calls and negation. A
 * column is traceable if such a skeleton has it, and if its equal values are identical.
 */
final class Skeletons {
  private final ColumnTypes types;
  private final boolean isUtc;
  private final PlanningBudget budget = new PlanningBudget();
  private final ExtraPairs extraPairs = new ExtraPairs();
  private final IdentityHashMap<Operator, Set<String>> traceableColumns = new IdentityHashMap<>();

  Skeletons(ColumnTypes types, boolean isUtc) {
    this.types = types;
    this.isUtc = isUtc;
  }

  PlanningBudget getBudget() {
    return budget;
  }

  ExtraPairs getExtraPairs() {
    return extraPairs;
  }

  boolean isTraceable(Operator operator, String column) {
    Set<String> columns = traceableColumns.get(operator);
    if (columns == null) {
      columns =
          operator.listColumns().stream()
              .filter(candidate -> types.isExact(candidate) && hasSkeleton(operator, candidate))
              .collect(Collectors.toSet());
      traceableColumns.put(operator, columns);
    }
    return columns.contains(column);
  }

  private boolean hasSkeleton(Operator operator, String column) {
    if (Operators.isPipeline(operator)) {
      return true;
    } else if (operator instanceof OpaqueQuery opaque) {
      return opaque.tables().isEmpty();
    } else if (operator instanceof Project project && project.items().containsKey(column)) {
      Expression item = project.items().get(column);
      return !item.hasUnnest()
          && item.getColumns().stream().allMatch(operand -> isTraceable(project.input(), operand));
    } else if (operator instanceof SetOperation operation) {
      return operation.branches().stream()
          .allMatch(
              branch -> {
                String source =
                    Operators.listBranchColumns(operation, branch, List.of(column)).get(0);
                return isTraceable(branch.operator(), source)
                    && types.getType(source).equals(types.getType(column));
              });
    } else if (operator instanceof Join join && join.isAsOf()) {
      // A new right row can end the match of two unchanged rows.
      return Operators.keepsRowsIndependent(join, true) && isTraceable(join.left(), column);
    }
    return operator.listInputs().stream().anyMatch(input -> isTraceable(input, column));
  }

  /** Returns the keys that matching rows share, and that both skeletons have. */
  List<JoinKey> listTraceableKeys(Join join, List<JoinKey> keys) {
    return keys.stream()
        .filter(
            key ->
                isTraceable(join.left(), key.leftColumn())
                    && isTraceable(join.right(), key.rightColumn()))
        .toList();
  }

  /**
   * Returns every row of {@code operator} on the traceable {@code columns}, and possibly others.
   */
  Operator buildSkeleton(Operator operator, List<String> columns) {
    if (Operators.isPipeline(operator) || operator instanceof OpaqueQuery) {
      return ColumnPruner.pruneColumns(operator, columns);
    } else if (operator instanceof Project project) {
      return applyProjection(
              project, columns, required -> Optional.of(buildSkeleton(project.input(), required)))
          .orElseThrow();
    } else if (operator instanceof SetOperation operation) {
      return concatenateBranches(
              operation, columns, (branch, names) -> Optional.of(buildSkeleton(branch, names)))
          .orElseThrow();
    } else if (operator instanceof Join join) {
      return budget.countOperators(buildJoinSkeleton(join, columns));
    }
    return buildSkeleton(Operators.getInput(operator), columns);
  }

  /**
   * Returns the skeleton of one side of an inner join by {@code keys}. It has no duplicates if it
   * omits an operator or a predicate, because the join could then have far more pairs than {@code
   * join} has.
   */
  private Operator buildSideSkeleton(
      Join join, boolean isLeft, List<String> columns, List<JoinKey> keys) {
    Operator side = join.getInput(isLeft);
    Operator rows = buildSkeleton(side, listSideColumns(join, isLeft, columns, keys));
    return Operators.isPipeline(side) && join.conditions().isEmpty() && keys.equals(join.keys())
        ? rows
        : Aggregate.removeDuplicates(rows);
  }

  private Operator buildJoinSkeleton(Join join, List<String> columns) {
    Optional<Boolean> onlySide = findOnlySide(join, columns);
    if (onlySide.isPresent()) {
      return buildSkeleton(join.getInput(onlySide.get()), columns);
    }
    List<JoinKey> keys = requireKeys(join);
    extraPairs.examineJoin(join, keys, columns);
    Operator left = buildSideSkeleton(join, true, columns, keys);
    Operator right = buildSideSkeleton(join, false, columns, keys);
    List<Operator> terms =
        new ArrayList<>(List.of(Operators.createJoin(JoinType.INNER, left, right, keys)));
    if (join.type().extendsWithNulls(false)) {
      terms.add(extendWithNulls(left, columns));
    }
    if (join.type().extendsWithNulls(true)) {
      terms.add(extendWithNulls(right, columns));
    }
    return Operators.concatenateRows(terms, columns).orElseThrow();
  }

  /**
   * Returns whether the side that has all {@code columns}, and is never NULL-extended, is the left.
   */
  static Optional<Boolean> findOnlySide(Join join, List<String> columns) {
    return Stream.of(true, false)
        .filter(
            isLeft ->
                join.type().canDivideSide(isLeft)
                    && join.getInput(isLeft).listColumns().containsAll(columns))
        .findFirst();
  }

  /** Returns the traceable keys of {@code join}. Without one, each row may match every other. */
  List<JoinKey> requireKeys(Join join) {
    List<JoinKey> keys = listTraceableKeys(join, Operators.listMatchingKeys(join));
    if (keys.isEmpty()) {
      throw new FullRunException(
          "A change can affect every row through a join or subquery that has no equality of input values");
    }
    return keys;
  }

  /** Returns those of {@code columns} and of the columns of {@code keys} that one side has. */
  static List<String> listSideColumns(
      Join join, boolean isLeft, List<String> columns, List<JoinKey> keys) {
    List<String> sideColumns = join.getInput(isLeft).listColumns();
    return Operator.mergeColumns(
        columns.stream().filter(sideColumns::contains).toList(),
        keys.stream().map(key -> key.getColumn(isLeft)).toList());
  }

  /** Adds those of {@code columns} that {@code rows} lacks, as NULL. */
  Operator extendWithNulls(Operator rows, List<String> columns) {
    Map<String, Expression> items = new LinkedHashMap<>();
    columns.forEach(
        column -> items.put(column, Expression.of("CAST(NULL AS " + types.getType(column) + ")")));
    items.keySet().removeAll(rows.listColumns());
    return Project.addColumns(rows, items);
  }

  /** Computes {@code columns} of {@code project} over the rows that {@code deriveInput} returns. */
  Optional<Operator> applyProjection(
      Project project,
      List<String> columns,
      Function<List<String>, Optional<Operator>> deriveInput) {
    Map<String, Expression> items = new LinkedHashMap<>(project.items());
    items.keySet().retainAll(columns);
    List<String> keptColumns =
        columns.stream().filter(column -> !items.containsKey(column)).toList();
    List<String> required =
        Operator.mergeColumns(keptColumns, Expression.listColumns(items.values()));
    if (required.isEmpty()) {
      // Constants need no column, but an operator has one.
      required =
          project.input().listColumns().stream()
              .filter(column -> isTraceable(project.input(), column))
              .limit(1)
              .toList();
    }
    if (required.isEmpty()) {
      throw new FullRunException(
          "A change can affect every row, because the query aggregates all rows");
    }
    // The query itself may never evaluate an item on the further rows of a skeleton.
    items.replaceAll(
        (column, item) ->
            KeyTerm.findTerm(column, item, types, isUtc).isPresent()
                ? item
                : Expression.of("TRY(%s)", item));
    return deriveInput.apply(required).map(rows -> new Project(rows, keptColumns, items));
  }

  /**
   * Concatenates what {@code deriveBranch} returns for each branch and its share of {@code
   * columns}.
   */
  static Optional<Operator> concatenateBranches(
      SetOperation operation,
      List<String> columns,
      BiFunction<Operator, List<String>, Optional<Operator>> deriveBranch) {
    List<Relation> branches = new ArrayList<>();
    for (Relation branch : operation.branches()) {
      List<String> names = Operators.listBranchColumns(operation, branch, columns);
      deriveBranch
          .apply(branch.operator(), names.stream().distinct().toList())
          .ifPresent(rows -> branches.add(new Relation(rows, names, List.of())));
    }
    return Operators.concatenateBranches(branches, columns);
  }
}
