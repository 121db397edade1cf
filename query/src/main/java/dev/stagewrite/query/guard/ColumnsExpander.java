package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.listNodes;
import static dev.stagewrite.query.guard.TreeEditor.listOwnNodes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Expands an expression over COLUMNS of several types into one expression for each column, if a
 * guard would rewrite it for one of those types.
 */
final class ColumnsExpander {
  private static final String MARKER_FIELD = "stagewrite_columns_marker";
  private static final Pattern COLUMNS_PATTERN = Pattern.compile("(?i)\\bCOLUMNS\\b");
  private static final Pattern ALIAS_ESCAPE_PATTERN = Pattern.compile("\\\\([\\d\\\\])");

  private final Engine engine;
  private final Map<String, List<Column>> inputs;
  private final TreeEditor trees;
  private final ObjectNode query;
  private final Set<JsonNode> guardedNodes;

  private ColumnsExpander(Engine engine, String sql, Map<String, List<Column>> inputs) {
    this.engine = engine;
    this.inputs = inputs;
    trees = new TreeEditor(engine);
    query = trees.parseQuery(sql);
    guardedNodes =
        new BoundPlan(engine, sql, inputs)
            .matchExpressions(
                query,
                bound ->
                    TypedGuards.mayBeDefective(bound)
                        || JsonKeyGuard.mayMisreadKey(bound)
                        || TruncatingCasts.needsTruncation(bound))
            .keySet();
  }

  /** Returns {@code sql} itself if it has no such expression. */
  static String rewriteSql(Engine engine, String sql, Map<String, List<Column>> inputs) {
    if (!COLUMNS_PATTERN.matcher(sql).find()) {
      return sql;
    }
    ColumnsExpander expander = new ColumnsExpander(engine, sql, inputs);
    JsonNode original = expander.query.deepCopy();
    listNodes(expander.query).forEach(expander::expandClauses);
    return expander.query.equals(original)
        ? sql
        : expander.trees.formatQuery(expander.query) + "\n";
  }

  private void expandClauses(ObjectNode node) {
    for (String clause : List.of("select_list", "orders", "distinct_on_targets")) {
      boolean isClause =
          TreeEditor.isQuery(node) || node.path("type").asText().endsWith("_MODIFIER");
      if (isClause && node.get(clause) instanceof ArrayNode items) {
        List<JsonNode> expandedItems =
            items.valueStream().flatMap(item -> expandItem(item).stream()).toList();
        items.removeAll().addAll(expandedItems);
      }
    }
    if (node.hasNonNull("where_clause")) {
      node.set(
          "where_clause",
          expandItem(node.get("where_clause")).stream()
              .reduce((left, right) -> trees.createExpression("$1 AND $2", left, right))
              .orElseThrow());
    }
  }

  private List<JsonNode> expandItem(JsonNode item) {
    if (listOwnNodes(item).stream()
        .noneMatch(node -> guardedNodes.contains(node) && !listStars(node).isEmpty())) {
      return List.of(item);
    }
    ObjectNode star = listStars(item).get(0);
    List<JsonNode> columns = bindColumns(star);
    if (columns.stream().map(column -> column.path("second")).distinct().count() == 1
        && !(isUnnamed(item)
            && star.path("replace_list").valueStream().anyMatch(ColumnsExpander::isComputed))) {
      return List.of(item);
    }
    List<String> names = columns.stream().map(column -> column.path("first").asText()).toList();
    return names.stream()
        .map(
            name ->
                listReplacements(star, name).isEmpty() && !isExcludedElsewhere(star, name)
                    ? substituteColumn(item, star, name)
                    : excludeOtherColumns(item, name, names))
        .toList();
  }

  private static List<JsonNode> listReplacements(JsonNode star, String columnName) {
    return star.path("replace_list")
        .valueStream()
        .filter(entry -> entry.path("key").asText().equalsIgnoreCase(columnName))
        .toList();
  }

  /** Returns whether another table has the column too, so that its bare name is ambiguous. */
  private static boolean isExcludedElsewhere(JsonNode star, String columnName) {
    return star.path("qualified_exclude_list").findValuesAsText("column").stream()
        .anyMatch(columnName::equalsIgnoreCase);
  }

  private static boolean isUnnamed(JsonNode item) {
    return item.has("class") && item.path("alias").asText().isEmpty();
  }

  private static boolean isComputed(JsonNode replacement) {
    return !hasType(replacement.path("value"), "COLUMN_REF");
  }

  /**
   * The star stays, so that DuckDB applies the replacement. It names a computed one by the item's
   * text, which becomes the alias before a guard changes it.
   */
  private JsonNode excludeOtherColumns(JsonNode item, String columnName, List<String> columnNames) {
    ObjectNode copy = item.deepCopy();
    JsonNode replacement =
        listReplacements(listStars(item).get(0), columnName).stream().findFirst().orElse(null);
    if (replacement != null && isUnnamed(item) && isComputed(replacement)) {
      JsonNode expanded = item.deepCopy();
      listStars(expanded)
          .forEach(star -> trees.replaceExpression(star, "$1", replacement.path("value")));
      copy.put("alias", trees.formatExpression(expanded));
    }
    for (ObjectNode star : listStars(copy)) {
      List<JsonNode> replacements = listReplacements(star, columnName);
      star.remove("rename_list");
      star.withArray("/qualified_exclude_list")
          .removeIf(
              entry ->
                  !entry.path("column").asText().equalsIgnoreCase(columnName)
                      && columnNames.stream()
                          .anyMatch(entry.path("column").asText()::equalsIgnoreCase));
      star.putArray("replace_list").addAll(replacements);
      columnNames.stream()
          .filter(name -> !name.equals(columnName))
          .forEach(star.withArray("/exclude_list")::add);
    }
    return copy;
  }

  /** Omits an unpacked COLUMNS, which does not repeat the enclosing expression. */
  private static List<ObjectNode> listStars(JsonNode node) {
    if (hasType(node, "STAR") && node.path("columns").asBoolean()) {
      return List.of((ObjectNode) node);
    }
    return (TreeEditor.isQuery(node) || hasType(node, "OPERATOR_UNPACK"))
        ? List.of()
        : node.valueStream().flatMap(child -> listStars(child).stream()).toList();
  }

  /** Returns the columns of {@code star} in order, as the serialized fields of struct types. */
  private List<JsonNode> bindColumns(ObjectNode star) {
    ObjectNode original = star.deepCopy();
    // RENAME has no effect below an expression, but would name the probe's field.
    star.remove("rename_list");
    trees.replaceExpression(
        star, "struct_extract_at(struct_pack($1, " + MARKER_FIELD + " := 0), 1)", star);
    BoundPlan plan = new BoundPlan(engine, trees.formatQuery(query), inputs);
    star.removeAll().setAll(original);
    List<JsonNode> types =
        new ArrayList<>(
            plan.findNodes(node -> node.at("/child_types/1/first").asText().equals(MARKER_FIELD)));
    // The plan lists siblings from last to first.
    Collections.reverse(types);
    List<JsonNode> columns =
        types.stream().map(type -> type.at("/child_types/0")).distinct().toList();
    if (columns.isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "Cannot determine the operand types of an expression over COLUMNS. Write the expression once for each column");
    }
    return columns;
  }

  private JsonNode substituteColumn(JsonNode item, JsonNode star, String columnName) {
    String tableName = star.path("relation_name").asText();
    String reference =
        (tableName.isEmpty() ? "" : Sql.quoteIdentifier(tableName) + ".")
            + Sql.quoteIdentifier(columnName);
    ObjectNode copy = item.deepCopy();
    listStars(copy).forEach(target -> trees.replaceExpression(target, reference));
    return copy.has("class")
        ? copy.put("alias", formatAlias(item.path("alias").asText("\\0"), star, columnName))
        : copy;
  }

  /**
   * In {@code template}, \0 is the column's name, and \1 to \9 are groups of the star's pattern.
   */
  private String formatAlias(String template, JsonNode star, String columnName) {
    return ALIAS_ESCAPE_PATTERN
        .matcher(template)
        .replaceAll(
            escape ->
                Matcher.quoteReplacement(
                    switch (escape.group(1)) {
                      case "\\" -> "\\";
                      case "0" -> columnName;
                      default ->
                          engine
                              .query(
                                  "SELECT regexp_extract(%s, %s, %s)"
                                      .formatted(
                                          Sql.quoteLiteral(columnName),
                                          trees.formatExpression(star.path("expr")),
                                          escape.group(1)),
                                  row -> row.getString(1))
                              .get(0);
                    }));
  }
}
