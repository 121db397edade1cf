package dev.stagewrite.query.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.input.PinnedInput;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks that SQL is one SELECT over its inputs, and decides whether it can run on each batch
 * separately.
 */
public final class QueryAnalyzer {
  private static final Set<String> ROW_LOCAL_OPERATORS =
      Set.of("LOGICAL_PROJECTION", "LOGICAL_FILTER", "LOGICAL_UNNEST", "LOGICAL_GET");

  /**
   * What the planner needs to know about a query.
   *
   * @param columnsRead the columns that the query reads, by input
   * @param globalOperator the operator that prevents splitting; null if the query is row-local
   */
  public record Analysis(
      List<Column> outputColumns,
      Map<String, Set<String>> columnsRead,
      @Nullable String globalOperator) {}

  private QueryAnalyzer() {}

  /** Binds {@code sql} against empty tables with the inputs' columns. */
  public static Analysis analyzeQuery(
      Engine engine, String sql, List<PinnedInput> inputs, String splitInputName) {
    if (serializeQuery(engine, "json_serialize_sql(" + Sql.quoteLiteral(sql) + ")")
            .path("statements")
            .size()
        != 1) {
      throw StagewriteException.ofInvalidInput("The SQL must be exactly one SELECT statement");
    }
    Map<String, Set<String>> columnsRead = new TreeMap<>();
    for (PinnedInput input : inputs) {
      columnsRead.put(input.name(), new TreeSet<>());
      engine.execute(
          "CREATE TABLE "
              + Sql.quoteIdentifier(input.name())
              + input.columns().stream()
                  .map(column -> Sql.quoteIdentifier(column.name()) + " " + column.type())
                  .collect(Collectors.joining(", ", " (", ")")));
    }
    JsonNode plan =
        serializeQuery(
                engine, "json_serialize_plan(" + Sql.quoteLiteral(sql) + ", optimize := false)")
            .path("plans")
            .path(0);
    List<JsonNode> operators = new ArrayList<>();
    collectOperators(plan, operators);
    String globalOperator = null;
    int splitScanCount = 0;
    for (JsonNode operator : operators) {
      String type = operator.path("type").asText();
      if (type.equals("LOGICAL_GET")) {
        String tableName = operator.path("function_data").path("table").asText();
        Set<String> columnNames = columnsRead.get(tableName);
        if (columnNames == null) {
          throw StagewriteException.ofInvalidInput(
              "The SQL may read only its inputs, not %s", operator.path("qname").path("path"));
        }
        operator
            .path("column_indexes")
            .forEach(
                index ->
                    columnNames.add(
                        operator.path("names").path(index.path("index").asInt()).asText()));
        splitScanCount += tableName.equals(splitInputName) ? 1 : 0;
      }
      if (!ROW_LOCAL_OPERATORS.contains(type)
          && !(type.equals("LOGICAL_COMPARISON_JOIN")
              && operator.path("join_type").asText().equals("INNER"))) {
        globalOperator = type;
      }
    }
    return new Analysis(
        engine.describeQuery(sql),
        columnsRead,
        splitScanCount == 1 ? globalOperator : splitScanCount + " scans of " + splitInputName);
  }

  private static void collectOperators(JsonNode operator, List<JsonNode> operators) {
    operators.add(operator);
    operator.path("children").forEach(child -> collectOperators(child, operators));
  }

  private static JsonNode serializeQuery(Engine engine, String call) {
    JsonNode result =
        Json.decodeValue(
            engine
                .query("SELECT " + call + "::VARCHAR", row -> row.getString(1))
                .get(0)
                .getBytes(UTF_8),
            JsonNode.class);
    if (result.path("error").asBoolean()) {
      throw StagewriteException.ofInvalidInput(
          "Invalid SQL: %s", result.path("error_message").asText());
    }
    return result;
  }
}
