package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.BoundPlan.getConstantText;
import static dev.stagewrite.query.guard.BoundPlan.getOperand;
import static dev.stagewrite.query.guard.BoundPlan.getResultType;
import static dev.stagewrite.query.guard.BoundPlan.getTypeId;
import static dev.stagewrite.query.guard.BoundPlan.isBoundCall;
import static dev.stagewrite.query.guard.BoundPlan.isConstant;
import static dev.stagewrite.query.guard.TreeEditor.getFunctionName;
import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.isCall;
import static dev.stagewrite.query.guard.TreeEditor.listNodes;
import static dev.stagewrite.query.relation.SyntaxTrees.listArguments;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.analysis.PlanJson;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Rewrites the expressions that are wrong only for some types. It finds them in the bound plan, and
 * {@link #refuseRemainingDefects} refuses any spelling that it could not rewrite.
 */
final class TypedGuards {
  private static final Pattern COMPOUND_INTERVAL_PATTERN =
      Pattern.compile("(?is)\\D*\\d([^a-z]*[a-z]\\D*\\d|\\d*\\.).*");
  private static final Pattern UTC_OFFSET_PATTERN = Pattern.compile("UTC(?=[+-]\\d)");

  /** DuckDB drops the minutes of UTC+05:30, but not those of GMT+05:30. */
  private static final String OFFSET_TEMPLATE =
      "replace(replace($1, 'UTC+', 'GMT+'), 'UTC-', 'GMT-')";

  private final TreeEditor trees;
  private final IdentityHashMap<JsonNode, JsonNode> boundForms;

  /** Operators of unknown type, such as one that was folded and reads the alias of a constant. */
  private final Set<JsonNode> unboundOperators = Collections.newSetFromMap(new IdentityHashMap<>());

  /** {@code query} must still be the tree that {@code plan} was bound from. */
  TypedGuards(TreeEditor trees, BoundPlan plan, JsonNode query) {
    this.trees = trees;
    boundForms = plan.matchExpressions(query, TypedGuards::mayBeDefective);
    // The binder evaluates the constant arguments of a call, but not a whole select item.
    for (ObjectNode call : plan.listFoldedCalls(query)) {
      if (!boundForms.containsKey(call) && mayHideDefect(call)) {
        JsonNode bound = trees.bindExpression(call);
        if (mayBeDefective(bound)) {
          boundForms.put(call, bound);
        } else if (bound.isMissingNode() && isCall(call, "+", "-")) {
          unboundOperators.add(call);
        }
      }
    }
  }

  static boolean mayBeDefective(JsonNode bound) {
    return isIntervalExtreme(bound)
        || isCompoundShift(bound)
        || mayHaveUtcOffset(bound)
        || mayHaveExponent(bound)
        || isInvertedWrongly(bound);
  }

  /**
   * In a comparison with a constant, the optimizer applies the inverse of these to the constant. It
   * ignores that the cast can be NULL, and that a UHUGEINT can exceed the range of HUGEINT.
   */
  private static boolean isInvertedWrongly(JsonNode bound) {
    return bound.at("/function_data/try_cast").asBoolean()
        ? getTypeId(bound).equals("TIMESTAMP") && getTypeId(getOperand(bound, 0)).equals("DATE")
        : isBoundCall(bound, "[-+*]") && getTypeId(bound).equals("UHUGEINT");
  }

  /** Spares most constant expressions, such as the items of a long list, from being bound. */
  private static boolean mayHideDefect(JsonNode call) {
    if (isCall(call, "+", "-", "date_add", "least", "greatest")) {
      return listNodes(call).stream()
          .anyMatch(
              node ->
                  node.path("kind").asText().equals("STRING")
                      || getFunctionName(node).matches("[a-z].*"));
    }
    return (hasType(call, "OPERATOR_CAST")
            || isCall(call, "timezone", "make_timestamptz", "time_bucket"))
        && call.findValuesAsText("text").stream()
            .anyMatch(text -> text.matches("(?s).*(UTC[+-]|\\d[eE]).*"));
  }

  /** Rewrites {@code node} in place, and returns whether it changed. */
  boolean rewriteNode(ObjectNode node) {
    JsonNode bound = boundForms.get(node);
    if (bound == null) {
      return (unboundOperators.contains(node) && hasCompoundLiteral(node))
          ? rewriteShift(node, getFunctionName(node), 1)
          : rewriteZoneParser(node);
    }
    if (isInvertedWrongly(bound)) {
      return !hasType(node, "COLUMN_REF") && trees.replaceExpression(node, "least($1)", node);
    }
    if (isIntervalExtreme(bound)) {
      return rewriteExtreme(node);
    }
    if (isCompoundShift(bound)) {
      return rewriteShift(
          node,
          PlanJson.getFunctionName(bound),
          getTypeId(getOperand(bound, 0)).equals("INTERVAL") ? 0 : 1);
    }
    return mayHaveUtcOffset(bound) ? rewriteOffset(node, bound) : rewriteDecimalCast(node, bound);
  }

  /** Refuses the plan of the rewritten query if it still has one of these defects. */
  static void refuseRemainingDefects(BoundPlan plan) {
    if (!plan.findNodes(TypedGuards::isIntervalExtreme).isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB compares INTERVAL and TIMETZ values wrongly in this form of least() or greatest(); use list_min([a, b]) or list_max([a, b])");
    }
    Set<JsonNode> frameBounds = Collections.newSetFromMap(new IdentityHashMap<>());
    for (JsonNode window : plan.findNodes(node -> node.has("start"))) {
      frameBounds.addAll(PlanJson.listObjects(window.path("start_expr")));
      frameBounds.addAll(PlanJson.listObjects(window.path("end_expr")));
    }
    if (!plan.findNodes(node -> isCompoundShift(node) && !frameBounds.contains(node)).isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB can apply the time of an INTERVAL before its months in this form of TIMESTAMPTZ arithmetic; write it as timestamp + interval, outside any lambda");
    }
    if (!plan.findNodes(node -> mayHaveUtcOffset(node) && isConstant(getZoneText(node)))
        .isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB ignores the minutes of a time zone such as UTC+05:30 here; write GMT+05:30");
    }
  }

  /** These compare the months, then the days, then the time. */
  private static boolean isIntervalExtreme(JsonNode bound) {
    return isBoundCall(bound, "least|greatest")
        && bound.path("children").size() > 1
        && getTypeId(bound).matches("INTERVAL|TIME WITH TIME ZONE");
  }

  private boolean rewriteExtreme(ObjectNode node) {
    if (!isCall(node, "least", "greatest")) {
      return false;
    }
    String template = isCall(node, "least") ? "list_min($1)" : "list_max($1)";
    TreeEditor.renameFunction(node, "list_value");
    return trees.replaceExpression(node, template, node);
  }

  /** For TIMESTAMPTZ, DuckDB applies the time before the months if any field is negative. */
  private static boolean isCompoundShift(JsonNode bound) {
    return isBoundCall(bound, "[+-]")
        && getTypeId(bound).equals(BoundPlan.INSTANT_TYPE)
        && bound
            .path("children")
            .valueStream()
            .anyMatch(operand -> getTypeId(operand).equals("INTERVAL") && mayBeCompound(operand));
  }

  /** Returns whether {@code interval} can have both a time and months or days. */
  private static boolean mayBeCompound(JsonNode interval) {
    if (isConstant(interval)) {
      JsonNode fields = interval.at("/value/value");
      return fields.path("micros").asLong() != 0
          && (fields.path("months").asInt() != 0 || fields.path("days").asInt() != 0);
    }
    JsonNode text = getOperand(interval, 0);
    return (hasType(interval, "OPERATOR_CAST") && isConstant(text))
        ? COMPOUND_INTERVAL_PATTERN.matcher(getConstantText(text)).matches()
        : !isBoundCall(interval, "to_[a-z]+s|to_millennia")
            && !(isBoundCall(interval, "date_trunc") && getConstantText(text).equals("day"));
  }

  private static boolean hasCompoundLiteral(JsonNode operator) {
    JsonNode operand = operator.at("/arguments/1/expression");
    return operand.at("/type_expr/type_name").asText().equalsIgnoreCase("INTERVAL")
        && COMPOUND_INTERVAL_PATTERN.matcher(operand.at("/child/literal/text").asText()).matches();
  }

  /** The result is right for every type to which an interval can be added. */
  private boolean rewriteShift(ObjectNode node, String operator, int intervalIndex) {
    List<JsonNode> arguments = listArguments(node);
    if (!isCall(node, "+", "-", "date_add") || arguments.size() != 2) {
      return false;
    }
    return trees.replaceExpression(
        node,
        "$1 ? date_trunc('day', $2) ? to_microseconds(epoch_us($2 - date_trunc('day', $2)))"
            .replace("?", operator),
        arguments.get(1 - intervalIndex),
        trees.createExpression("$1::INTERVAL", arguments.get(intervalIndex)));
  }

  /** Returns the index of the operand that can name a time zone, or -1. */
  private static int findZoneIndex(JsonNode bound) {
    if (isBoundCall(bound, "timezone")
        || (hasType(bound, "OPERATOR_CAST") && getTypeId(bound).equals(BoundPlan.INSTANT_TYPE))) {
      return 0;
    }
    return isBoundCall(bound, "make_timestamptz|time_bucket")
        ? bound.path("children").size() - 1
        : -1;
  }

  private static JsonNode getZoneText(JsonNode bound) {
    return getOperand(bound, findZoneIndex(bound));
  }

  /** JSON is VARCHAR with an alias, but has its own casts, which remove the quotes of a string. */
  static boolean isText(JsonNode bound) {
    return getTypeId(bound).equals("VARCHAR")
        && !getResultType(bound).at("/type_info/alias").asText().equals("JSON");
  }

  private static boolean mayHaveUtcOffset(JsonNode bound) {
    JsonNode text = getZoneText(bound);
    return isText(text)
        && (!isConstant(text) || UTC_OFFSET_PATTERN.matcher(getConstantText(text)).find());
  }

  private boolean rewriteOffset(ObjectNode node, JsonNode bound) {
    if (node.has("literal")) {
      // An implicit cast has the location of its literal, which must stay one.
      ObjectNode literal = node.withObject("/literal");
      literal.put(
          "text", UTC_OFFSET_PATTERN.matcher(literal.path("text").asText()).replaceAll("GMT"));
      return true;
    }
    boolean isCast = hasType(bound, "OPERATOR_CAST");
    if (isCast
        ? !hasType(node, "OPERATOR_CAST") || isTextCast(node)
        : listArguments(node).size() != bound.path("children").size()) {
      return false;
    }
    JsonNode text = isCast ? node.path("child") : listArguments(node).get(findZoneIndex(bound));
    return trees.replaceExpression((ObjectNode) text, OFFSET_TEMPLATE, text);
  }

  /** An implicit cast of the result of such a cast has the same location. */
  private static boolean isTextCast(JsonNode cast) {
    return cast.at("/type_expr/type_name").asText().matches("(?i)varchar|text|string|b?p?char");
  }

  private boolean rewriteZoneParser(ObjectNode node) {
    List<JsonNode> arguments = listArguments(node);
    return isCall(node, "strptime", "try_strptime")
        && arguments.size() == 2
        && arguments.get(1).findValuesAsText("text").stream()
            .anyMatch(format -> format.contains("%Z") && !format.contains("UTC"))
        && trees.replaceExpression(
            (ObjectNode) arguments.get(0), OFFSET_TEMPLATE, arguments.get(0));
  }

  /** The cast keeps only as many digits of the mantissa as the type has, and does not round. */
  private static boolean mayHaveExponent(JsonNode bound) {
    JsonNode text = getOperand(bound, 0);
    return hasType(bound, "OPERATOR_CAST")
        && getTypeId(bound).equals("DECIMAL")
        && getTypeId(text).equals("VARCHAR")
        && (!isConstant(text) || getConstantText(text).matches("(?is).*e.*"));
  }

  private boolean rewriteDecimalCast(ObjectNode node, JsonNode bound) {
    return hasType(node, "OPERATOR_CAST")
        && !isTextCast(node)
        && trees.replaceExpression(
            node.withObject("/child"),
            "CASE WHEN contains($1, 'e') OR contains($1, 'E') THEN coalesce(TRY_CAST($1 AS DECIMAL(38, "
                + getResultType(bound).at("/type_info/scale").asInt()
                + "))::VARCHAR, $1) ELSE $1 END",
            node.path("child"));
  }
}
