package dev.stagewrite.query.planner;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.query.analysis.PlanJson;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.input.InputFilter;
import dev.stagewrite.query.relation.Expression;
import dev.stagewrite.query.relation.ExpressionFactory;
import dev.stagewrite.query.relation.SyntaxTrees;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Turns comparisons of an input's columns with constants into filters of its scan. */
final class ScanFilters {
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
  private static final Pattern PLAIN_TYPE_PATTERN =
      Pattern.compile(
          "BOOLEAN|U?(TINYINT|SMALLINT|INTEGER|BIGINT)|FLOAT|DOUBLE|DECIMAL\\([0-9, ]+\\)|VARCHAR|DATE|TIMESTAMP( WITH TIME ZONE)?");

  private final Engine engine;
  private final ExpressionFactory factory;

  ScanFilters(Engine engine, ExpressionFactory factory) {
    this.engine = engine;
    this.factory = factory;
  }

  /** Returns filters that {@code conditions} imply. They name {@code columns} without a table. */
  List<InputFilter> extractFilters(List<JsonNode> conditions, List<Column> columns) {
    List<InputFilter> filters = new ArrayList<>();
    for (JsonNode condition : conditions) {
      InputFilter.Operator operator = OPERATORS.get(PlanJson.getType(condition));
      if (PlanJson.getType(condition).equals("COMPARE_BETWEEN")) {
        createFilter(
                InputFilter.Operator.GE,
                List.of(condition.path("input"), condition.path("lower")),
                columns)
            .ifPresent(filters::add);
        createFilter(
                InputFilter.Operator.LE,
                List.of(condition.path("input"), condition.path("upper")),
                columns)
            .ifPresent(filters::add);
      } else if (operator != null) {
        List<JsonNode> operands =
            condition.has("left")
                ? List.of(condition.path("left"), condition.path("right"))
                : PlanJson.listElements(condition.path("children"));
        createFilter(operator, operands, columns).ifPresent(filters::add);
      }
    }
    return filters;
  }

  private Optional<InputFilter> createFilter(
      InputFilter.Operator operator, List<JsonNode> operands, List<Column> columns) {
    List<JsonNode> constants = operands.subList(1, operands.size());
    Column column =
        SyntaxTrees.findColumn(operands.get(0))
            .flatMap(
                name ->
                    columns.stream().filter(candidate -> candidate.name().equals(name)).findFirst())
            .orElse(null);
    if (column == null
        || !PLAIN_TYPE_PATTERN.matcher(column.type()).matches()
        || !constants.stream()
            .allMatch(
                constant -> constant.has("type_expr") && constant.path("child").has("literal"))) {
      return Optional.empty();
    }
    if (constants.isEmpty()) {
      return Optional.of(new InputFilter(column.name(), operator, List.of()));
    }
    List<Expression> expressions = constants.stream().map(factory::createExpression).toList();
    // A constant that fails or is NULL prunes nothing. Neither does one that its text does not
    // restore: the text of a TIMESTAMPTZ omits the seconds of an offset.
    List<String> values =
        engine.query(
            "SELECT CASE WHEN TRY_CAST(v::VARCHAR AS %2$s) = v THEN v::VARCHAR END FROM (SELECT unnest(TRY([%1$s]::%2$s[])) AS v)"
                .formatted(
                    expressions.stream().map(Expression::getSql).collect(Collectors.joining(", ")),
                    column.type()),
            row -> row.getString(1));
    return values.isEmpty() || values.contains(null)
        ? Optional.empty()
        : Optional.of(new InputFilter(column.name(), operator, values));
  }
}
