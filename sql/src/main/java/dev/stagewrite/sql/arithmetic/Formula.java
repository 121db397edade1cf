package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.engine.fraction.FractionFunction;
import dev.stagewrite.engine.fraction.Opcode;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The exact value of an expression, as a tree that a {@link FractionFunction} can evaluate. */
sealed interface Formula {
  Domain domain();

  /**
   * What holds for all values of a formula.
   *
   * @param denominator makes each finite value an integer; null if the divisors vary
   * @param isFinite false if a divisor can be 0
   * @param isRounded whether the expression's DOUBLE is the one nearest to the exact value
   */
  record Domain(@Nullable BigInteger denominator, boolean isFinite, boolean isRounded) {
    static final Domain UNKNOWN = new Domain(null, false, false);

    static Domain ofScale(int scale) {
      return new Domain(BigInteger.TEN.pow(Math.max(0, scale)), true, true);
    }

    /** Returns the domain of a value that is any one of {@code formulas}. */
    static Domain ofAny(List<Formula> formulas) {
      return formulas.stream().map(Formula::domain).reduce(ofScale(0), Domain::mergeDomain);
    }

    private Domain mergeDomain(Domain other) {
      return new Domain(
          denominator == null || other.denominator == null
              ? null
              : denominator.divide(denominator.gcd(other.denominator)).multiply(other.denominator),
          isFinite && other.isFinite,
          isRounded && other.isRounded);
    }
  }

  /** A number. */
  record Constant(BigDecimal value) implements Formula {
    static final Constant ZERO = new Constant(BigDecimal.ZERO);
    static final Constant ONE = new Constant(BigDecimal.ONE);

    static Constant ofPowerOfTen(int exponent) {
      return new Constant(BigDecimal.ONE.scaleByPowerOfTen(exponent));
    }

    @Override
    public Domain domain() {
      return Domain.ofScale(value.scale());
    }
  }

  /**
   * A value that DuckDB computes.
   *
   * @param sql also requests the columns and keys that the SQL reads, so only a user may call it
   * @param isEncoded whether the value is a result of {@link FractionFunction#FRACTION}
   */
  record Operand(Supplier<SqlExpression> sql, boolean isEncoded, Domain domain) implements Formula {
    static Operand ofScale(int scale, Supplier<SqlExpression> sql) {
      return new Operand(sql, false, Domain.ofScale(scale));
    }
  }

  /** An operation on two values. */
  record Binary(Opcode opcode, Formula left, Formula right, Domain domain) implements Formula {}

  /** Returns a value that {@code construct} has reduced to a DOUBLE. Using it refuses the query. */
  static Formula ofUnsupported(String construct) {
    return new Operand(
        () -> {
          throw Refusals.createRefusal(construct);
        },
        true,
        Domain.UNKNOWN);
  }

  default Formula applyOpcode(Opcode opcode, Formula right) {
    return new Binary(opcode, this, right, deriveDomain(opcode, right));
  }

  private Domain deriveDomain(Opcode opcode, Formula right) {
    Domain common = Domain.ofAny(List.of(this, right));
    return switch (opcode) {
      case MULTIPLY -> scaleDomain(right.domain().denominator(), common.isFinite());
      case DIVIDE, STRICT_DIVIDE ->
          right instanceof Constant divisor && divisor.value().signum() != 0
              ? scaleDomain(
                  divisor
                      .value()
                      .movePointRight(Math.max(0, divisor.value().scale()))
                      .toBigInteger()
                      .abs(),
                  common.isFinite())
              : Domain.UNKNOWN;
      case ROUND, ROUND_EVEN, TRUNCATE, FLOOR, CEILING ->
          new Domain(right.domain().denominator(), common.isFinite(), true);
      case ADD, SUBTRACT, ABSOLUTE_DIFFERENCE ->
          new Domain(common.denominator(), common.isFinite(), false);
      case REMAINDER -> new Domain(common.denominator(), false, false);
      default -> Domain.UNKNOWN;
    };
  }

  private Domain scaleDomain(@Nullable BigInteger factor, boolean isFinite) {
    BigInteger denominator = domain().denominator();
    return new Domain(
        denominator == null || factor == null ? null : denominator.multiply(factor),
        isFinite,
        false);
  }

  /** Returns SQL for text that has this value, and that compares as this value does. */
  default SqlExpression toFraction() {
    return this instanceof Operand operand && operand.isEncoded()
        ? operand.sql().get()
        : toCall(FractionFunction.FRACTION);
  }

  default SqlExpression toCall(FractionFunction function) {
    StringJoiner program = new StringJoiner(" ");
    List<SqlExpression> arguments = new ArrayList<>();
    appendTokens(program, arguments);
    arguments.add(0, Literal.ofString(program.toString()));
    return new Call(function.getSqlName(), arguments);
  }

  private void appendTokens(StringJoiner program, List<SqlExpression> arguments) {
    if (this instanceof Binary binary) {
      binary.left().appendTokens(program, arguments);
      binary.right().appendTokens(program, arguments);
      program.add(binary.opcode().name());
    } else if (this instanceof Operand operand) {
      arguments.add(operand.sql().get());
      program.add(FractionFunction.OPERAND_PREFIX + arguments.size());
    } else {
      program.add(((Constant) this).value().toString());
    }
  }
}
