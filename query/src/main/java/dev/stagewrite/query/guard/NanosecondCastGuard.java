package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.analysis.PlanJson;
import dev.stagewrite.query.analysis.SelectStatement;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.type.SqlType;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Converts a DATE or TIMESTAMP to TIMESTAMPTZ where DuckDB would cast it to TIMESTAMPTZ_NS, which
 * it does in UTC whatever the time zone. Refuses a query whose bound plan still has such a cast.
 */
public final class NanosecondCastGuard {
  private static final String NANOSECOND_INSTANT = "TIMESTAMPTZ_NS";
  private static final String CONDITION_PREFIX = "SELECT 1 FROM t WHERE ";
  private static final Set<String> LOCAL_TYPES =
      Set.of("DATE", "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_SEC", "TIMESTAMP_MS");

  /**
   * The casts to TIMESTAMPTZ_NS of local values: the direct ones, and those through TIMESTAMPTZ.
   */
  private record CastCounts(long directCount, long indirectCount) {}

  private NanosecondCastGuard() {}

  /**
   * Applies {@link TruncatingCasts} too. Returns {@code sql} itself if it has no such cast, or does
   * not bind to {@code inputs}.
   */
  public static String rewriteSql(Engine engine, String sql, Map<String, List<Column>> inputs) {
    return castLocalValues(
        engine,
        TruncatingCasts.rewriteSql(engine, EngineGuards.prepareSql(engine, sql, inputs), inputs),
        inputs);
  }

  private static String castLocalValues(
      Engine engine, String sql, Map<String, List<Column>> inputs) {
    if (engine.isUtc() || !mayHaveNanosecondInstants(sql, inputs)) {
      return sql;
    }
    CastCounts counts =
        countCasts(
            SubqueryCastGuard.bindSql(engine, SelectStatement.parse(engine, sql).sql(), inputs));
    if (counts.directCount() == 0) {
      return sql;
    }
    TreeEditor trees = new TreeEditor(engine);
    ObjectNode query = trees.parseQuery(sql);
    List<JsonNode> items =
        PlanJson.listObjects(query).stream()
            .flatMap(node -> node.path("select_list").valueStream())
            .filter(item -> item.path("alias").asText().isEmpty())
            .toList();
    List<JsonNode> originalItems = items.stream().<JsonNode>map(JsonNode::deepCopy).toList();
    // The bound plan does not locate its casts in the text, so each expression is tried.
    for (ObjectNode node : TreeEditor.listNodes(query)) {
      if (counts.directCount() > 0 && node.has("class") && !node.has("literal")) {
        counts = tryCast(engine, trees, query, node, inputs, counts);
      }
    }
    if (counts.directCount() > 0) {
      throw StagewriteException.ofInvalidInput(
          "The query converts a DATE or TIMESTAMP to TIMESTAMPTZ_NS, which DuckDB does in UTC and not in the job's time zone. Cast the DATE or TIMESTAMP to TIMESTAMPTZ");
    }
    for (int index = 0; index < items.size(); index++) {
      if (!items.get(index).equals(originalItems.get(index))
          && EngineGuards.isNamedByText(originalItems.get(index))) {
        ((ObjectNode) items.get(index))
            .put("alias", trees.formatExpression(originalItems.get(index)));
      }
    }
    return trees.formatQuery(query) + "\n";
  }

  /** As {@link #rewriteSql}, for a condition on the {@code columns} of the table {@code t}. */
  public static String rewriteCondition(Engine engine, String sql, List<Column> columns) {
    String query = CONDITION_PREFIX + sql;
    String guardedQuery = rewriteSql(engine, query, Map.of("t", columns));
    return guardedQuery.equals(query)
        ? sql
        : "(" + guardedQuery.substring(CONDITION_PREFIX.length()) + ")";
  }

  private static boolean mayHaveNanosecondInstants(String sql, Map<String, List<Column>> inputs) {
    return sql.toUpperCase(Locale.ROOT).contains(NANOSECOND_INSTANT)
        || inputs.values().stream()
            .flatMap(List::stream)
            .anyMatch(
                column ->
                    column
                        .type()
                        .containsType(type -> type.getKind() == SqlType.Kind.TIMESTAMPTZ_NS));
  }

  /** Keeps a cast of {@code node} only if it lands directly below direct casts. */
  private static CastCounts tryCast(
      Engine engine,
      TreeEditor trees,
      ObjectNode query,
      ObjectNode node,
      Map<String, List<Column>> inputs,
      CastCounts before) {
    if (Set.of("STAR", "TYPE", "LAMBDA").contains(node.path("class").asText())) {
      return before;
    }
    // A shallow copy keeps the identity of the descendants.
    ObjectNode original = node.objectNode().setAll(node);
    ObjectNode operand = original.objectNode().setAll(original);
    operand.remove("alias");
    TreeEditor.replaceNode(node, trees.createExpression("NULL::TIMESTAMPTZ").set("child", operand));
    JsonNode plan = SubqueryCastGuard.bindSql(engine, trees.formatQuery(query), inputs);
    CastCounts after = countCasts(plan);
    long replacedCount = before.directCount() - after.directCount();
    if (!plan.path("error").asBoolean()
        && replacedCount > 0
        && replacedCount == after.indirectCount() - before.indirectCount()) {
      return after;
    }
    node.removeAll().setAll(original);
    return before;
  }

  private static CastCounts countCasts(JsonNode plan) {
    List<JsonNode> casts =
        PlanJson.listObjects(plan).stream()
            .filter(node -> !isTruncationCall(node))
            .flatMap(NanosecondCastGuard::listChildObjects)
            .filter(node -> isCast(node) && countTypes(node, Set.of(NANOSECOND_INSTANT)) > 0)
            .toList();
    return new CastCounts(
        casts.stream().filter(NanosecondCastGuard::isCastOfLocalValue).count(),
        casts.stream().filter(cast -> isCastOfLocalValue(getOperand(cast))).count());
  }

  private static Stream<JsonNode> listChildObjects(JsonNode node) {
    return node.valueStream()
        .flatMap(child -> child.isArray() ? listElements(child) : Stream.of(child));
  }

  private static Stream<JsonNode> listElements(JsonNode array) {
    return array
        .valueStream()
        .flatMap(item -> item.isArray() ? listElements(item) : Stream.of(item));
  }

  /** {@link NanosecondGuard} has this call in a branch that no local value reaches. */
  private static boolean isTruncationCall(JsonNode node) {
    return node.at("/qname/path").toString().endsWith("\"epoch_ns\"]")
        && getOperand(node).at("/function_data/try_cast").asBoolean();
  }

  private static boolean isCast(JsonNode node) {
    return TreeEditor.hasType(node, "OPERATOR_CAST");
  }

  private static JsonNode getOperand(JsonNode call) {
    return call.at("/children/0");
  }

  /** Also recognizes a cast of the elements of a list, or of the fields of a struct. */
  private static boolean isCastOfLocalValue(JsonNode node) {
    return isCast(node)
        && countTypes(getOperand(node), LOCAL_TYPES) > countTypes(node, LOCAL_TYPES);
  }

  private static long countTypes(JsonNode expression, Set<String> typeIds) {
    JsonNode type =
        expression.has("value") ? expression.at("/value/type") : expression.path("return_type");
    return type.findValuesAsText("id").stream().filter(typeIds::contains).count();
  }
}
