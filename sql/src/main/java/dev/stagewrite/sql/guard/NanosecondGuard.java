package dev.stagewrite.sql.guard;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.BoundForms;
import dev.stagewrite.sql.analysis.BoundType;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.Let;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Truncates a nanosecond timestamp before DuckDB converts it to microseconds, which it does by
 * rounding, so that the last 500 ns of a year would fall into the next.
 */
public final class NanosecondGuard {
  private static final String[] NANOSECOND_TYPES = {"TIMESTAMP_NS", "TIMESTAMPTZ_NS"};
  private static final Pattern TYPE_PATTERN =
      Pattern.compile("(?i)date|datetime|time(stamp)?(tz| with(out)? time zone)?");
  private static final Pattern FUNCTION_PATTERN =
      Pattern.compile(
          "date_?(trunc|part|diff|sub)|time_bucket|timezone|age|last_day|julian|era|millennium|century|decade|(iso)?year(week)?|quarter"
              + "|month(name)?|week(day|ofyear)?|day(name|of(week|month|year))?|isodow|hour|minute|(milli|micro)?second");

  /** A value of any other type is unaffected. */
  private static final String TEMPLATE =
      """
      CASE typeof($1)
        WHEN 'TIMESTAMP_NS' THEN coalesce(cast_to_type(make_timestamp(%s)::TIMESTAMP_NS, $1), $1)
        WHEN 'TIMESTAMPTZ_NS' THEN coalesce(cast_to_type(make_timestamptz(%s), $1), $1)
        ELSE $1 END"""
          .formatted(formatMicroseconds("TIMESTAMP_NS"), formatMicroseconds("TIMESTAMPTZ_NS"));

  private NanosecondGuard() {}

  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    if (!hasNanosecondColumn(context.getInputs())
        || !context.getPlan().hasExpression(bound -> bound.type().containsType(NANOSECOND_TYPES))) {
      return context;
    }
    BoundForms forms = context.getBoundForms();
    IdentityHashMap<SqlExpression, BoundExpression> roundingCalls =
        forms.matchExpressions(
            bound ->
                !bound.isCast()
                    && bound.operands().stream().anyMatch(NanosecondGuard::isRoundingCast));
    List<SqlExpression> operands = new ArrayList<>();
    for (SqlExpression node : context.findNodes(SqlExpression.class)) {
      if (!dropsNanoseconds(node)) {
        if (node instanceof Call call && roundingCalls.containsKey(call)) {
          operands.addAll(listRoundedArguments(call, roundingCalls.get(call)));
        }
      } else if (!forms.excludesTypes(node, NANOSECOND_TYPES)) {
        operands.addAll(
            node instanceof Call call ? call.listOperands() : List.of(((Cast) node).operand()));
      }
    }
    operands.removeIf(
        operand ->
            isTruncated(operand)
                || !Expressions.readsColumn(operand)
                || forms.excludesTypes(operand, NANOSECOND_TYPES));
    QueryEditor editor = new QueryEditor(context);
    return editor.rewriteTargets(
        SqlExpression.class, operands, operand -> editor.createLet(TEMPLATE, operand));
  }

  private static String formatMicroseconds(String type) {
    return "(? - (? % 1000 + 1000) % 1000) // 1000"
        .replace("?", "epoch_ns(TRY_CAST($1 AS " + type + "))");
  }

  private static boolean isRoundingCast(BoundExpression bound) {
    return bound.isCast()
        && bound.getOperand(0).type().hasId(NANOSECOND_TYPES)
        && bound.type().hasId("TIMESTAMP", BoundType.TIMESTAMPTZ);
  }

  private static boolean dropsNanoseconds(SqlExpression node) {
    return node instanceof Cast cast
        ? TYPE_PATTERN.matcher(cast.type().getName()).matches()
        : isDateFunction(node);
  }

  /** Only the Let of an approximate quantile can return a fraction of a microsecond. */
  private static boolean isTruncated(SqlExpression node) {
    return (node instanceof Call call && CalendarGuards.isIdentityCall(call))
        ? isTruncated(call.getOperand(0))
        : dropsNanoseconds(node)
            || Let.find(node).filter(let -> !let.body().isCall("least")).isPresent();
  }

  static boolean hasNanosecondColumn(Map<String, List<Column>> inputs) {
    return inputs.values().stream()
        .flatMap(List::stream)
        .anyMatch(column -> !SqlTypes.removeNanoseconds(column.type()).equals(column.type()));
  }

  static boolean isDateFunction(SqlExpression node) {
    return node instanceof Call call && FUNCTION_PATTERN.matcher(call.getName()).matches();
  }

  /** Returns the arguments of {@code call} that its bound form casts implicitly. */
  private static List<SqlExpression> listRoundedArguments(Call call, BoundExpression bound) {
    int count = call.arguments().size();
    return IntStream.range(0, count)
        .filter(
            index -> count == bound.operands().size() && isRoundingCast(bound.getOperand(index)))
        .mapToObj(call::getOperand)
        .toList();
  }
}
