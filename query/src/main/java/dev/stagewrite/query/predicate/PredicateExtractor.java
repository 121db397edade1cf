package dev.stagewrite.query.predicate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.predicate.InputFilter.Operator;
import dev.stagewrite.query.type.SqlType;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Derives a {@link RowPredicate} from the conditions of a scan. They are syntax trees of the SQL
 * that {@code EXPLAIN (SQL)} prints, in which constants are folded and every cast is explicit.
 */
public final class PredicateExtractor {
  private static final Map<String, Operator> COMPARISONS =
      Map.of(
          "COMPARE_EQUAL", Operator.EQ,
          "COMPARE_NOT_DISTINCT_FROM", Operator.EQ,
          "COMPARE_LESSTHAN", Operator.LT,
          "COMPARE_LESSTHANOREQUALTO", Operator.LE,
          "COMPARE_GREATERTHAN", Operator.GT,
          "COMPARE_GREATERTHANOREQUALTO", Operator.GE);

  /** Samples every hour of the three days before and after a time. */
  private static final String OFFSETS_SQL =
      "SELECT DISTINCT epoch(timezone(%s, to_timestamp(range)))::BIGINT - range FROM range(%2$s::BIGINT - 259200, %2$s::BIGINT + 259200, 3600)";

  /** About 30,000 years, which is well within the range of DuckDB's timestamps. */
  private static final BigDecimal MAXIMUM_EPOCH_SECONDS = BigDecimal.TEN.pow(12);

  private final Engine engine;
  private final Map<String, Column> columnsByName = new HashMap<>();

  private PredicateExtractor(Engine engine, List<Column> columns) {
    this.engine = engine;
    columns.forEach(column -> columnsByName.put(column.name(), column));
  }

  /**
   * Returns filters that every row satisfies which satisfies all of {@code conditions}.
   *
   * @param engine has the job's time zone
   * @param conditions name the {@code columns} without a table
   */
  public static List<InputFilter> extractFilters(
      Engine engine, List<JsonNode> conditions, List<Column> columns) {
    PredicateExtractor extractor = new PredicateExtractor(engine, columns);
    return RowPredicate.ofAll(conditions.stream().map(extractor::toPredicate).toList())
        .listConjuncts()
        .stream()
        .map(RowPredicate::toFilter)
        .toList();
  }

  private RowPredicate toPredicate(JsonNode node) {
    List<JsonNode> children = node.path("children").valueStream().toList();
    JsonNode left = node.path("left");
    JsonNode right = node.path("right");
    String type = node.path("type").asText();
    return switch (type) {
      case "CONJUNCTION_AND" ->
          RowPredicate.ofAll(children.stream().map(this::toPredicate).toList());
      case "CONJUNCTION_OR" ->
          RowPredicate.ofAny(children.stream().map(this::toPredicate).toList());
      case "COMPARE_BETWEEN" ->
          RowPredicate.ofAll(
              List.of(
                  compareOperands(node.path("input"), Operator.GE, node.path("lower")),
                  compareOperands(node.path("input"), Operator.LE, node.path("upper"))));
      case "COMPARE_NOTEQUAL" ->
          RowPredicate.ofAny(
              List.of(
                  compareOperands(left, Operator.LT, right),
                  compareOperands(left, Operator.GT, right)));
      case "COMPARE_IN" ->
          compareTerm(children.get(0), Operator.IN, children.subList(1, children.size()));
      case "OPERATOR_IS_NOT_NULL" -> compareTerm(children.get(0), Operator.IS_NOT_NULL, List.of());
      // A function may return NULL for another value, as year does for infinity.
      case "OPERATOR_IS_NULL" ->
          children.get(0).has("column_names")
              ? compareTerm(children.get(0), Operator.IS_NULL, List.of())
              : RowPredicate.ofTrue();
      case "FUNCTION" -> toPrefixPredicate(node);
      default ->
          COMPARISONS.containsKey(type)
              ? compareOperands(left, COMPARISONS.get(type), right)
              : RowPredicate.ofTrue();
    };
  }

  private RowPredicate compareOperands(JsonNode left, Operator operator, JsonNode right) {
    if (findLiteral(left).isEmpty()) {
      return compareTerm(left, operator, List.of(right));
    }
    Operator mirrored =
        switch (operator) {
          case LT -> Operator.GT;
          case LE -> Operator.GE;
          case GT -> Operator.LT;
          case GE -> Operator.LE;
          default -> operator;
        };
    return compareTerm(right, mirrored, List.of(left));
  }

  private RowPredicate compareTerm(JsonNode node, Operator operator, List<JsonNode> constants) {
    MonotonicTerm term = findTerm(node).orElse(null);
    if (term == null) {
      return RowPredicate.ofTrue();
    }
    List<Object> values = new ArrayList<>();
    for (JsonNode constant : constants) {
      Optional<Object> value =
          findLiteral(constant)
              .filter(text -> getCastType(constant).equals(term.type()))
              .map(text -> ValueText.parseValue(term.type(), text));
      if (value.isEmpty()) {
        return RowPredicate.ofTrue();
      }
      values.add(value.get());
    }
    return term.toPredicate(ValueSet.ofComparison(operator, values));
  }

  /** Handles {@code LIKE 'text%'}, which DuckDB has turned into a call. */
  private RowPredicate toPrefixPredicate(JsonNode call) {
    MonotonicTerm term =
        Set.of("prefix", "starts_with").contains(call.path("function_name").asText())
            ? findTerm(getArgument(call, 0)).orElse(null)
            : null;
    byte[] lower = findLiteral(getArgument(call, 1)).orElse("").getBytes(UTF_8);
    if (term == null || !term.type().equals(SqlType.VARCHAR) || lower.length == 0) {
      return RowPredicate.ofTrue();
    }
    byte[] upper = lower.clone();
    upper[upper.length - 1]++;
    boolean isValidText = upper[upper.length - 1] > 0;
    return term.toPredicate(
        new ValueSet(
            List.of(new ValueSet.Interval(lower, true, isValidText ? upper : null, false)), false));
  }

  private Optional<MonotonicTerm> findTerm(JsonNode node) {
    JsonNode names = node.path("column_names");
    if (names.size() == 1) {
      return Optional.ofNullable(columnsByName.get(names.get(0).asText()))
          .map(MonotonicTerm::ofColumn);
    }
    MonotonicTerm.OffsetFinder sessionZone = createOffsetFinder("current_setting('TimeZone')");
    if (node.has("type_expr")) {
      return findTerm(node.path("child"))
          .flatMap(term -> term.applyCast(getCastType(node), sessionZone));
    }
    Optional<String> option = findLiteral(getArgument(node, 0));
    return switch (node.path("function_name").asText()) {
      // An engine guard wraps some casts in this call.
      case "least" ->
          findTerm(getArgument(node, 0)).filter(term -> node.path("arguments").size() == 1);
      case "year" -> findTerm(getArgument(node, 0)).flatMap(term -> term.applyYear(sessionZone));
      case "date_trunc", "datetrunc" ->
          option
              .flatMap(MonotonicTerm.CalendarUnit::findUnit)
              .flatMap(
                  unit ->
                      findTerm(getArgument(node, 1))
                          .flatMap(term -> term.applyTruncation(unit, sessionZone)));
      case "timezone" ->
          option.flatMap(
              zone ->
                  findTerm(getArgument(node, 1))
                      .flatMap(
                          term -> term.applyTimeZone(createOffsetFinder(Sql.quoteLiteral(zone)))));
      default -> Optional.empty();
    };
  }

  /** The offsets come from DuckDB, whose time zone rules may be newer or older than the JDK's. */
  private MonotonicTerm.OffsetFinder createOffsetFinder(String zoneSql) {
    return seconds -> {
      if (seconds.abs().compareTo(MAXIMUM_EPOCH_SECONDS) > 0) {
        throw new DateTimeException("epochSeconds=" + seconds + " is out of range");
      }
      return engine
          .query(OFFSETS_SQL.formatted(zoneSql, seconds.longValue()), row -> row.getLong(1))
          .stream()
          .collect(Collectors.summarizingLong(offset -> offset));
    };
  }

  private static JsonNode getArgument(JsonNode call, int index) {
    return call.path("arguments").path(index).path("expression");
  }

  /** Returns the text of a constant, which is the cast of a literal other than NULL. */
  private static Optional<String> findLiteral(JsonNode node) {
    JsonNode literal = node.path("child").path("literal");
    return node.has("type_expr")
            && Set.of("STRING", "INTEGER", "NUMERIC").contains(literal.path("kind").asText())
        ? Optional.of(literal.path("text").asText())
        : Optional.empty();
  }

  private static SqlType getCastType(JsonNode cast) {
    JsonNode type = cast.path("type_expr");
    List<String> parameters = type.path("children").findValuesAsText("text");
    String name = type.path("type_name").asText();
    if (name.equals("DECIMAL") && parameters.size() == 2) {
      return SqlType.parse(name + "(" + String.join(",", parameters) + ")");
    }
    return name.equals("TIMESTAMP_US") ? SqlType.TIMESTAMP : SqlType.parse(name);
  }
}
