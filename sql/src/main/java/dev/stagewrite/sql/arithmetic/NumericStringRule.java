package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.rewrite.RewriteRule;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlNode;
import java.math.BigDecimal;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Replaces a string literal by the number that it spells, if DuckDB would round it to the type of
 * another value. A parameter is a string literal, and DuckDB computes {@code quantity * '0.15'} as
 * 0.
 */
public final class NumericStringRule {
  /** A result has the type that it would have with the number. */
  public static final RewriteRule RULE =
      new RewriteRule("numeric_strings", NumericStringRule::rewriteQuery, (before, after) -> true);

  private static final Pattern NUMBER_PATTERN =
      Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,4})?");

  private NumericStringRule() {}

  private static AnalysisContext rewriteQuery(AnalysisContext context) {
    QueryEditor editor = new QueryEditor(context);
    IdentityHashMap<SqlExpression, BigDecimal> numbers = new IdentityHashMap<>();
    for (BoundExpression cast : context.getPlan().findExpressions(NumericStringRule::isRounding)) {
      BoundExpression constant = cast.getOperand(0);
      BigDecimal number = new BigDecimal(getNumberText(constant));
      List<Literal> literals = findUncastLiterals(context, constant);
      // An equal literal without a location can be compared with text, and must then stay text.
      if (literals.size() > 1
          || (!literals.isEmpty()
              && Math.max(number.precision(), number.scale() + 1)
                  > SqlType.MAXIMUM_DECIMAL_PRECISION)) {
        throw StagewriteException.ofInvalidInput(
            "DuckDB would round the string or parameter '%s' to the scale %d of a value that it is combined with. Cast it to DECIMAL or DOUBLE, as in $name::DECIMAL(18, 4) (see docs/money.md)",
            getNumberText(constant), cast.type().scale());
      }
      literals.forEach(literal -> numbers.put(literal, number));
    }
    if (numbers.isEmpty()) {
      return context;
    }
    context.findNodes(Select.class).forEach(select -> addRepeatedLiterals(select, numbers));
    // The number's type can change the type that another string gets.
    return rewriteQuery(
        editor.rewriteEntries(
            numbers, (literal, number) -> editor.createExpression(number.toPlainString())));
  }

  /** The plan has only one copy of a repeated GROUP BY key, aggregate or window. */
  private static void addRepeatedLiterals(
      Select select, IdentityHashMap<SqlExpression, BigDecimal> numbers) {
    List<SqlExpression> expressions = select.findOwnNodes(SqlExpression.class);
    for (SqlExpression parent : expressions) {
      List<SqlNode> children = parent.listChildren();
      for (int index = 0; index < children.size(); index++) {
        BigDecimal number =
            children.get(index) instanceof Literal child ? numbers.get(child) : null;
        for (SqlExpression copy : number == null ? List.<SqlExpression>of() : expressions) {
          if (copy.equals(parent)) {
            numbers.put((Literal) copy.listChildren().get(index), number);
          }
        }
      }
    }
  }

  private static String getNumberText(BoundExpression constant) {
    return constant.getConstantText().replace("_", "").strip();
  }

  private static boolean isRounding(BoundExpression bound) {
    if (!bound.isCast()
        || !bound.getOperand(0).type().isText()
        || !(bound.type().hasId("DECIMAL") || ImplicitCastRefusals.isInteger(bound.type()))) {
      return false;
    }
    String text = getNumberText(bound.getOperand(0));
    return NUMBER_PATTERN.matcher(text).matches()
        && new BigDecimal(text).stripTrailingZeros().scale() > bound.type().scale();
  }

  /** Returns the literals without a written cast that can be the source of {@code constant}. */
  private static List<Literal> findUncastLiterals(
      AnalysisContext context, BoundExpression constant) {
    Set<SqlExpression> castOperands =
        Expressions.toIdentitySet(context.findNodes(Cast.class).stream().map(Cast::operand));
    return context.findNodes(Literal.class).stream()
        .filter(
            literal ->
                literal.equals(Literal.ofString(constant.getConstantText()))
                    && !castOperands.contains(literal)
                    && (!constant.span().isKnown()
                        || context.getSpan(literal).equals(constant.span())))
        .toList();
  }
}
