package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.type.SqlType;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * The entry points of all guards. A user's SQL passes {@link #rewriteSql} once, before it is bound,
 * and every query runs under its {@link PhysicalSettings}.
 */
public final class EngineGuards {
  private EngineGuards() {}

  /**
   * Returns a SELECT with the columns and the meaning of {@code sql} that avoids DuckDB's defects
   * in the time zone of {@code engine}. It is {@code sql} itself if no guard applies.
   */
  public static String rewriteSql(Engine engine, String sql) {
    return rewriteSql(engine, sql, Map.of());
  }

  /**
   * As above, for {@code SELECT 1 WHERE condition} over a row of {@code columns}, which are empty
   * if they are unknown.
   */
  public static String rewriteSql(Engine engine, String sql, List<Column> columns) {
    String query = "FROM t " + sql;
    String guardedQuery =
        rewriteSql(engine, query, columns.isEmpty() ? Map.of() : Map.of("t", columns));
    return guardedQuery.equals(query) ? sql : guardedQuery.replaceFirst(" FROM t ", " ");
  }

  /**
   * As the first, for a query of the tables {@code inputs}, which need not be in {@code engine}.
   */
  public static String rewriteSql(
      Engine engine, String originalSql, Map<String, List<Column>> inputs) {
    String sql = prepareSql(engine, originalSql, inputs);
    boolean hasNanoseconds = NanosecondGuard.hasNanosecondColumn(inputs);
    TreeEditor trees = new TreeEditor(engine);
    ObjectNode query = trees.parseQuery(sql);
    BoundPlan plan = new BoundPlan(engine, sql, inputs);
    if (ChainedCalls.rewriteQuery(trees, query)) {
      return rewriteSql(engine, trees.formatQuery(query) + "\n", inputs);
    }

    PlanRefusals.checkPlan(plan, query);
    RareTypeRefusals.checkPlan(engine, plan, query);
    StructUnnestRefusals.checkPlan(plan, query);
    if (new CorrelatedIntervalGuard(engine, query, inputs).rewriteQuery(plan)) {
      sql = trees.formatQuery(query) + "\n";
      query = trees.parseQuery(sql);
      plan = new BoundPlan(engine, sql, inputs);
    }
    NanosecondGuard nanosecondGuard = new NanosecondGuard(trees, plan, query);
    TypedGuards typedGuards = new TypedGuards(trees, plan, query);
    JsonKeyGuard jsonKeyGuard = new JsonKeyGuard(trees, plan, query);
    ExpressionGuards expressionGuards = new ExpressionGuards(trees, engine.isUtc());
    FunctionGuards functionGuards = new FunctionGuards(trees);
    TableGuards tableGuards = new TableGuards(trees);
    QueryGuards queryGuards = new QueryGuards(trees, query);
    List<ObjectNode> nodes = TreeEditor.listNodes(query);
    IdentityHashMap<JsonNode, JsonNode> unnamedItems = new IdentityHashMap<>();
    nodes.stream()
        .flatMap(node -> node.path("select_list").valueStream())
        .filter(EngineGuards::isNamedByText)
        .forEach(item -> unnamedItems.put(item, item.deepCopy()));
    boolean isChanged = false;
    for (ObjectNode node : nodes) {
      isChanged |= typedGuards.rewriteNode(node);
      isChanged |= jsonKeyGuard.rewriteNode(node);
      isChanged |= hasNanoseconds && nanosecondGuard.rewriteOperands(node);
      isChanged |= tableGuards.rewriteNode(node);
      isChanged |= rewriteCall(functionGuards, node);
      isChanged |=
          expressionGuards.rewriteNode(node)
              || queryGuards.rewriteNode(node)
              || MapLiterals.rewriteNode(trees, node, nodes);
      JsonNode original = unnamedItems.get(node);
      if (original != null && !original.equals(node)) {
        node.put("alias", trees.formatExpression(original));
      }
    }
    if (!isChanged) {
      TypedGuards.refuseRemainingDefects(plan);
      return sql;
    }
    String guardedSql = trees.formatQuery(query) + "\n";
    TypedGuards.refuseRemainingDefects(new BoundPlan(engine, guardedSql, inputs));
    return guardedSql;
  }

  /** Applies the rewrites that every guard with a bound plan depends on. They are idempotent. */
  static String prepareSql(Engine engine, String sql, Map<String, List<Column>> inputs) {
    return ColumnsExpander.rewriteSql(
        engine, NanosecondOverloads.rewriteSql(engine, sql, inputs), inputs);
  }

  /** A window call's frame is rewritten for its new name, and wherever the call was copied to. */
  private static boolean rewriteCall(FunctionGuards functionGuards, ObjectNode node) {
    if (!functionGuards.rewriteNode(node)) {
      return RangeFrameGuard.rewriteNode(node);
    }
    TreeEditor.listNodes(node).forEach(RangeFrameGuard::rewriteNode);
    return true;
  }

  /** The star of {@code count(*)} or of a subquery does not repeat the item. */
  static boolean isNamedByText(JsonNode item) {
    List<ObjectNode> nodes = TreeEditor.listOwnNodes(item);
    return item.path("alias").asText().isEmpty()
        && nodes.stream().filter(node -> TreeEditor.hasType(node, "STAR")).count()
            == nodes.stream()
                .filter(node -> TreeEditor.getFunctionName(node).equals("count"))
                .map(call -> call.at("/arguments/0/expression"))
                .filter(
                    star -> TreeEditor.hasType(star, "STAR") && !star.path("columns").asBoolean())
                .count();
  }

  /**
   * Returns an expression with the value of a column of {@code read_parquet}. The reader applies a
   * filter on a field of an extracted inner struct to another field, so it must not extract.
   */
  public static String guardParquetColumn(String expression, SqlType type) {
    boolean hasInnerStruct =
        type.getKind() == SqlType.Kind.STRUCT
            && type.getChildren().stream()
                .anyMatch(field -> field.type().getKind() == SqlType.Kind.STRUCT);
    return hasInnerStruct
        ? "CASE WHEN " + expression + " IS NOT NULL THEN " + expression + " END"
        : expression;
  }
}
