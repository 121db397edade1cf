package dev.stagewrite.sql.guard;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.Cte;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.SyntaxPrinter;
import java.util.ArrayList;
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
  private final QueryEditor editor;
  private final Map<SqlExpression, Optional<IntervalParts>> constantIntervals = new HashMap<>();
  private final Map<String, List<SqlExpression>> definitions = new HashMap<>();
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

  private UtcRewriter(AnalysisContext context, List<Column> sourceColumns) {
    this.engine = context.getEngine();
    this.editor = new QueryEditor(context);
    this.sourceColumns = sourceColumns;
  }

  /** Rewrites SQL that DuckDB exported, in which every cast is explicit. */
  public static String rewriteSql(Engine engine, String sql, List<Column> sourceColumns) {
    if (!engine.isUtc()
        || sourceColumns.stream().noneMatch(column -> Kind.ofType(column.type()) == Kind.INSTANT)
        || !CANDIDATE_PATTERN.matcher(sql).find()) {
      return sql;
    }
    AnalysisContext context = new AnalysisContext(engine, sql, Map.of());
    UtcRewriter rewriter = new UtcRewriter(context, sourceColumns);
    // No expression reads the names of the result, which may equal those of the source columns.
    context.findNodes(SqlNode.class).stream()
        .filter(node -> !node.equals(context.getQuery().body()))
        .forEach(rewriter::addDefinitions);
    return context.withQuery((Query) rewriter.rewriteTree(context.getQuery())).getSql();
  }

  /** Scopes are not tracked: a name has a kind only if all of its definitions have it. */
  private void addDefinitions(SqlNode node) {
    if (node instanceof Select select) {
      for (Item item : select.items()) {
        if (!Expressions.getColumnName(item.expression()).equals(item.alias())) {
          definitions
              .computeIfAbsent(item.alias(), name -> new ArrayList<>())
              .add(item.expression());
        }
      }
    } else if (node instanceof FromItem table) {
      table.columnAliases().forEach(alias -> kindsByColumn.put(alias, Kind.UNKNOWN));
    } else if (node instanceof Cte cte) {
      cte.columnAliases().forEach(alias -> kindsByColumn.put(alias, Kind.UNKNOWN));
    }
  }

  private Kind findKind(SqlNode node) {
    if (node instanceof ColumnReference column) {
      return findColumnKind(column.getName());
    } else if (node instanceof Cast cast) {
      return Kind.ofType(SqlType.parse(cast.type().getName()));
    } else if (node instanceof Operation operation
        && operation.isOperation(OperationType.OPERATOR_COALESCE)) {
      return findKind(operation.operands().get(0));
    }
    return node instanceof Call call ? findResultKind(call) : Kind.UNKNOWN;
  }

  private Kind findResultKind(Call call) {
    String function = call.getName();
    if (function.matches(SELECTING_FUNCTIONS) && !call.exportsState()) {
      boolean returnsList =
          function.matches(".*(min|max)")
              && call.arguments().size() > (function.startsWith("arg_") ? 2 : 1);
      return (returnsList || call.arguments().isEmpty())
          ? Kind.UNKNOWN
          : findKind(call.getOperand(0));
    } else if (function.matches(INTERVAL_FUNCTIONS)) {
      return Kind.INTERVAL;
    }
    return computesInstant(call) ? Kind.INSTANT : Kind.UNKNOWN;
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

  private boolean isInstant(SqlNode node) {
    return findKind(node) == Kind.INSTANT;
  }

  private boolean computesInstant(Call call) {
    return call.arguments().size() == 2
        && (call.isCall("+", "-")
            ? findKind(call.getOperand(1)) == Kind.INTERVAL && isInstant(call.getOperand(0))
            : call.getName().matches(TRUNCATING_FUNCTIONS) && isInstant(call.getOperand(1)));
  }

  /** Returns whether {@code call} gives the same date and time for TIMESTAMP. */
  private boolean isConvertibleInstant(Call call) {
    return computesInstant(call)
        && !(call.isCall("+", "-") && mayMixMonths(call.getOperand(1)))
        && (!call.isCall("date_trunc", "datetrunc")
            || getText(call.getOperand(0)).matches(UNITS + "|(week|quarter)s?"));
  }

  private boolean isConvertibleField(Call call) {
    if (call.isCall("strftime")) {
      return isInstant(call.getOperand(0))
          && getText(call.getOperand(1)).matches("([^%]|%-?[aAbBdHIjmMpSyY])++");
    }
    if (call.isCall("date_diff", "datediff")) {
      return getText(call.getOperand(0)).matches(UNITS)
          && isInstant(call.getOperand(1))
          && isInstant(call.getOperand(2));
    }
    return (call.isCall("-")
            ? call.arguments().size() == 2
            : call.getName().matches(FIELD_FUNCTIONS))
        && call.listOperands().stream().allMatch(this::isInstant);
  }

  private SqlNode rewriteTree(SqlNode node) {
    if (node instanceof Cast cast
        && cast.type().getName().matches("DATE|TIMESTAMP")
        && isInstant(cast.operand())) {
      return convertOperands(cast);
    } else if (node instanceof Call call && isConvertibleField(call)) {
      // The two types number the years before 1 differently.
      return call.isCall("year")
          ? editor.createExpression(
              "coalesce(nullif(greatest($1, 0), 0), $2)", convertOperands(call), call)
          : convertOperands(call);
    } else if (node instanceof Call call && isConvertibleInstant(call)) {
      return convertInstant(call);
    }
    NodeMapper recursion = this::rewriteTree;
    return node instanceof Lambda ? node : recursion.replaceChildren(node);
  }

  private SqlExpression convertInstant(Call call) {
    Optional<IntervalParts> shift =
        (call.isCall("+", "-") && call.getOperand(0) instanceof ColumnReference)
            ? evaluateInterval(call.getOperand(1)).filter(parts -> parts.months() == 0)
            : Optional.empty();
    return shift.isPresent()
        ? editor.createExpression(
            "coalesce(make_timestamptz(epoch_us($1) %s (%s)::BIGINT), $2)"
                .formatted(call.getName(), shift.get().fixedMicros()),
            call.getOperand(0),
            call)
        : editor.createExpression(
            "coalesce(make_timestamptz(epoch_us($1)), $2)", convertOperands(call), call);
  }

  /** The two types add an interval's months and its other parts in different orders. */
  private boolean mayMixMonths(SqlExpression interval) {
    if (interval instanceof Call call && call.getName().matches(INTERVAL_FUNCTIONS)) {
      return false;
    }
    if (interval instanceof Cast cast && findKind(cast.operand()) == Kind.INTERVAL) {
      return mayMixMonths(cast.operand());
    }
    return evaluateInterval(interval)
        .filter(parts -> parts.months() == 0 || (parts.days() == 0 && parts.fixedMicros() == 0))
        .isEmpty();
  }

  /** Returns empty unless {@code interval} is a valid constant other than NULL. */
  private Optional<IntervalParts> evaluateInterval(SqlExpression interval) {
    if (Expressions.readsColumn(interval)
        || interval.hasNode(Subquery.class)
        || Expressions.isVolatile(interval)) {
      return Optional.empty();
    }
    return constantIntervals.computeIfAbsent(
        interval,
        unused ->
            engine
                .query(
                    SyntaxPrinter.formatQuery(
                        engine, editor.createQuery(INTERVAL_PARTS_SQL, interval)),
                    row -> new IntervalParts(row.getLong(1), row.getLong(2), row.getLong(3)))
                .stream()
                .findFirst());
  }

  /** Gives each TIMESTAMPTZ operand of a call or a cast the type TIMESTAMP. */
  private SqlExpression convertOperands(SqlExpression parent) {
    return parent.mapChildren(
        operand -> {
          if (operand instanceof Call call && isConvertibleInstant(call)) {
            return convertOperands(call);
          }
          return isInstant(operand)
              ? editor.createExpression(TO_LOCAL, (SqlExpression) operand)
              : operand;
        });
  }

  private static String getText(SqlExpression node) {
    return (node instanceof Cast cast ? cast.operand() : node)
        .findLiteral(Literal.Kind.STRING)
        .orElse("");
  }
}
