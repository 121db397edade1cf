package dev.stagewrite.planner;

import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinType;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.ArrayList;
import java.util.List;

/** Chooses the optimizers of DuckDB that a stage's batches run without. */
final class DisabledOptimizers {
  /**
   * DuckDB evaluates a shorter IN list faster as comparisons than as the join that it would choose.
   */
  private static final int LONG_IN_LIST_LENGTH = 16;

  private DisabledOptimizers() {}

  /** A batch knows only its own part of each input, and would order the joins by that. */
  static List<String> listNames(List<Operator> operators) {
    boolean hasLongList =
        operators.stream()
            .flatMap(operator -> operator.listExpressions().stream())
            .flatMap(expression -> expression.findTree(SqlNode.class).stream())
            .flatMap(tree -> tree.findNodes(Operation.class).stream())
            .anyMatch(
                node ->
                    (node.isOperation(OperationType.COMPARE_IN)
                            || node.isOperation(OperationType.COMPARE_NOT_IN))
                        && node.operands().size() > LONG_IN_LIST_LENGTH);
    // A common subplan would be held in memory.
    // The rewriter turns avg() into a division, whose last digit can differ from that of two
    // phases.
    // Compressed keys are no longer dictionary vectors, which an aggregate hashes once for each
    // entry.
    List<String> names =
        new ArrayList<>(
            List.of(
                "join_order",
                "common_subplan",
                "aggregate_function_rewriter",
                "compressed_materialization"));
    if (!hasLongList) {
      names.add("in_clause");
    }
    // DuckDB estimates one group for each row, and would build its hash table of the rows.
    // With swapped sides, a semi or anti join tests its conditions on all pairs of a key.
    if (operators.stream().anyMatch(DisabledOptimizers::joinsRowsToTheirGroups)
        || operators.stream()
            .anyMatch(
                operator ->
                    operator instanceof Join join && JoinRewriter.stopsAtFirstMatch(join))) {
      names.add("build_side_probe_side");
    }
    return List.copyOf(names);
  }

  private static boolean joinsRowsToTheirGroups(Operator operator) {
    return operator instanceof Join join
        && join.type() == JoinType.INNER
        && join.right()
            .streamOperators()
            .anyMatch(
                right -> right instanceof Aggregate groups && groups.input().equals(join.left()));
  }
}
