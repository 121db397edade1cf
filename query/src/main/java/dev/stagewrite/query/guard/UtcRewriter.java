package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.getColumnName;
import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.isCall;
import static dev.stagewrite.query.relation.SyntaxTrees.listArguments;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.analysis.FunctionRules;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.type.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * In a UTC job, computes calendar functions of TIMESTAMPTZ on TIMESTAMP, where they have the same
 * result and need no ICU calendar. See journal/utc-functions.md.
 */
public final class UtcRewriter {
  /** Functions whose result does not have the argument's type. */
  private static final String FIELD_FUNCTIONS =
      "year|quarter|month|day|dayofmonth|dayofweek|isodow|dayofyear|week|weekofyear|isoyear|hour|minute|second"
          + "|dayname|monthname|last_day|strftime|date_?diff";

  private static final String TRUNCATING_FUNCTIONS = "date_?trunc|time_bucket";

  /** Functions whose result has the type of their first argument. */
  private static final String SELECTING_FUNCTIONS =
      "min|max|first|last|any_value|arg_min|arg_max|lag|lead|first_value|last_value|least|greatest";

  private static final String UNITS = "(?i)(second|minute|hour|day|month|year)s?";
  private static final Pattern CANDIDATE_PATTERN =
      Pattern.compile(
          "\\b(" + FIELD_FUNCTIONS + "|" + TRUNCATING_FUNCTIONS + "|DATE|TIMESTAMP)\\b|\"[-+]\"");

  /** The integer form of an infinite value is NULL. */
  private static final String TO_LOCAL = "coalesce(make_timestamp(epoch_us($1)), $1::TIMESTAMP)";

  /** The components of {@link IntervalParts}. */
  private static final String INTERVAL_PARTS_SQL =
      """
      SELECT months, day(i), TRY(epoch_us(i - to_months(months::INTEGER))) AS micros
      FROM (SELECT TRY($1) AS i, 12 * year(i) + month(i) AS months) WHERE micros IS NOT NULL""";

  private static final String INTERVAL_FUNCTIONS = "to_(second|minute|hour|day|week|month|year)s";

  private final Engine engine;
  private final TreeEditor trees;
  private final Map<JsonNode, Optional<IntervalParts>> constantIntervals = new HashMap<>();
  private final Map<String, List<JsonNode>> definitions = new HashMap<>();
  private final Map<String, Kind> kindsByColumn = new HashMap<>();
  private final List<Column> sourceColumns;

  /** {@code fixedMicros} is the length of the days and the time together. */
  private record IntervalParts(long months, long days, long fixedMicros) {}

  private enum Kind {
    INSTANT,
    INTERVAL,
    UNKNOWN;

    static Kind ofType(SqlType type) {
      return type.equals(SqlType.TIMESTAMPTZ)
          ? INSTANT
          : type.getKind() == SqlType.Kind.INTERVAL ? INTERVAL : UNKNOWN;
    }
  }

  private UtcRewriter(Engine engine, List<Column> sourceColumns) {
    this.engine = engine;
    this.trees = new TreeEditor(engine);
    this.sourceColumns = sourceColumns;
  }

  /** Rewrites SQL that DuckDB exported, in which every cast is explicit. */
  public static String rewriteSql(Engine engine, String sql, List<Column> sourceColumns) {
    if (!engine.isUtc()
        || sourceColumns.stream().noneMatch(column -> Kind.ofType(column.type()) == Kind.INSTANT)
        || !CANDIDATE_PATTERN.matcher(sql).find()) {
      return sql;
    }
    UtcRewriter rewriter = new UtcRewriter(engine, sourceColumns);
    ObjectNode query = rewriter.trees.parseQuery(sql);
    // No expression reads the names of the result, which may equal those of the source columns.
    TreeEditor.listNodes(query).stream()
        .filter(node -> !node.equals(query))
        .forEach(rewriter::addDefinitions);
    // A rewritten definition would no longer show its kind.
    rewriter.definitions.keySet().forEach(rewriter::findColumnKind);
    return rewriter.rewriteTree(query) ? rewriter.trees.formatQuery(query) : sql;
  }

  /** Scopes are not tracked: a name has a kind only if all of its definitions have it. */
  private void addDefinitions(JsonNode node) {
    for (JsonNode item : node.path("select_list")) {
      if (!getColumnName(item).equals(item.path("alias").asText())) {
        definitions
            .computeIfAbsent(item.path("alias").asText(), name -> new ArrayList<>())
            .add(item);
      }
    }
    for (String field : List.of("column_name_alias", "aliases")) {
      node.path(field)
          .forEach(
              alias ->
                  definitions
                      .computeIfAbsent(alias.asText(), name -> new ArrayList<>())
                      .add(alias));
    }
  }

  private Kind findKind(JsonNode node) {
    List<JsonNode> arguments = listArguments(node);
    String function = node.path("function_name").asText();
    if (hasType(node, "COLUMN_REF")) {
      return findColumnKind(getColumnName(node));
    } else if (hasType(node, "OPERATOR_CAST")) {
      return Kind.ofType(SqlType.parse(node.at("/type_expr/type_name").asText()));
    } else if (hasType(node, "OPERATOR_COALESCE")) {
      return findKind(node.at("/children/0"));
    } else if (function.matches(SELECTING_FUNCTIONS) && !node.path("export_state").asBoolean()) {
      boolean returnsList =
          function.matches(".*(min|max)")
              && arguments.size() > (function.startsWith("arg_") ? 2 : 1);
      return returnsList || arguments.isEmpty() ? Kind.UNKNOWN : findKind(arguments.get(0));
    } else if (function.matches(INTERVAL_FUNCTIONS)) {
      return Kind.INTERVAL;
    }
    return arguments.size() == 2 && computesInstant(node, arguments.get(0), arguments.get(1))
        ? Kind.INSTANT
        : Kind.UNKNOWN;
  }

  private Kind findColumnKind(String name) {
    Kind known = kindsByColumn.putIfAbsent(name, Kind.UNKNOWN);
    if (known != null) {
      return known;
    }
    Set<Kind> kinds =
        sourceColumns.stream()
            .filter(column -> column.name().equals(name))
            .map(column -> Kind.ofType(column.type()))
            .collect(Collectors.toCollection(() -> EnumSet.noneOf(Kind.class)));
    definitions
        .getOrDefault(name, List.of())
        .forEach(definition -> kinds.add(findKind(definition)));
    Kind kind = kinds.size() == 1 ? kinds.iterator().next() : Kind.UNKNOWN;
    kindsByColumn.put(name, kind);
    return kind;
  }

  private boolean computesInstant(JsonNode call, JsonNode first, JsonNode second) {
    return isCall(call, "+", "-")
        ? findKind(second) == Kind.INTERVAL && findKind(first) == Kind.INSTANT
        : call.path("function_name").asText().matches(TRUNCATING_FUNCTIONS)
            && findKind(second) == Kind.INSTANT;
  }

  /** Returns whether {@code node} is a call that gives the same date and time for TIMESTAMP. */
  private boolean isConvertibleInstant(JsonNode node) {
    List<JsonNode> arguments = listArguments(node);
    return arguments.size() == 2
        && computesInstant(node, arguments.get(0), arguments.get(1))
        && !(isCall(node, "+", "-") && mayMixMonths(arguments.get(1)))
        && (!isCall(node, "date_trunc", "datetrunc")
            || getText(arguments.get(0)).matches(UNITS + "|(week|quarter)s?"));
  }

  private boolean isConvertibleField(JsonNode node) {
    if (hasType(node, "OPERATOR_CAST")) {
      return node.at("/type_expr/type_name").asText().matches("DATE|TIMESTAMP")
          && findKind(node.path("child")) == Kind.INSTANT;
    }
    List<JsonNode> arguments = listArguments(node);
    if (isCall(node, "strftime")) {
      return findKind(arguments.get(0)) == Kind.INSTANT
          && getText(arguments.get(1)).matches("([^%]|%-?[aAbBdHIjmMpSyY])++");
    }
    if (isCall(node, "date_diff", "datediff")) {
      return getText(arguments.get(0)).matches(UNITS) && areInstants(arguments.subList(1, 3));
    }
    return (isCall(node, "-")
            ? arguments.size() == 2
            : node.path("function_name").asText().matches(FIELD_FUNCTIONS))
        && areInstants(arguments);
  }

  private boolean areInstants(List<JsonNode> nodes) {
    return nodes.stream().allMatch(node -> findKind(node) == Kind.INSTANT);
  }

  private boolean rewriteTree(JsonNode node) {
    if (hasType(node, "LAMBDA")) {
      return false;
    }
    if (node instanceof ObjectNode call && isConvertibleField(call)) {
      if (isCall(call, "year")) {
        // The two types number the years before 1 differently.
        TreeEditor.replaceNode(
            call,
            trees.createExpression(
                "coalesce(nullif(greatest($1, 0), 0), $2)",
                convertArguments(call.deepCopy()),
                call));
      } else {
        convertArguments(call);
      }
      return true;
    }
    if (node instanceof ObjectNode call && isConvertibleInstant(call)) {
      TreeEditor.replaceNode(call, convertInstant(call));
      return true;
    }
    boolean isChanged = false;
    for (JsonNode child : node) {
      isChanged |= rewriteTree(child);
    }
    return isChanged;
  }

  private ObjectNode convertInstant(ObjectNode call) {
    List<JsonNode> arguments = listArguments(call);
    Optional<IntervalParts> shift =
        isCall(call, "+", "-") && hasType(arguments.get(0), "COLUMN_REF")
            ? evaluateInterval(arguments.get(1)).filter(parts -> parts.months() == 0)
            : Optional.empty();
    return shift.isPresent()
        ? trees.createExpression(
            "coalesce(make_timestamptz(epoch_us($1) %s (%s)::BIGINT), $2)"
                .formatted(call.path("function_name").asText(), shift.get().fixedMicros()),
            arguments.get(0),
            call)
        : trees.createExpression(
            "coalesce(make_timestamptz(epoch_us($1)), $2)",
            convertArguments(call.deepCopy()),
            call);
  }

  /** The two types add an interval's months and its other parts in different orders. */
  private boolean mayMixMonths(JsonNode interval) {
    if (interval.path("function_name").asText().matches(INTERVAL_FUNCTIONS)) {
      return false;
    }
    if (hasType(interval, "OPERATOR_CAST") && findKind(interval.path("child")) == Kind.INTERVAL) {
      return mayMixMonths(interval.path("child"));
    }
    return evaluateInterval(interval)
        .filter(parts -> parts.months() == 0 || (parts.days() == 0 && parts.fixedMicros() == 0))
        .isEmpty();
  }

  /** Returns empty unless {@code interval} is a valid constant other than NULL. */
  private Optional<IntervalParts> evaluateInterval(JsonNode interval) {
    if (TreeEditor.countColumns(interval) > 0
        || interval.findValue("subquery") != null
        || !Collections.disjoint(
            interval.findValuesAsText("function_name"), FunctionRules.VOLATILE_FUNCTIONS)) {
      return Optional.empty();
    }
    return constantIntervals.computeIfAbsent(
        interval.deepCopy(),
        unused ->
            engine
                .query(
                    trees.formatQuery(trees.createQuery(INTERVAL_PARTS_SQL, interval)),
                    row -> new IntervalParts(row.getLong(1), row.getLong(2), row.getLong(3)))
                .stream()
                .findFirst());
  }

  /** Gives each TIMESTAMPTZ argument of a call or a cast the type TIMESTAMP. */
  private ObjectNode convertArguments(ObjectNode call) {
    for (JsonNode argument : call.has("child") ? List.of(call.get("child")) : listArguments(call)) {
      if (isConvertibleInstant(argument)) {
        convertArguments((ObjectNode) argument);
      } else if (findKind(argument) == Kind.INSTANT) {
        TreeEditor.replaceNode((ObjectNode) argument, trees.createExpression(TO_LOCAL, argument));
      }
    }
    return call;
  }

  private static String getText(JsonNode node) {
    return (node.has("child") ? node.get("child") : node).at("/literal/text").asText();
  }
}
