package dev.stagewrite.query.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Engine;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * One SELECT statement whose syntax stays within the sandbox. It is checked before it is bound,
 * because binding already runs table functions and folds some calls to constants.
 *
 * @param sql the text without a byte order mark or terminator; it ends in a newline, so it can be
 *     put in parentheses
 * @param hasCollation whether it has a COLLATE clause
 * @param hasFramedRowNumber whether it calls {@code row_number()} with a ROWS frame
 */
public record SelectStatement(String sql, boolean hasCollation, boolean hasFramedRowNumber) {
  /** The maximum length of the SQL text, in UTF-16 code units. */
  public static final int MAXIMUM_LENGTH = 1_000_000;

  private static final Set<String> QUERY_NODE_TYPES =
      Set.of("SELECT_NODE", "SET_OPERATION_NODE", "RECURSIVE_CTE_NODE", "CTE_NODE");

  /** Parses and checks {@code text}. Anything but one SELECT is invalid input. */
  public static SelectStatement parse(Engine engine, String text) {
    if (text.length() > MAXIMUM_LENGTH) {
      throw StagewriteException.ofInvalidInput(
          "The SQL has %d characters; the limit is %d", text.length(), MAXIMUM_LENGTH);
    }
    if (text.indexOf('\0') >= 0) {
      throw StagewriteException.ofInvalidInput(
          "The SQL contains a NUL character; expected UTF-8 text");
    }
    String sql = text.startsWith("\uFEFF") ? text.substring(1) : text;
    JsonNode tree = parseTree(engine, sql);
    if (tree.path("error_type").asText().equals("not implemented")
        || PlanJson.requireSuccess(tree).path("statements").size() != 1) {
      throw StagewriteException.ofInvalidInput(
          "The SQL must be exactly one SELECT statement (a PIVOT must list its values with IN)");
    }
    List<JsonNode> nodes = PlanJson.listObjects(tree);
    nodes.forEach(SelectStatement::checkNode);
    return new SelectStatement(
        removeTerminator(engine, sql) + "\n",
        nodes.stream()
            .anyMatch(
                node -> node.has("collation") || node.path("alias").asText().equals("collation")),
        nodes.stream().anyMatch(SelectStatement::isFramedRowNumber));
  }

  /**
   * Returns whether {@code node} has the form in which DuckDB prints the row numbers that it adds.
   */
  public static boolean isFramedRowNumber(JsonNode node) {
    return getFunctionName(node).equals("row_number")
        && node.path("end").asText().equals("CURRENT_ROW_ROWS");
  }

  /** Returns this statement with the equivalent text {@code newSql}. */
  public SelectStatement withSql(String newSql) {
    return new SelectStatement(newSql, hasCollation, hasFramedRowNumber);
  }

  private static void checkNode(JsonNode node) {
    String type = PlanJson.getType(node);
    if (type.equals("SHOW_REF") || (type.endsWith("_NODE") && !QUERY_NODE_TYPES.contains(type))) {
      throw StagewriteException.ofInvalidInput(
          "The SQL must be exactly one SELECT statement, but it contains a %s", type);
    }
    switch (type) {
      case "VALUE_PARAMETER" ->
          throw StagewriteException.ofInvalidInput(
              "The parameter $%s has no value; pass --parameter %1$s=VALUE",
              node.path("identifier").asText());
      case "TABLE_FUNCTION" ->
          FunctionRules.checkTableFunction(getFunctionName(node.path("function")));
      default -> FunctionRules.checkScalarFunction(getFunctionName(node));
    }
  }

  private static String getFunctionName(JsonNode node) {
    return node.path("function_name").asText().toLowerCase(Locale.ROOT);
  }

  /** Lets the parser tell the terminator from the semicolons in comments and literals. */
  public static String removeTerminator(Engine engine, String sql) {
    if (sql.indexOf(';') < 0) {
      return sql;
    }
    for (int end = sql.length(); end >= 0; end = sql.lastIndexOf(';', end - 1)) {
      if (countStatements(engine, "FROM (" + sql.substring(0, end) + "\n)") == 1
          && countStatements(engine, sql.substring(end)) == 0) {
        return sql.substring(0, end);
      }
    }
    throw StagewriteException.ofInvalidInput(
        "The SQL must be exactly one SELECT statement, with no semicolon before it");
  }

  /** Returns -1 if {@code sql} does not parse. */
  private static int countStatements(Engine engine, String sql) {
    JsonNode tree = parseTree(engine, sql);
    return tree.path("error").asBoolean() ? -1 : tree.path("statements").size();
  }

  private static JsonNode parseTree(Engine engine, String sql) {
    return PlanJson.serializeSql(engine, "json_serialize_sql", sql, ", skip_default := true");
  }
}
