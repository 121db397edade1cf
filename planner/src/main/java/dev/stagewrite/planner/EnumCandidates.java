package dev.stagewrite.planner;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.OpaqueQuery;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.SetOperation;
import dev.stagewrite.sql.relation.SyntaxTrees;
import dev.stagewrite.sql.relation.WindowCall;
import dev.stagewrite.sql.relation.With;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.SqlExpression.Between;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the text columns that a stage may read as one ENUM with sorted labels. Such a value acts
 * like its text where it is copied, compared, grouped or sorted. Other uses, such as {@code hash},
 * may differ.
 */
final class EnumCandidates {
  private static final Set<OperationType> COMPARING_OPERATIONS =
      Set.of(
          OperationType.OPERATOR_IS_NULL,
          OperationType.OPERATOR_IS_NOT_NULL,
          OperationType.COMPARE_IN,
          OperationType.COMPARE_NOT_IN);

  private EnumCandidates() {}

  /** Returns the candidates by view name. The result is the same for any subset of them. */
  static Map<String, Set<String>> findCandidates(Subplan subplan) {
    List<Operator> operators = new ArrayList<>(subplan.root().streamOperators().toList());
    Collections.reverse(operators);
    Set<String> unsafeColumns = new HashSet<>();
    Map<String, Set<String>> unsafeByView = new HashMap<>();
    for (Operator operator : operators) {
      if (operator instanceof With
          || operator instanceof OpaqueQuery
          || operator instanceof SetOperation) {
        operator.listInputs().forEach(input -> unsafeColumns.addAll(input.listColumns()));
      } else if (operator instanceof Scan scan) {
        unsafeByView
            .computeIfAbsent(scan.sourceName(), unused -> new HashSet<>())
            .addAll(
                scan.listColumns().stream()
                    .filter(unsafeColumns::contains)
                    .map(scan.sourceColumns()::get)
                    .collect(Collectors.toSet()));
      } else if (operator instanceof Project project) {
        project
            .items()
            .forEach(
                (name, item) -> {
                  if (item.findColumn().isEmpty() || unsafeColumns.contains(name)) {
                    addUnsafeColumns(item, unsafeColumns);
                  }
                });
      } else {
        operator
            .listExpressions()
            .forEach(expression -> addUnsafeColumns(expression, unsafeColumns));
      }
    }
    Map<String, Set<String>> candidates = new HashMap<>();
    for (Source source : subplan.sources()) {
      if (source instanceof Source.InputScan scan) {
        Set<String> unsafeNames = unsafeByView.getOrDefault(scan.viewName(), scan.columns());
        candidates.put(
            scan.viewName(),
            scan.input().columns().stream()
                .filter(column -> column.type().equals(SqlType.VARCHAR))
                .map(Column::name)
                .filter(name -> scan.columns().contains(name) && !unsafeNames.contains(name))
                .collect(Collectors.toCollection(TreeSet::new)));
      }
    }
    return candidates;
  }

  private static void addUnsafeColumns(Expression expression, Set<String> unsafeColumns) {
    expression
        .findTree(SqlNode.class)
        .ifPresentOrElse(
            tree -> visitNode(tree, false, unsafeColumns),
            () -> unsafeColumns.addAll(expression.getColumns()));
  }

  /** {@code isCompared} says whether the enclosing expression only compares the node's value. */
  private static void visitNode(SqlNode node, boolean isCompared, Set<String> unsafeColumns) {
    if (node instanceof ColumnReference && !isCompared) {
      unsafeColumns.addAll(SyntaxTrees.listColumns(node));
    } else if (node instanceof Call call && call.over() != null) {
      WindowCall window = WindowCall.of(call);
      window.over().partitionKeys().forEach(key -> visitNode(key, true, unsafeColumns));
      window.over().orderKeys().forEach(key -> visitNode(key.expression(), true, unsafeColumns));
      window
          .withKeys(List.of(), List.of())
          .call()
          .listChildren()
          .forEach(child -> visitNode(child, false, unsafeColumns));
    } else {
      boolean isComparison =
          node instanceof Comparison
              || node instanceof Between
              || (node instanceof Operation operation
                  && COMPARING_OPERATIONS.contains(operation.type()));
      node.listChildren().forEach(child -> visitNode(child, isComparison, unsafeColumns));
    }
  }
}
