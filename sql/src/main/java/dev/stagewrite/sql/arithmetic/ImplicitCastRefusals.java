package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.BoundType;
import dev.stagewrite.sql.syntax.InvalidInputs;
import dev.stagewrite.sql.syntax.QueryBody.RecursiveUnion;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import java.util.List;

/**
 * Refuses the implicit casts that round a value because DuckDB gives it the type of another value,
 * instead of a common type.
 */
final class ImplicitCastRefusals {
  private ImplicitCastRefusals() {}

  static void checkQuery(AnalysisContext context) {
    if (context.getPlan().hasExpression(ImplicitCastRefusals::isRoundingToInteger)) {
      checkWindowDefaults(context);
      checkColumnDefaults(context);
      checkRecursiveTerms(context);
    }
  }

  static boolean isInteger(BoundType type) {
    return type.id().matches("U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)");
  }

  private static boolean isRoundingToInteger(BoundExpression bound) {
    return bound.isCast() && bound.getOperand(0).type().scale() > 0 && isInteger(bound.type());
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

  /**
   * A bound column has no location, so only the type of the written default shows whether its cast
   * is implicit.
   */
  private static void checkColumnDefaults(AnalysisContext context) {
    for (Call call : context.findNodes(Call.class)) {
      if (call.hasName("lag", "lead")
          && call.arguments().size() == 3
          && context.getBoundForms().listForms(call.getOperand(2)).stream()
              .anyMatch(
                  bound ->
                      isRoundingToInteger(bound)
                          && bound.getOperand(0).form() instanceof BoundExpression.Reference)) {
        int scale =
            InvalidInputs.tryCompute(
                    () ->
                        TypeResolver.getScale(
                            new NameResolver(context).getTypes().getType(call.getOperand(2))))
                .orElse(0);
        if (scale > 0) {
          throw Refusals.createScaleRefusal(scale, 0);
        }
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
