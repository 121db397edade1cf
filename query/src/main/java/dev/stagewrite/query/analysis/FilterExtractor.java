package dev.stagewrite.query.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.input.InputFilter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/** Turns a comparison of an input column with constants into a filter of that column's scan. */
final class FilterExtractor {
  private static final Map<String, InputFilter.Operator> OPERATORS =
      Map.of(
          "COMPARE_EQUAL",
          InputFilter.Operator.EQ,
          "COMPARE_LESSTHAN",
          InputFilter.Operator.LT,
          "COMPARE_LESSTHANOREQUALTO",
          InputFilter.Operator.LE,
          "COMPARE_GREATERTHAN",
          InputFilter.Operator.GT,
          "COMPARE_GREATERTHANOREQUALTO",
          InputFilter.Operator.GE,
          "COMPARE_IN",
          InputFilter.Operator.IN,
          "OPERATOR_IS_NULL",
          InputFilter.Operator.IS_NULL,
          "OPERATOR_IS_NOT_NULL",
          InputFilter.Operator.IS_NOT_NULL);
  private static final Map<InputFilter.Operator, InputFilter.Operator> MIRRORED_OPERATORS =
      Map.of(
          InputFilter.Operator.EQ,
          InputFilter.Operator.EQ,
          InputFilter.Operator.LT,
          InputFilter.Operator.GT,
          InputFilter.Operator.LE,
          InputFilter.Operator.GE,
          InputFilter.Operator.GT,
          InputFilter.Operator.LT,
          InputFilter.Operator.GE,
          InputFilter.Operator.LE);
  private static final Set<String> FOLDED_FUNCTIONS =
      Set.of(
          "+",
          "-",
          "*",
          "trunc",
          "date_trunc",
          "to_years",
          "to_months",
          "to_weeks",
          "to_days",
          "to_hours",
          "to_minutes",
          "make_date");
  private static final Pattern PLAIN_TYPE_PATTERN =
      Pattern.compile(
          "BOOLEAN|U?(TINYINT|SMALLINT|INTEGER|BIGINT)|FLOAT|DOUBLE|VARCHAR|DATE|INTERVAL|TIMESTAMP( WITH TIME ZONE)?");
  private final Engine engine;

  FilterExtractor(Engine engine) {
    this.engine = engine;
  }

  /**
   * Adds {@code condition} to the filters of the scan that its column comes from, if it has a
   * supported form.
   */
  void extractFilter(JsonNode condition, Relation input) {
    InputFilter.Operator operator = OPERATORS.get(PlanJson.getType(condition));
    List<JsonNode> operands = new ArrayList<>(PlanJson.listElements(condition.path("children")));
    if (operator != null && ExpressionWalker.findCopiedIndex(operands.get(0)) < 0) {
      operator = MIRRORED_OPERATORS.get(operator);
      Collections.reverse(operands);
    }
    int columnIndex = operator == null ? -1 : ExpressionWalker.findCopiedIndex(operands.get(0));
    PlanColumn.Origin origin = columnIndex < 0 ? null : input.getColumn(columnIndex).origin();
    if (operator == null || origin == null) {
      return;
    }
    List<String> values = new ArrayList<>();
    if (operands.size() > 1) {
      Optional<String> columnType = formatType(operands.get(0).path("return_type"));
      Optional<String> constants = formatExpressions(operands.subList(1, operands.size()));
      if (columnType.isEmpty() || constants.isEmpty()) {
        return;
      }
      // The binder has cast each constant to the column's type. A constant that fails or is NULL
      // prunes nothing. Neither does one that its text does not restore: the text of a TIMESTAMPTZ
      // omits the seconds of an offset.
      values =
          engine.query(
              "SELECT CASE WHEN TRY_CAST(v::VARCHAR AS %2$s) = v THEN v::VARCHAR END FROM (SELECT unnest(TRY([%1$s]::%2$s[])) AS v)"
                  .formatted(constants.get(), columnType.get()),
              row -> row.getString(1));
      if (values.isEmpty() || values.contains(null)) {
        return;
      }
    }
    origin.scanFilters().add(new InputFilter(origin.column(), operator, values));
  }

  private static Optional<String> formatExpressions(List<JsonNode> expressions) {
    StringJoiner texts = new StringJoiner(", ");
    for (JsonNode expression : expressions) {
      Optional<String> text = formatExpression(expression);
      if (text.isEmpty()) {
        return text;
      }
      texts.add(text.get());
    }
    return Optional.of(texts.toString());
  }

  /** Returns the SQL of a constant expression. */
  private static Optional<String> formatExpression(JsonNode expression) {
    if (PlanJson.getType(expression).equals("VALUE_CONSTANT")) {
      JsonNode constant = expression.path("value");
      return formatType(constant.path("type"))
          .flatMap(
              type -> formatValue(constant).map(value -> "CAST(" + value + " AS " + type + ")"));
    }
    String name = PlanJson.getFunctionName(expression);
    Optional<String> arguments =
        formatExpressions(PlanJson.listElements(expression.path("children")));
    if (PlanJson.getType(expression).equals("OPERATOR_CAST")) {
      return formatType(expression.path("return_type"))
          .flatMap(type -> arguments.map(value -> "CAST(" + value + " AS " + type + ")"));
    }
    return FOLDED_FUNCTIONS.contains(name)
        ? arguments.map(values -> Sql.quoteIdentifier(name) + "(" + values + ")")
        : Optional.empty();
  }

  private static Optional<String> formatValue(JsonNode constant) {
    JsonNode value = constant.path("value");
    String typeId = constant.path("type").path("id").asText();
    if (typeId.equals("INTERVAL") && value.isObject()) {
      return Optional.of(
          "to_months(%d) + to_days(%d) + to_microseconds(%d)"
              .formatted(
                  value.path("months").asInt(),
                  value.path("days").asInt(),
                  value.path("micros").asLong()));
    }
    if (!value.isValueNode() || constant.path("is_null").asBoolean()) {
      return Optional.empty();
    }
    return Optional.of(
        switch (typeId) {
          case "DECIMAL" ->
              Sql.quoteLiteral(
                  new BigDecimal(
                          value.bigIntegerValue(),
                          constant.path("type").path("type_info").path("scale").asInt())
                      .toPlainString());
          case "DATE" -> "DATE '1970-01-01' + " + value.asInt();
          case "TIMESTAMP" -> "make_timestamp(" + value.asLong() + ")";
          case "TIMESTAMP WITH TIME ZONE" -> "make_timestamptz(" + value.asLong() + ")";
          default -> Sql.quoteLiteral(value.asText());
        });
  }

  private static Optional<String> formatType(JsonNode type) {
    String typeId = type.path("id").asText();
    JsonNode details = type.path("type_info");
    if (typeId.equals("DECIMAL")) {
      return Optional.of(
          "DECIMAL(" + details.path("width").asInt() + ", " + details.path("scale").asInt() + ")");
    }
    // Type details are a collation or an alias, such as JSON.
    return PLAIN_TYPE_PATTERN.matcher(typeId).matches() && !details.isObject()
        ? Optional.of(typeId)
        : Optional.empty();
  }
}
