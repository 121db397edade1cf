package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.BoundType;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.syntax.QueryBody.RecursiveUnion;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Refuses the implicit casts that round a value because DuckDB gives it the type of another value,
 * instead of a common type.
 */
final class ImplicitCastRefusals {
  private static final Pattern NUMBER_PATTERN =
      Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,4})?");

  private ImplicitCastRefusals() {}

  static void checkQuery(AnalysisContext context) {
    for (BoundExpression cast : context.getPlan().findExpressions(BoundExpression::isCast)) {
      checkStringLiteral(context, cast);
    }
    if (context.getPlan().hasExpression(ImplicitCastRefusals::isRoundingToInteger)) {
      checkWindowDefaults(context);
      checkRecursiveTerms(context);
    }
  }

  private static boolean isInteger(BoundType type) {
    return type.id().matches("U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)");
  }

  private static boolean isRoundingToInteger(BoundExpression bound) {
    return bound.isCast() && bound.getOperand(0).type().scale() > 0 && isInteger(bound.type());
  }

  /** A parameter is a string literal, and DuckDB computes {@code quantity * '0.15'} as 0. */
  private static void checkStringLiteral(AnalysisContext context, BoundExpression cast) {
    BoundExpression operand = cast.getOperand(0);
    String text = operand.getConstantText().replace("_", "").strip();
    if (!operand.type().isText()
        || !NUMBER_PATTERN.matcher(text).matches()
        || !(cast.type().hasId("DECIMAL") || isInteger(cast.type()))) {
      return;
    }
    int scale = new BigDecimal(text).stripTrailingZeros().scale();
    if (scale > cast.type().scale() && isUncastLiteral(context, operand)) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB would round the string or parameter '%s' to the scale %d of a value that it is combined with. Cast it, as in $name::DECIMAL(18, %d) (see docs/money.md)",
          text, cast.type().scale(), scale);
    }
  }

  private static boolean isUncastLiteral(AnalysisContext context, BoundExpression constant) {
    Set<SqlExpression> castOperands =
        Expressions.toIdentitySet(context.findNodes(Cast.class).stream().map(Cast::operand));
    return context.hasNode(
        Literal.class,
        literal ->
            literal.equals(Literal.ofString(constant.getConstantText()))
                && !castOperands.contains(literal)
                && (!constant.span().isKnown()
                    || context.getSpan(literal).equals(constant.span())));
  }

  /** DuckDB casts the default of {@code lag} and {@code lead} to the type of the first argument. */
  private static void checkWindowDefaults(AnalysisContext context) {
    for (BoundExpression call :
        context
            .getPlan()
            .findExpressions(bound -> bound.isCall("lag|lead") && bound.operands().size() == 3)) {
      BoundExpression value = call.getOperand(2);
      if (isRoundingToInteger(value)
          && value.span().equals(value.getOperand(0).span())
          && !CommonTypeRule.dropsOnlyZeros(value)) {
        throw Refusals.createScaleRefusal(value.getOperand(0).type().scale(), 0);
      }
    }
  }

  /** DuckDB casts each column of a recursive term to its type in the anchor. */
  private static void checkRecursiveTerms(AnalysisContext context) {
    for (RecursiveUnion union : context.findNodes(RecursiveUnion.class)) {
      NameResolver names = new NameResolver(context);
      TypeResolver types = names.getTypes();
      List<OutputColumn> anchor = names.getColumns().listOutputs(union.anchor());
      List<OutputColumn> step = names.getColumns().listOutputs(union.step());
      for (int index = 0; index < anchor.size(); index++) {
        int scale = TypeResolver.getScale(types.getCommonType(step.get(index).listOrigins()));
        if (scale > 0 && types.getCommonType(anchor.get(index).listOrigins()).isInteger()) {
          throw Refusals.createScaleRefusal(scale, 0);
        }
      }
    }
  }
}
