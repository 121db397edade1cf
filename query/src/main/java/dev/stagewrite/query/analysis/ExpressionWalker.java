package dev.stagewrite.query.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Follows the column references of bound expressions. */
final class ExpressionWalker {
  private final Findings findings;
  private final Set<JsonNode> visitedReferences =
      Collections.newSetFromMap(new IdentityHashMap<>());

  ExpressionWalker(Findings findings) {
    this.findings = findings;
  }

  /**
   * Returns the index that an expression copies unchanged and compares without a collation, or -1.
   */
  static int findCopiedIndex(JsonNode expression) {
    return PlanJson.getType(expression).equals("BOUND_REF")
            && expression.path("return_type").findPath("collation").asText().isEmpty()
        ? expression.path("index").asInt()
        : -1;
  }

  /** Returns the column that {@code expression} computes from the rows of {@code input}. */
  PlanColumn deriveColumn(JsonNode expression, Relation input) {
    checkVolatility(expression, input.isSplit());
    Set<PlanColumn.Source> sources = new HashSet<>();
    collectSources(expression, input, sources);
    int copiedIndex = findCopiedIndex(expression);
    return copiedIndex >= 0 ? input.getColumn(copiedIndex) : PlanColumn.ofSources(sources);
  }

  /**
   * Records that the result depends on all expressions in {@code tree}, and returns the column of
   * its root.
   */
  PlanColumn useExpression(JsonNode tree, Relation input) {
    PlanColumn column = deriveColumn(tree, input);
    findings.useColumn(column);
    return column;
  }

  /** Uses each of an array of expressions, and returns their columns. */
  List<PlanColumn> useExpressions(JsonNode expressions, Relation input) {
    return expressions
        .valueStream()
        .map(expression -> useExpression(expression, input).withoutOrigin())
        .toList();
  }

  /** Records that {@code operator} groups the rows of {@code input} by {@code groupColumns}. */
  void requireKey(String operator, List<PlanColumn> groupColumns, Relation input) {
    if (input.isSplit()) {
      findings.requireKey(
          operator,
          groupColumns.stream()
              .flatMap(column -> column.keys().stream())
              .collect(Collectors.toSet()));
    }
  }

  /** A volatile call is safe only on rows that exactly one batch computes. */
  void checkVolatility(JsonNode tree, boolean isSplit) {
    if (!isSplit) {
      PlanJson.listObjects(tree).stream()
          .map(PlanJson::getFunctionName)
          .filter(FunctionRules.VOLATILE_FUNCTIONS::contains)
          .findFirst()
          .ifPresent(
              name ->
                  findings.markGlobal(
                      "the volatile function "
                          + name
                          + "() in a subquery that every batch would evaluate"));
    }
  }

  private void collectSources(JsonNode node, Relation input, Set<PlanColumn.Source> sources) {
    switch (PlanJson.getType(node)) {
      case "BOUND_REF" -> {
        visitedReferences.add(node);
        PlanColumn column = input.getColumn(node.path("index").asInt());
        findings.checkReference(column);
        sources.addAll(column.sources());
      }
      case "BOUND_COLUMN_REF", "SUBQUERY" ->
          throw new UnknownPlanException("an unresolved reference");
      default -> {
        for (JsonNode child : listChildren(node)) {
          collectSources(child, input, sources);
        }
      }
    }
  }

  /**
   * Uses a filter's condition. It drops a row on false as on NULL, so it is the one safe use of an
   * approximate column.
   */
  void useCondition(JsonNode condition, Relation input) {
    int copiedIndex = findCopiedIndex(condition);
    if (copiedIndex >= 0 && input.getColumn(copiedIndex).isApproximate()) {
      visitedReferences.add(condition);
    } else {
      useExpression(condition, input);
    }
  }

  /**
   * Guards against a property of an operator that the walk does not know: a column that only it
   * refers to would not be read.
   */
  void checkAllReferencesVisited(JsonNode tree) {
    for (JsonNode reference : listReferences(tree)) {
      if (!visitedReferences.contains(reference)) {
        throw new UnknownPlanException(
            "an unknown use of column '" + reference.path("alias").asText() + "'");
      }
    }
  }

  /** Returns the column references in {@code tree}. */
  static List<JsonNode> listReferences(JsonNode tree) {
    List<JsonNode> references = new ArrayList<>();
    collectReferences(tree, references);
    return references;
  }

  private static void collectReferences(JsonNode node, List<JsonNode> references) {
    if (PlanJson.getType(node).equals("BOUND_REF")) {
      references.add(node);
    }
    for (JsonNode child : listChildren(node)) {
      collectReferences(child, references);
    }
  }

  /**
   * Skips a lambda's body, whose references are to its parameters. Its captures are arguments of
   * the call.
   */
  private static List<JsonNode> listChildren(JsonNode node) {
    JsonNode lambdaBody = node.get("lambda_expr");
    return node.valueStream()
        .filter(child -> child.isContainerNode() && !child.equals(lambdaBody))
        .toList();
  }
}
