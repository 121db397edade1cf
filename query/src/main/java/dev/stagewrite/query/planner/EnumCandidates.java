package dev.stagewrite.query.planner;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.query.analysis.PlanJson;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.relation.Expression;
import dev.stagewrite.query.relation.OpaqueQuery;
import dev.stagewrite.query.relation.Operator;
import dev.stagewrite.query.relation.Project;
import dev.stagewrite.query.relation.Scan;
import dev.stagewrite.query.relation.SetOperation;
import dev.stagewrite.query.relation.SyntaxTrees;
import dev.stagewrite.query.relation.With;
import dev.stagewrite.query.type.SqlType;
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
  private static final Set<String> NULL_TESTS = Set.of("OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL");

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
    if (expression.getTree().isMissingNode()) {
      unsafeColumns.addAll(expression.getColumns());
    }
    visitNode(expression.getTree(), false, unsafeColumns);
  }

  /** {@code isCompared} says whether the enclosing expression only compares the node's value. */
  private static void visitNode(JsonNode node, boolean isCompared, Set<String> unsafeColumns) {
    String className = SyntaxTrees.getClassName(node);
    if (className.equals("COLUMN_REF") && !isCompared) {
      unsafeColumns.addAll(SyntaxTrees.listColumns(node));
    } else if (className.isEmpty()) {
      node.forEach(child -> visitNode(child, isCompared, unsafeColumns));
    } else {
      String type = PlanJson.getType(node);
      boolean isComparison = type.startsWith("COMPARE_") || NULL_TESTS.contains(type);
      node.forEachEntry(
          (property, child) ->
              visitNode(
                  child,
                  isComparison || property.equals("partitions") || property.equals("orders"),
                  unsafeColumns));
    }
  }
}
