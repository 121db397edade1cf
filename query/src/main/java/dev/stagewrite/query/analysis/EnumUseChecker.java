package dev.stagewrite.query.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashSet;
import java.util.Set;

/**
 * Reads a plan in which text columns were bound as ENUMs. An ENUM with sorted labels acts like its
 * text where it is copied, compared, grouped or sorted. Other uses, such as {@code hash}, may
 * differ.
 */
final class EnumUseChecker {
  private static final Set<String> NULL_TESTS = Set.of("OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL");
  private static final Set<String> AGGREGATES = Set.of("count", "min", "max", "any_value");
  private static final Set<String> WINDOW_KEY_PROPERTIES = Set.of("partitions", "orders");
  private static final JsonNode TEXT_TYPE =
      JsonNodeFactory.instance.objectNode().put("id", "VARCHAR");

  /** What the enclosing node does with the value of an expression. */
  private enum Use {
    /** Copies, groups or sorts it. */
    COPY,
    /** Compares it, possibly after a cast to text. */
    COMPARISON,
    OTHER
  }

  private EnumUseChecker() {}

  /** Returns the labels of all ENUMs that {@code plan} uses in another way than those above. */
  static Set<String> findUnsafeLabels(JsonNode plan) {
    Set<String> labels = new HashSet<>();
    visitNode(plan, Use.COPY, labels);
    return labels;
  }

  private static void visitNode(JsonNode node, Use use, Set<String> unsafeLabels) {
    boolean isReference = PlanJson.getType(node).equals("BOUND_REF");
    JsonNode type = node.path("return_type");
    if (use == Use.OTHER || !isEnum(type) || !(isReference || isSafeAggregate(node))) {
      type.findValues("values").forEach(labels -> unsafeLabels.add(labels.path(0).asText()));
    }
    if (node.isArray()) {
      node.forEach(element -> visitNode(element, use, unsafeLabels));
    } else {
      node.forEachEntry(
          (property, child) -> visitNode(child, getUse(node, property, use), unsafeLabels));
    }
  }

  /** Returns the use of the expressions in a property of {@code node}, whose own is {@code use}. */
  private static Use getUse(JsonNode node, String property, Use use) {
    String type = PlanJson.getType(node);
    boolean isJoinCondition = node.has("comparison") && node.has("right");
    if (isJoinCondition || type.startsWith("COMPARE_") || NULL_TESTS.contains(type)) {
      return Use.COMPARISON;
    }
    if (!node.has("expression_class")) {
      return use;
    }
    boolean isWindowKey =
        node.path("expression_class").asText().equals("BOUND_WINDOW")
            && WINDOW_KEY_PROPERTIES.contains(property);
    return isWindowKey || isSafeAggregate(node) || (use == Use.COMPARISON && isCastToText(node))
        ? Use.COPY
        : Use.OTHER;
  }

  /** Returns a copy of a plan with VARCHAR for each ENUM type, and without casts between them. */
  static JsonNode eraseEnums(JsonNode node) {
    if (isEnum(node)) {
      return TEXT_TYPE;
    }
    if (isCastToText(node)) {
      return eraseEnums(node.path("children").path(0));
    }
    if (node instanceof ObjectNode object) {
      ObjectNode copy = object.objectNode();
      object.forEachEntry((property, child) -> copy.set(property, eraseEnums(child)));
      return copy;
    }
    if (node instanceof ArrayNode array) {
      return array.arrayNode().addAll(array.valueStream().map(EnumUseChecker::eraseEnums).toList());
    }
    return node;
  }

  private static boolean isEnum(JsonNode type) {
    return type.path("id").asText().equals("ENUM");
  }

  private static boolean isCastToText(JsonNode node) {
    return PlanJson.getType(node).equals("OPERATOR_CAST")
        && node.path("return_type").equals(TEXT_TYPE)
        && isEnum(node.path("children").path(0).path("return_type"));
  }

  private static boolean isSafeAggregate(JsonNode node) {
    return PlanJson.getType(node).equals("BOUND_AGGREGATE")
        && node.path("state_export").asText().equals("NONE")
        && AGGREGATES.contains(PlanJson.getFunctionName(node));
  }
}
