package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.relation.SyntaxTrees;
import dev.stagewrite.query.type.SqlTypes;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Truncates a nanosecond timestamp before DuckDB converts it to microseconds, which it does by
 * rounding, so that the last 500 ns of a year would fall into the next.
 */
final class NanosecondGuard {
  private static final Pattern TYPE_PATTERN =
      Pattern.compile("(?i)date|datetime|time(stamp)?(tz| with(out)? time zone)?");
  private static final Pattern FUNCTION_PATTERN =
      Pattern.compile(
          "date_?(trunc|part|diff|sub)|time_bucket|timezone|age|last_day|julian|era|millennium|century|decade|(iso)?year(week)?|quarter"
              + "|month(name)?|week(day|ofyear)?|day(name|of(week|month|year))?|isodow|hour|minute|(milli|micro)?second");

  /** DuckDB folds {@code typeof}, so a value of any other type is unaffected. */
  private static final String TEMPLATE =
      """
      CASE typeof($1)
        WHEN 'TIMESTAMP_NS' THEN coalesce(cast_to_type(make_timestamp(%s)::TIMESTAMP_NS, $1), $1)
        WHEN 'TIMESTAMPTZ_NS' THEN coalesce(cast_to_type(make_timestamptz(%s), $1), $1)
        ELSE $1 END"""
          .formatted(formatMicroseconds("TIMESTAMP_NS"), formatMicroseconds("TIMESTAMPTZ_NS"));

  /** {@link #TEMPLATE} repeats its operand 14 times, so a larger one is a lambda's argument. */
  private static final int MAXIMUM_REPEATED_NODE_COUNT = 1000;

  private static final String LAMBDA_TEMPLATE =
      "list_transform([$1], lambda stagewrite_timestamp: %s)[1]"
          .formatted(TEMPLATE.replace("$1", "stagewrite_timestamp"));

  private final TreeEditor trees;
  private final IdentityHashMap<JsonNode, JsonNode> roundingCalls;

  /** {@code query} must still be the tree that {@code plan} was bound from. */
  NanosecondGuard(TreeEditor trees, BoundPlan plan, JsonNode query) {
    this.trees = trees;
    roundingCalls =
        plan.matchExpressions(
            query,
            bound ->
                !TreeEditor.hasType(bound, "OPERATOR_CAST")
                    && bound
                        .path("children")
                        .valueStream()
                        .anyMatch(NanosecondGuard::isRoundingCast));
  }

  private static boolean isRoundingCast(JsonNode bound) {
    return TreeEditor.hasType(bound, "OPERATOR_CAST")
        && BoundPlan.getTypeId(BoundPlan.getOperand(bound, 0)).matches("TIMESTAMP(TZ)?_NS")
        && BoundPlan.getTypeId(bound).matches("TIMESTAMP( WITH TIME ZONE)?");
  }

  private static boolean isCoarseCast(JsonNode node) {
    return TreeEditor.hasType(node, "OPERATOR_CAST")
        && TYPE_PATTERN.matcher(node.at("/type_expr/type_name").asText()).matches();
  }

  static boolean hasNanosecondColumn(Map<String, List<Column>> inputs) {
    return inputs.values().stream()
        .flatMap(List::stream)
        .anyMatch(column -> !SqlTypes.removeNanoseconds(column.type()).equals(column.type()));
  }

  static boolean isDateFunction(JsonNode node) {
    return FUNCTION_PATTERN.matcher(TreeEditor.getFunctionName(node)).matches();
  }

  /** Returns the arguments of {@code call} that its bound form casts implicitly. */
  private static List<JsonNode> listRoundedArguments(ObjectNode call, JsonNode bound) {
    List<JsonNode> arguments = SyntaxTrees.listArguments(call);
    return IntStream.range(0, arguments.size())
        .filter(
            index ->
                arguments.size() == bound.path("children").size()
                    && isRoundingCast(BoundPlan.getOperand(bound, index)))
        .mapToObj(arguments::get)
        .toList();
  }

  private static String formatMicroseconds(String type) {
    return "(? - (? % 1000 + 1000) % 1000) // 1000"
        .replace("?", "epoch_ns(TRY_CAST($1 AS " + type + "))");
  }

  /** Rewrites the operands of {@code node} in place, and returns whether any changed. */
  boolean rewriteOperands(ObjectNode node) {
    List<JsonNode> operands = List.of();
    if (isCoarseCast(node)) {
      operands = List.of(node.path("child"));
    } else if (isDateFunction(node)) {
      operands = SyntaxTrees.listArguments(node);
    } else if (roundingCalls.get(node) instanceof ObjectNode bound) {
      operands = listRoundedArguments(node, bound);
    }
    List<JsonNode> variables =
        operands.stream()
            .filter(operand -> !isCoarseCast(operand) && !isDateFunction(operand))
            .filter(operand -> TreeEditor.countColumns(operand) > 0)
            .toList();
    for (JsonNode operand : variables) {
      boolean isLarge = TreeEditor.listNodes(operand).size() > MAXIMUM_REPEATED_NODE_COUNT;
      trees.replaceExpression((ObjectNode) operand, isLarge ? LAMBDA_TEMPLATE : TEMPLATE, operand);
    }
    return !variables.isEmpty();
  }
}
