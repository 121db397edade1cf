package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.engine.fraction.FractionFunction;
import dev.stagewrite.engine.fraction.Opcode;
import dev.stagewrite.sql.arithmetic.Formula.Binary;
import dev.stagewrite.sql.arithmetic.Formula.Constant;
import dev.stagewrite.sql.arithmetic.Formula.Domain;
import dev.stagewrite.sql.arithmetic.Formula.Operand;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Computes the sum or average of a formula with sums of integers, which any plan can split. */
final class SumFormulas {
  /** Each term has 30 decimal places if the divisors vary. The sum of 10^12 then still has 18. */
  private static final int DIGIT_GROUP_COUNT = 2;

  /** A numerator is split into limbs of this many digits, of which a HUGEINT can sum 10^14. */
  private static final int LIMB_DIGIT_COUNT = 24;

  /** The highest limb has at most this many of the denominator's digits, so a sum can be 10^26. */
  private static final int HIGHEST_LIMB_SCALE = 12;

  private final Call call;
  private final NodeMapper rewriter;

  /** {@code call} has the DISTINCT, FILTER and OVER clauses, which {@code rewriter} rewrites. */
  SumFormulas(Call call, NodeMapper rewriter) {
    this.call = call;
    this.rewriter = rewriter;
  }

  /** Returns the sum, or the average, of an integer or decimal that DuckDB sums exactly. */
  Formula sumOperand(SqlExpression operand, int scale, boolean isAverage) {
    Supplier<SqlExpression> term = () -> rewriter.mapChild(operand);
    Formula sum = createAggregate("sum", scale, term);
    return isAverage ? sum.applyOpcode(Opcode.DIVIDE, createAggregate("count", 0, term)) : sum;
  }

  /** Returns the sum, or the average, of {@code term}. */
  Formula sumFormula(Formula term, boolean isAverage) {
    Domain domain = term.domain();
    Formula finiteTerm =
        domain.isFinite() ? term : term.applyOpcode(Opcode.FINITE_OR, Constant.ZERO);
    boolean isApproximate = domain.denominator() == null;
    Constant denominator =
        domain.denominator() == null
            ? Constant.ofPowerOfTen(DIGIT_GROUP_COUNT * Opcode.DIGIT_GROUP_SIZE)
            : new Constant(new BigDecimal(domain.denominator()));
    List<Formula> limbs =
        isApproximate ? splitDigitGroups(finiteTerm) : splitNumerator(finiteTerm, denominator);
    if (call.isDistinct() && limbs.size() > 1) {
      return Formula.ofUnsupported(call.getName() + "(DISTINCT ...)");
    }
    Constant radix =
        Constant.ofPowerOfTen(isApproximate ? Opcode.DIGIT_GROUP_SIZE : LIMB_DIGIT_COUNT);
    Formula sum = sumLimb(limbs.get(0));
    for (Formula limb : limbs.subList(1, limbs.size())) {
      sum = sum.applyOpcode(Opcode.MULTIPLY, radix).applyOpcode(Opcode.ADD, sumLimb(limb));
    }
    sum = sum.applyOpcode(Opcode.DIVIDE, denominator);
    Formula count =
        createAggregate("count", 0, () -> limbs.get(0).toCall(FractionFunction.INTEGER));
    if (isApproximate) {
      // This recovers a sum such as 1/3 + 1/6 from its truncated terms.
      sum = sum.applyOpcode(Opcode.SIMPLIFY, count.applyOpcode(Opcode.DIVIDE, denominator));
    }
    if (!domain.isFinite()) {
      Formula infinity = term.applyOpcode(Opcode.NON_FINITE_OR, Constant.ZERO);
      sum =
          new Binary(
              Opcode.ADD,
              sum,
              createAggregate("sum", 0, () -> infinity.toCall(FractionFunction.DOUBLE)),
              new Domain(domain.denominator(), false, false));
    }
    return isAverage ? sum.applyOpcode(Opcode.DIVIDE, count) : sum;
  }

  /** Returns the integer part of {@code term}, and then its decimal places, each in a long. */
  private static List<Formula> splitDigitGroups(Formula term) {
    List<Formula> limbs = new ArrayList<>(List.of(term.applyOpcode(Opcode.TRUNCATE, Constant.ONE)));
    for (int number = 1; number <= DIGIT_GROUP_COUNT; number++) {
      limbs.add(term.applyOpcode(Opcode.DIGIT_GROUP, new Constant(BigDecimal.valueOf(number))));
    }
    return limbs;
  }

  /** Returns the limbs of the integer {@code term * denominator}, the highest first. */
  private static List<Formula> splitNumerator(Formula term, Constant denominator) {
    int digitCount = denominator.value().precision() - denominator.value().scale();
    int limbCount = 2 + Math.floorDiv(digitCount - HIGHEST_LIMB_SCALE - 1, LIMB_DIGIT_COUNT);
    Constant radix = Constant.ofPowerOfTen(LIMB_DIGIT_COUNT);
    List<Formula> limbs = new ArrayList<>();
    Formula rest =
        term.applyOpcode(Opcode.MULTIPLY, denominator).applyOpcode(Opcode.ROUND, Constant.ONE);
    while (limbs.size() < limbCount - 1) {
      limbs.add(0, rest.applyOpcode(Opcode.REMAINDER, radix));
      rest = rest.applyOpcode(Opcode.DIVIDE, radix).applyOpcode(Opcode.TRUNCATE, Constant.ONE);
    }
    limbs.add(0, rest);
    return limbs;
  }

  private Formula sumLimb(Formula limb) {
    return createAggregate("sum", 0, () -> limb.toCall(FractionFunction.INTEGER));
  }

  private Formula createAggregate(String name, int scale, Supplier<SqlExpression> operand) {
    return Operand.ofScale(
        scale,
        () ->
            rewriter
                .replaceChildren(call.withArguments(List.of()).withOrderKeys(List.of()))
                .withPath(List.of(name))
                .withArguments(List.of(new Item(operand.get()))));
  }
}
