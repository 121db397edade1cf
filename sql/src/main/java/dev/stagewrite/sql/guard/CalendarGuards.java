package dev.stagewrite.sql.guard;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundType;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;

/**
 * Rewrites date functions. Each rewrite is right for every operand type, so it applies unless the
 * bound plan shows that the defective type does not occur.
 */
public final class CalendarGuards {
  private static final String HOUR_PARTS = "h|hrs?|hours?";
  private static final String MINUTE_PARTS = "m|mins?|minutes?";
  private static final String SECOND_PARTS = "epoch|[mu]?s(ec(ond)?s?)?|(milli|micro)seconds?";
  private static final String QUARTER_PARTS = "quarters?";
  private static final String DATE_PARTS =
      "d|days?|dayof(week|month|year)|(iso)?dow|doy|weekday|julian|jd|w|weeks?|weekofyear|yearweek|mons?|months?|y|yrs?|years?";

  /** DuckDB moves the first occurrence of a repeated local hour into the second. */
  private static final String TRUNCATION_TEMPLATE =
      """
      invoke(lambda stagewrite_start: CASE WHEN stagewrite_start > $2
        THEN cast_to_type($2 - to_microseconds(microsecond($2)%s), stagewrite_start)
        ELSE stagewrite_start END, date_trunc($1, $2))""";

  /** The start of the local hour of {@code ?}, in seconds since the epoch. */
  private static final String HOUR_START =
      "((epoch_us(?) - microsecond(?)) // 1000000 - minute(?) * 60)";

  /** Gives both operands their common type, which is also the type of a string literal. */
  private static final String DIFFERENCE_TEMPLATE =
      "invoke(lambda stagewrite_start, stagewrite_end: %s, CASE WHEN true THEN $2 ELSE $3 END, CASE WHEN true THEN $3 ELSE $2 END)";

  private final AnalysisContext context;
  private final QueryEditor editor;
  private final Set<SqlExpression> hiddenNodes;

  private CalendarGuards(AnalysisContext context) {
    this.context = context;
    editor = new QueryEditor(context);
    hiddenNodes = findHiddenNodes(context);
  }

  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    CalendarGuards guards = new CalendarGuards(context);
    return guards.editor.rewriteNodes(SqlExpression.class, guards::rewriteExpression);
  }

  private SqlExpression rewriteExpression(SqlExpression original, SqlExpression node) {
    if (node instanceof Call call
        && call.isCall("date_trunc", "datetrunc")
        && call.arguments().size() == 2) {
      return rewriteTruncation(original, call);
    }
    if (node instanceof Call call
        && call.isCall("date_diff", "datediff")
        && call.arguments().size() == 3) {
      return rewriteDifference(original, call);
    }
    // A filter on a cast to DATE becomes a range of 24 hours on the column, but a day can have 25.
    boolean isDateCast = node instanceof Cast cast && cast.type().getName().equals("DATE");
    return (isDateCast
            && !hiddenNodes.contains(original)
            && Expressions.readsColumn(node)
            && mayUseTimeZone(original))
        ? hideFromOptimizer(node)
        : node;
  }

  private boolean mayUseTimeZone(SqlExpression expression) {
    return !context.getEngine().isUtc()
        && !context
            .getBoundForms()
            .excludesTypes(expression, BoundType.TIMESTAMPTZ, "TIMESTAMPTZ_NS");
  }

  private SqlExpression rewriteTruncation(SqlExpression original, Call call) {
    SqlExpression part = call.getOperand(0);
    if (mayMatchPart(part, HOUR_PARTS, MINUTE_PARTS) && mayUseTimeZone(original)) {
      Map<String, String> templates =
          Map.of(
              HOUR_PARTS,
              TRUNCATION_TEMPLATE.formatted(" + minute($2) * 60000000"),
              MINUTE_PARTS,
              TRUNCATION_TEMPLATE.formatted(""));
      return editor.createLet(
          formatChoice(part, templates, "date_trunc($1, $2)"), part, call.getOperand(1));
    }
    // A filter on a truncated DATE becomes an empty range. The cast changes only DATE.
    return (mayMatchPart(part, HOUR_PARTS, MINUTE_PARTS, SECOND_PARTS)
            && !context.getBoundForms().excludesTypes(original, "DATE"))
        ? editor.createLet(
            "date_trunc($1, cast_to_type($2, date_trunc($1, $2)))", part, call.getOperand(1))
        : call;
  }

  /**
   * DuckDB truncates both arguments, which fails in a repeated hour and at a skipped midnight. It
   * rounds the number of a quarter before the year 1 toward zero.
   */
  private SqlExpression rewriteDifference(SqlExpression original, Call call) {
    Map<String, String> templates = new TreeMap<>();
    templates.put(
        QUARTER_PARTS,
        "date_diff('year', $2::DATE, $3::DATE) * 4 + quarter($3::DATE) - quarter($2::DATE)");
    if (mayUseTimeZone(original)) {
      templates.put(
          HOUR_PARTS,
          "(%s - %s) // 3600"
              .formatted(HOUR_START.replace("?", "$3"), HOUR_START.replace("?", "$2")));
      templates.put(DATE_PARTS, "date_diff($1, $2::DATE, $3::DATE)");
    }
    SqlExpression part = call.getOperand(0);
    if (!mayMatchPart(part, templates.keySet().toArray(String[]::new))) {
      return call;
    }
    String body =
        formatChoice(part, templates, "date_diff($1, $2, $3)")
            .replace("$2", "stagewrite_start")
            .replace("$3", "stagewrite_end");
    return editor.createLet(
        DIFFERENCE_TEMPLATE.formatted(body), part, call.getOperand(1), call.getOperand(2));
  }

  /** Wraps {@code node} in {@code least}, through which no comparison is simplified. */
  static Call hideFromOptimizer(SqlExpression node) {
    return new Call("least", List.of(node));
  }

  /** Returns the instances that are already wrapped as by {@link #hideFromOptimizer}. */
  static Set<SqlExpression> findHiddenNodes(AnalysisContext context) {
    return Expressions.toIdentitySet(
        context.findNodes(Call.class).stream()
            .filter(CalendarGuards::isIdentityCall)
            .map(call -> call.getOperand(0)));
  }

  static boolean isIdentityCall(Call call) {
    return call.isCall("least") && call.arguments().size() == 1;
  }

  /**
   * Returns the template whose pattern matches {@code part}, which is its $1. For a part that is no
   * literal, the result chooses for each row.
   */
  private static String formatChoice(
      SqlExpression part, Map<String, String> templatesByPattern, String defaultTemplate) {
    StringJoiner choice = new StringJoiner(" ", "CASE ", " ELSE " + defaultTemplate + " END");
    for (Map.Entry<String, String> entry : new TreeMap<>(templatesByPattern).entrySet()) {
      if (part instanceof Literal && mayMatchPart(part, entry.getKey())) {
        return entry.getValue();
      }
      choice.add(
          "WHEN regexp_full_match(lower($1), '%s') THEN %s"
              .formatted(entry.getKey(), entry.getValue()));
    }
    return choice.toString();
  }

  private static boolean mayMatchPart(SqlExpression part, String... patterns) {
    return !(part instanceof Literal literal)
        || literal.text().toLowerCase(Locale.ROOT).matches(String.join("|", patterns));
  }
}
