package dev.stagewrite.sql.guard;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.BoundPlan;
import dev.stagewrite.sql.analysis.BoundType;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rewrites the expressions that are wrong only for some types. It finds them in the bound plan, and
 * {@link #refuseRemainingDefects} refuses any spelling that it could not rewrite.
 */
public final class TypedGuards {
  private static final Pattern COMPOUND_INTERVAL_PATTERN =
      Pattern.compile("(?is)\\D*\\d([^a-z]*[a-z]\\D*\\d|\\d*\\.).*");
  private static final Pattern UTC_OFFSET_PATTERN = Pattern.compile("UTC(?=[+-]\\d)");
  private static final Pattern UTC_PREFIX_PATTERN = Pattern.compile("UTC[+-]");
  private static final Pattern EXPONENT_PATTERN = Pattern.compile("\\d[eE]");

  /** DuckDB drops the minutes of UTC+05:30, but not those of GMT+05:30. */
  public static final String OFFSET_TEMPLATE =
      "replace(replace($1, 'UTC+', 'GMT+'), 'UTC-', 'GMT-')";

  /** The result is right for every type to which an interval can be added. */
  private static final String SHIFT_TEMPLATE =
      "$1 ? date_trunc('day', $2::INTERVAL) ? to_microseconds(epoch_us($2::INTERVAL - date_trunc('day', $2::INTERVAL)))";

  /** The first operand casts a text that is too short to lose a digit, without searching it. */
  private static final String DECIMAL_TEMPLATE =
      """
      coalesce(CASE WHEN strlen($1) <= %4$s THEN TRY_CAST($1 AS DECIMAL(%2$s, %3$s)) END,
        %1$s(CASE WHEN contains($1, 'e') OR contains($1, 'E')
          THEN coalesce(TRY_CAST($1 AS DECIMAL(38, %3$s))::VARCHAR, $1) ELSE $1 END AS DECIMAL(%2$s, %3$s)))""";

  private TypedGuards() {}

  /**
   * Maps the expressions whose bound form satisfies {@code isDefective} to that form. The binder
   * evaluates the constant arguments of a call, so each such argument that satisfies {@code
   * mayHideDefect} is bound on its own.
   */
  private static IdentityHashMap<SqlExpression, BoundExpression> findDefects(
      AnalysisContext context,
      Predicate<BoundExpression> isDefective,
      Predicate<SqlExpression> mayHideDefect) {
    IdentityHashMap<SqlExpression, BoundExpression> defects =
        context.getBoundForms().matchExpressions(isDefective);
    for (SqlExpression node : context.findNodes(SqlExpression.class)) {
      if (isFolded(context, node)
          && !defects.containsKey(node)
          && mayHideDefect.test(node)
          && !context.getBoundForms().isRepeatedCast(node)) {
        bindConstant(context, node)
            .filter(isDefective)
            .ifPresent(bound -> defects.put(node, bound));
      }
    }
    return defects;
  }

  /** Returns whether {@code node} is a call or cast that the binder folded, or did not bind. */
  private static boolean isFolded(AnalysisContext context, SqlExpression node) {
    return (node instanceof Call || node instanceof Cast)
        && context.getBoundForms().listForms(node).stream()
            .noneMatch(bound -> bound.isCast() || !bound.form().name().isEmpty());
  }

  private static Optional<BoundExpression> bindConstant(
      AnalysisContext context, SqlExpression node) {
    BoundPlan plan =
        BoundPlan.bindSql(context.getEngine(), "SELECT " + context.formatExpression(node));
    return plan.isValid() ? plan.getRoot().expressions().stream().findFirst() : Optional.empty();
  }

  /** Spares most constant expressions, such as the items of a long list, from being bound. */
  private static boolean mayComputeTime(SqlExpression node) {
    return node.hasNode(Literal.class, literal -> literal.kind() == Literal.Kind.STRING)
        || node.hasNode(Call.class, call -> !call.isOperator());
  }

  /** Refuses the plan of the rewritten query if it still has one of these defects. */
  public static void refuseRemainingDefects(AnalysisContext context) {
    BoundPlan plan = context.getPlan();
    PlanRefusals.refuseExpressions(
        plan,
        TypedGuards::isIntervalExtreme,
        "DuckDB compares INTERVAL and TIMETZ values wrongly in this form of least() or greatest(); use list_min([a, b]) or list_max([a, b])");
    Set<BoundExpression> frameBounds =
        Expressions.toIdentitySet(
            plan.getExpressions().stream()
                .flatMap(
                    node ->
                        node.form() instanceof BoundExpression.WindowCall window
                            ? window.frameBounds().stream()
                            : Stream.empty())
                .flatMap(bound -> bound.findNodes(BoundExpression.class).stream()));
    PlanRefusals.refuseExpressions(
        plan,
        node -> isCompoundShift(node) && !frameBounds.contains(node),
        "DuckDB can apply the time of an INTERVAL before its months in this form of TIMESTAMPTZ arithmetic; write it as timestamp + interval, outside any lambda");
    PlanRefusals.refuseExpressions(
        plan,
        node -> mayHaveUtcOffset(node) && node.getOperand(findZoneIndex(node)).isConstant(),
        "DuckDB ignores the minutes of a time zone such as UTC+05:30 here; write GMT+05:30");
  }

  /**
   * In a comparison with a constant, the optimizer applies the inverse of an expression to the
   * constant. It ignores that TRY_CAST can be NULL, and that a UHUGEINT can exceed a HUGEINT.
   */
  public static AnalysisContext rewriteInvertedOperands(AnalysisContext context) {
    Set<SqlExpression> hiddenNodes = CalendarGuards.findHiddenNodes(context);
    List<SqlExpression> targets =
        context.getBoundForms().matchExpressions(TypedGuards::isInvertedWrongly).keySet().stream()
            .filter(node -> !(node instanceof ColumnReference) && !hiddenNodes.contains(node))
            .toList();
    return new QueryEditor(context)
        .rewriteTargets(SqlExpression.class, targets, CalendarGuards::hideFromOptimizer);
  }

  private static boolean isInvertedWrongly(BoundExpression bound) {
    return bound.isTryCast()
        ? bound.isCast("DATE", "TIMESTAMP")
        : bound.type().hasId("UHUGEINT") && bound.isCall("[-+*]");
  }

  /** {@code least} and {@code greatest} compare the months, then the days, then the time. */
  public static AnalysisContext rewriteIntervalExtremes(AnalysisContext context) {
    return new QueryEditor(context)
        .rewriteEntries(
            findDefects(
                context,
                TypedGuards::isIntervalExtreme,
                node -> node.isCall("least", "greatest") && mayComputeTime(node)),
            (node, bound) ->
                (node instanceof Call call && call.isCall("least", "greatest"))
                    ? new Call(
                        call.isCall("least") ? "list_min" : "list_max",
                        List.of(call.withName("list_value")))
                    : node);
  }

  private static boolean isIntervalExtreme(BoundExpression bound) {
    return bound.type().hasId("INTERVAL", "TIME WITH TIME ZONE")
        && bound.operands().size() > 1
        && bound.isCall("least|greatest");
  }

  /** For TIMESTAMPTZ, DuckDB applies the time before the months if any field is negative. */
  public static AnalysisContext rewriteCompoundShifts(AnalysisContext context) {
    IdentityHashMap<SqlExpression, Integer> intervalIndexes = new IdentityHashMap<>();
    findDefects(
            context, TypedGuards::isCompoundShift, node -> isAddition(node) && mayComputeTime(node))
        .forEach(
            (node, bound) ->
                intervalIndexes.put(node, bound.getOperand(0).type().hasId("INTERVAL") ? 0 : 1));
    // The type of a folded operator is unknown if it reads the alias of a constant.
    context.findNodes(Call.class).stream()
        .filter(call -> isAddition(call) && isCompoundLiteral(call.getOperand(1)))
        .filter(call -> isFolded(context, call) && bindConstant(context, call).isEmpty())
        .forEach(call -> intervalIndexes.putIfAbsent(call, 1));
    intervalIndexes.keySet().removeIf(node -> !isAddition(node));
    QueryEditor editor = new QueryEditor(context);
    return editor.rewriteEntries(
        intervalIndexes,
        (node, index) ->
            editor.createExpression(
                SHIFT_TEMPLATE.replace("?", node.isCall("-") ? "-" : "+"),
                ((Call) node).getOperand(1 - index),
                ((Call) node).getOperand(index)));
  }

  private static boolean isAddition(SqlExpression node) {
    return node instanceof Call call
        && call.isCall("+", "-", "date_add")
        && call.arguments().size() == 2;
  }

  private static boolean isCompoundShift(BoundExpression bound) {
    return bound.type().hasId(BoundType.TIMESTAMPTZ)
        && bound.isCall("[+-]")
        && bound.operands().stream()
            .anyMatch(operand -> operand.type().hasId("INTERVAL") && mayBeCompound(operand));
  }

  /** Returns whether {@code interval} can have both a time and months or days. */
  private static boolean mayBeCompound(BoundExpression interval) {
    if (interval.isConstant()) {
      return interval.form() instanceof BoundExpression.IntervalConstant value
          && value.micros() != 0
          && (value.months() != 0 || value.days() != 0);
    }
    return (interval.isCast() && interval.getOperand(0).isConstant())
        ? COMPOUND_INTERVAL_PATTERN.matcher(interval.getOperand(0).getConstantText()).matches()
        : !interval.isCall("to_[a-z]+s|to_millennia")
            && !(interval.isCall("date_trunc")
                && interval.getOperand(0).getConstantText().equals("day"));
  }

  private static boolean isCompoundLiteral(SqlExpression operand) {
    return operand instanceof Cast cast
        && cast.type().getName().equals("INTERVAL")
        && cast.operand() instanceof Literal literal
        && COMPOUND_INTERVAL_PATTERN.matcher(literal.text()).matches();
  }

  /** Applies {@link #OFFSET_TEMPLATE} to each text that can name a time zone. */
  public static AnalysisContext rewriteUtcOffsets(AnalysisContext context) {
    IdentityHashMap<SqlExpression, BoundExpression> defects =
        findDefects(
            context,
            TypedGuards::mayHaveUtcOffset,
            node ->
                (node instanceof Cast || node.isCall("timezone", "make_timestamptz", "time_bucket"))
                    && Expressions.hasLiteral(node, UTC_PREFIX_PATTERN));
    Set<SqlExpression> castOperands =
        context.getBoundForms().matchCastOperands(TypedGuards::mayHaveUtcOffset).keySet();
    QueryEditor editor = new QueryEditor(context);
    return editor.rewriteNodes(
        SqlExpression.class,
        (original, node) -> {
          if (node instanceof Call call && parsesZone(call)) {
            return editor.wrapOperand(call, call.getOperand(0), OFFSET_TEMPLATE);
          }
          if (castOperands.contains(original) && isComputedText(original)) {
            return editor.matchesTemplate(OFFSET_TEMPLATE, node)
                ? node
                : editor.createExpression(OFFSET_TEMPLATE, node);
          }
          BoundExpression bound = defects.get(original);
          return bound == null ? node : rewriteOffset(editor, node, bound);
        });
  }

  /** Returns whether a cast of text at the location of {@code node} converts that node's value. */
  private static boolean isComputedText(SqlExpression node) {
    return !(node instanceof Literal || node instanceof Star)
        && !(node instanceof Cast cast && !isTextCast(cast));
  }

  /** Returns the index of the operand that can name a time zone, or -1. */
  private static int findZoneIndex(BoundExpression bound) {
    if (bound.isCall("timezone") || (bound.isCast() && bound.type().hasId(BoundType.TIMESTAMPTZ))) {
      return 0;
    }
    return bound.isCall("make_timestamptz|time_bucket") ? bound.operands().size() - 1 : -1;
  }

  private static boolean mayHaveUtcOffset(BoundExpression bound) {
    int index = findZoneIndex(bound);
    if (index < 0) {
      return false;
    }
    BoundExpression text = bound.getOperand(index);
    return text.type().isText()
        && (!text.isConstant() || UTC_OFFSET_PATTERN.matcher(text.getConstantText()).find());
  }

  private static SqlExpression rewriteOffset(
      QueryEditor editor, SqlExpression node, BoundExpression bound) {
    if (node instanceof Literal literal) {
      // An implicit cast has the location of its literal, which must stay one.
      return new Literal(
          literal.kind(), UTC_OFFSET_PATTERN.matcher(literal.text()).replaceAll("GMT"));
    } else if (bound.isCast()) {
      return (node instanceof Cast cast && !isTextCast(cast))
          ? editor.wrapOperand(cast, cast.operand(), OFFSET_TEMPLATE)
          : node;
    }
    return (node instanceof Call call && call.arguments().size() == bound.operands().size())
        ? editor.wrapOperand(call, call.getOperand(findZoneIndex(bound)), OFFSET_TEMPLATE)
        : node;
  }

  /** An implicit cast of the result of such a cast has the same location. */
  private static boolean isTextCast(Cast cast) {
    return cast.type().getName().matches("VARCHAR|TEXT|STRING|B?P?CHAR");
  }

  private static boolean parsesZone(Call call) {
    return call.isCall("strptime", "try_strptime")
        && call.arguments().size() == 2
        && call.getOperand(1)
            .hasNode(
                Literal.class,
                format -> format.text().contains("%Z") && !format.text().contains("UTC"));
  }

  /**
   * A cast keeps only as many digits of a mantissa as its integer storage has, and does not round.
   */
  public static AnalysisContext rewriteDecimalCasts(AnalysisContext context) {
    QueryEditor editor = new QueryEditor(context);
    return editor.rewriteEntries(
        findDefects(
            context,
            TypedGuards::mayHaveExponent,
            node -> node instanceof Cast && Expressions.hasLiteral(node, EXPONENT_PATTERN)),
        (node, bound) -> {
          if (!(node instanceof Cast cast) || isTextCast(cast)) {
            return node;
          }
          int precision = bound.type().precision();
          int storedDigitCount =
              IntStream.of(4, 9, 18).filter(count -> count >= precision).findFirst().orElse(38);
          return editor.createLet(
              DECIMAL_TEMPLATE.formatted(
                  cast.isTry() ? "TRY_CAST" : "CAST",
                  precision,
                  bound.type().scale(),
                  storedDigitCount + "e1".length()),
              cast.operand() instanceof Literal
                  ? editor.createExpression("$1::VARCHAR", cast.operand())
                  : cast.operand());
        });
  }

  private static boolean mayHaveExponent(BoundExpression bound) {
    return bound.isCast("VARCHAR", "DECIMAL")
        && (!bound.getOperand(0).isConstant()
            || bound.getOperand(0).getConstantText().matches("(?is).*e.*"));
  }
}
