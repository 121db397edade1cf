package dev.stagewrite.engine;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.StagewriteException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The operators that DuckDB would run for a query, under the engine's current settings. */
public final class PhysicalPlan {
  private static final Pattern COMPARISON_PATTERN =
      Pattern.compile("[\\w#]+ (<|<=|>|>=|!=|<>|IS DISTINCT FROM) [\\w#]+");

  private final List<String> operatorNames = new ArrayList<>();
  private int faultyJoinCount;

  /** Plans {@code sql}, whose tables must exist in {@code engine}. */
  public PhysicalPlan(Engine engine, String sql) {
    JsonNode roots =
        JsonObject.parseText(
            engine.query("EXPLAIN (FORMAT json) " + sql, row -> row.getString(2)).get(0));
    if (!roots.isArray()) {
      throw StagewriteException.ofInvalidInput(
          "Invalid SQL: %s", roots.path("error_message").asText());
    }
    roots.forEach(root -> JsonObject.convertObject(root, this::addOperator));
  }

  private String addOperator(JsonObject node) {
    String name = node.readText("name");
    operatorNames.add(name);
    JsonNode properties = node.readRaw("extra_info");
    if (name.equals("IE_JOIN")
        && !properties.required("Join Type").asText().matches("INNER|LEFT|RIGHT|FULL|OUTER")
        && !properties
            .required("Conditions")
            .valueStream()
            .skip(2)
            .map(JsonNode::asText)
            .allMatch(COMPARISON_PATTERN.asMatchPredicate())) {
      faultyJoinCount++;
    }
    node.readList("children", this::addOperator);
    return name;
  }

  public List<String> getOperatorNames() {
    return List.copyOf(operatorNames);
  }

  /**
   * Returns the number of semi-joins and anti-joins that IEJoin runs with a residual predicate
   * beside its two inequalities. They lose rows and NULLs.
   */
  public int getFaultyJoinCount() {
    return faultyJoinCount;
  }
}
