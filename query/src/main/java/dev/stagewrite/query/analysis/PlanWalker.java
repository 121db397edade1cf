package dev.stagewrite.query.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Proves, operator by operator, that running a plan on each part of the split input and
 * concatenating the results equals running it on the whole. An operator that is not listed here
 * makes the query global.
 */
final class PlanWalker {
  private static final Set<String> ARGUMENT_OPERATORS =
      Set.of("LOGICAL_PROJECTION", "LOGICAL_DELIM_GET", "LOGICAL_DUMMY_SCAN");
  private final JsonNode plan;
  private final Findings findings;
  private final FilterExtractor filterExtractor;
  private final ExpressionWalker expressions;
  private final JoinWalker joins;
  private final Map<Integer, Long> cteReferenceCounts;
  private final Map<Integer, Relation> ctes = new HashMap<>();

  PlanWalker(Findings findings, FilterExtractor filterExtractor, JsonNode plan) {
    this.plan = plan;
    this.findings = findings;
    this.filterExtractor = filterExtractor;
    this.expressions = new ExpressionWalker(findings);
    this.joins = new JoinWalker(findings, expressions);
    this.cteReferenceCounts =
        PlanJson.listObjects(plan).stream()
            .filter(node -> PlanJson.getType(node).equals("LOGICAL_CTE_REF"))
            .collect(
                Collectors.groupingBy(
                    node -> node.path("cte_index").asInt(), Collectors.counting()));
  }

  /** Adds all that the plan shows to the findings. */
  void visitPlan() {
    Relation result = visitOperator(plan);
    result.columns().forEach(findings::useColumn);
    if (!result.isSplit()) {
      findings.markGlobal("a result that does not depend on " + findings.describeSplitInput());
    }
    expressions.checkAllReferencesVisited(plan);
  }

  private Relation visitOperator(JsonNode operator) {
    String type = PlanJson.getType(operator);
    return switch (type) {
      case "LOGICAL_GET" -> visitScan(operator);
      case "LOGICAL_DUMMY_SCAN" -> Relation.ofIndependentColumns(1);
      // The enclosing join has already used the correlated columns.
      case "LOGICAL_DELIM_GET" ->
          Relation.ofIndependentColumns(operator.path("chunk_types").size());
      case "LOGICAL_EXPRESSION_GET" -> visitValues(operator, visitChild(operator, 0));
      case "LOGICAL_PROJECTION" -> visitProjection(operator, visitChild(operator, 0));
      case "LOGICAL_FILTER" -> visitFilter(operator, visitChild(operator, 0));
      case "LOGICAL_UNNEST" -> visitUnnest(operator, visitChild(operator, 0));
      case "LOGICAL_ORDER_BY" -> visitOrder(operator, visitChild(operator, 0));
      case "LOGICAL_AGGREGATE_AND_GROUP_BY" -> visitAggregate(operator, visitChild(operator, 0));
      case "LOGICAL_WINDOW" -> visitWindow(operator, visitChild(operator, 0));
      case "LOGICAL_DISTINCT" -> visitDistinct(operator, visitChild(operator, 0));
      case "LOGICAL_LIMIT" -> visitLimit(operator, visitChild(operator, 0));
      case "LOGICAL_SAMPLE" -> visitSample(visitChild(operator, 0));
      case "LOGICAL_UNION", "LOGICAL_EXCEPT", "LOGICAL_INTERSECT" -> visitSetOperation(operator);
      case "LOGICAL_MATERIALIZED_CTE" -> visitCte(operator);
      case "LOGICAL_RECURSIVE_CTE" -> visitRecursiveCte(operator);
      case "LOGICAL_CTE_REF" -> visitCteReference(operator);
      case "LOGICAL_CROSS_PRODUCT",
          "LOGICAL_COMPARISON_JOIN",
          "LOGICAL_ANY_JOIN",
          "LOGICAL_ASOF_JOIN" ->
          joins.visitJoin(operator, visitChild(operator, 0), visitChild(operator, 1));
      case "LOGICAL_DELIM_JOIN" ->
          joins.visitJoin(
              operator,
              visitOuterQuery(operator.path("children").path(0)),
              visitChild(operator, 1));
      default -> throw new UnknownPlanException("the operator " + type.replace("LOGICAL_", ""));
    };
  }

  private Relation visitChild(JsonNode operator, int index) {
    return visitOperator(operator.path("children").path(index));
  }

  private Relation visitScan(JsonNode operator) {
    String tableName = PlanJson.getTableName(operator);
    if (!tableName.isEmpty()) {
      return findings.addScan(tableName, PlanJson.listColumnIndexes(operator));
    }
    // DuckDB leaves the references below a table function unresolved, so its arguments may come
    // only from correlated columns.
    for (JsonNode node : PlanJson.listObjects(operator.path("children"))) {
      String type = PlanJson.getType(node);
      if (type.startsWith("LOGICAL_") && !ARGUMENT_OPERATORS.contains(type)) {
        throw new UnknownPlanException(
            "a subquery in the arguments of " + PlanJson.getFunctionName(operator) + "()");
      }
    }
    expressions.checkVolatility(operator, false);
    return Relation.ofIndependentColumns(
        operator.path("column_indexes").size() + operator.path("projected_input").size());
  }

  private Relation visitValues(JsonNode operator, Relation input) {
    expressions.useExpression(operator.path("expressions"), input);
    return input.withColumns(
        Collections.nCopies(operator.path("expr_types").size(), PlanColumn.INDEPENDENT));
  }

  private Relation visitProjection(JsonNode operator, Relation input) {
    return input.withColumns(
        operator
            .path("expressions")
            .valueStream()
            .map(expression -> expressions.deriveColumn(expression, input))
            .toList());
  }

  private Relation visitFilter(JsonNode operator, Relation input) {
    Relation output = input;
    for (JsonNode condition : operator.path("expressions")) {
      expressions.useCondition(condition, input);
      filterExtractor.extractFilter(condition, input);
      int leftIndex = ExpressionWalker.findCopiedIndex(condition.path("children").path(0));
      int rightIndex = ExpressionWalker.findCopiedIndex(condition.path("children").path(1));
      if (PlanJson.getType(condition).equals("COMPARE_EQUAL")
          && leftIndex >= 0
          && rightIndex >= 0) {
        output = output.withEqualColumns(leftIndex, rightIndex);
      }
    }
    return output.selectColumns(operator.path("projection_map"));
  }

  private Relation visitUnnest(JsonNode operator, Relation input) {
    return input.appendColumns(expressions.useExpressions(operator.path("expressions"), input));
  }

  /**
   * A table is a multiset of rows, so a sort matters only to the operators above it, which see
   * their rows in the same order in a batch.
   */
  private Relation visitOrder(JsonNode operator, Relation input) {
    expressions.useExpression(operator.path("orders"), input);
    return input.selectColumns(operator.path("projections"));
  }

  private Relation visitAggregate(JsonNode operator, Relation input) {
    List<PlanColumn> groups = expressions.useExpressions(operator.path("groups"), input);
    JsonNode groupingSets = operator.path("grouping_sets");
    String name =
        groupingSets.size() > 1 ? "a grouping set" : groups.isEmpty() ? "an aggregate" : "GROUP BY";
    expressions.requireKey(name, groups, input);
    for (JsonNode groupingSet : groupingSets) {
      expressions.requireKey(
          name, groupingSet.valueStream().map(index -> groups.get(index.asInt())).toList(), input);
    }
    // A group column that some grouping set omits is NULL there, so it equals no key.
    List<PlanColumn> columns = new ArrayList<>(groups);
    for (JsonNode groupingSet : groupingSets) {
      Set<Integer> indexes =
          groupingSet.valueStream().map(JsonNode::asInt).collect(Collectors.toSet());
      IntStream.range(0, groups.size())
          .filter(index -> !indexes.contains(index))
          .forEach(index -> columns.set(index, PlanColumn.INDEPENDENT));
    }
    columns.addAll(expressions.useExpressions(operator.path("expressions"), input));
    columns.addAll(
        Collections.nCopies(operator.path("grouping_functions").size(), PlanColumn.INDEPENDENT));
    return input.withColumns(columns);
  }

  private Relation visitWindow(JsonNode operator, Relation input) {
    for (JsonNode window : operator.path("expressions")) {
      expressions.requireKey(
          "a window", expressions.useExpressions(window.path("partitions"), input), input);
    }
    return input
        .withoutOrigins()
        .appendColumns(expressions.useExpressions(operator.path("expressions"), input));
  }

  /**
   * Visits the outer side of a correlated join, without the row number by which DuckDB only tells
   * its rows apart.
   */
  private Relation visitOuterQuery(JsonNode operator) {
    JsonNode window = operator.path("expressions").path(0);
    boolean isGenerated =
        PlanJson.getType(operator).equals("LOGICAL_WINDOW")
            && operator.path("expressions").size() == 1
            && PlanJson.getType(window).equals("WINDOW_ROW_NUMBER")
            && window.path("alias").asText().equals("limit_rownum")
            && !window.path("query_location").canConvertToLong()
            && window.path("partitions").isEmpty()
            && window.path("orders").isEmpty();
    return isGenerated
        ? visitChild(operator, 0).appendColumns(List.of(PlanColumn.INDEPENDENT))
        : visitOperator(operator);
  }

  private Relation visitDistinct(JsonNode operator, Relation input) {
    expressions.requireKey(
        "DISTINCT", expressions.useExpressions(operator.path("distinct_targets"), input), input);
    expressions.useExpression(operator.path("order_by"), input);
    return input.withoutOrigins();
  }

  private Relation visitLimit(JsonNode operator, Relation input) {
    JsonNode child = operator.path("children").path(0);
    if (input.isSplit()) {
      findings.markGlobal("LIMIT or OFFSET over " + findings.describeSplitInput());
    } else if (!PlanJson.getType(child).equals("LOGICAL_ORDER_BY")
        && !PlanJson.getType(child.path("children").path(0)).equals("LOGICAL_DUMMY_SCAN")) {
      findings.markGlobal("LIMIT without ORDER BY in a subquery that every batch would evaluate");
    }
    expressions.useExpression(operator.path("limit_val"), input);
    expressions.useExpression(operator.path("offset_val"), input);
    return input.withoutOrigins();
  }

  private Relation visitSample(Relation input) {
    findings.markGlobal("a SAMPLE clause");
    return input.withoutOrigins();
  }

  private Relation visitSetOperation(JsonNode operator) {
    String name = PlanJson.getType(operator).replace("LOGICAL_", "");
    boolean isUnion = name.equals("UNION");
    List<Relation> branches =
        operator.path("children").valueStream().map(this::visitOperator).toList();
    List<Relation> splitBranches = branches.stream().filter(Relation::isSplit).toList();
    List<PlanColumn> columns = new ArrayList<>();
    for (int index = 0; index < operator.path("column_count").asInt(); index++) {
      Set<PlanColumn.Source> sources = new HashSet<>();
      Set<String> keys = new HashSet<>(branches.get(0).getColumn(index).keys());
      for (Relation branch : branches) {
        sources.addAll(branch.getColumn(index).sources());
        if (branch.isSplit()) {
          keys.retainAll(branch.getColumn(index).keys());
        }
      }
      columns.add(PlanColumn.ofSources(sources).withKeys(keys));
    }
    Relation output = new Relation(columns, !splitBranches.isEmpty());
    if (output.isSplit()
        && (isUnion ? splitBranches.size() < branches.size() : !branches.get(0).isSplit())) {
      findings.markGlobal(
          "a branch of " + name + " that does not read " + findings.describeSplitInput());
    }
    if (!isUnion || !operator.path("setop_all").asBoolean()) {
      columns.forEach(findings::useColumn);
      expressions.requireKey(name, columns, output);
    }
    return output;
  }

  private Relation visitCte(JsonNode operator) {
    int cteIndex = operator.path("table_index").asInt();
    Relation definition = visitChild(operator, 0);
    // A filter on one of several references must not remove the rows of the others.
    ctes.put(
        cteIndex,
        cteReferenceCounts.getOrDefault(cteIndex, 0L) == 1
            ? definition
            : definition.withoutOrigins());
    return visitChild(operator, 1);
  }

  private Relation visitRecursiveCte(JsonNode operator) {
    if (!operator.path("key_targets").isEmpty()) {
      throw new UnknownPlanException("a recursive CTE with USING KEY");
    }
    Relation output = Relation.ofIndependentColumns(operator.path("column_count").asInt());
    ctes.put(operator.path("table_index").asInt(), output);
    for (JsonNode child : operator.path("children")) {
      Relation branch = visitOperator(child);
      branch.columns().forEach(findings::useColumn);
      if (branch.isSplit()) {
        findings.markGlobal("a recursive CTE over " + findings.describeSplitInput());
      }
    }
    return output;
  }

  private Relation visitCteReference(JsonNode operator) {
    Relation definition = ctes.get(operator.path("cte_index").asInt());
    if (definition == null || definition.columns().size() != operator.path("chunk_types").size()) {
      throw new UnknownPlanException("a correlated CTE");
    }
    return definition;
  }
}
