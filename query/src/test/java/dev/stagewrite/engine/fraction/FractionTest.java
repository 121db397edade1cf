package dev.stagewrite.engine.fraction;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.sql.arithmetic.Rational;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FractionTest {
  private final Random random = new Random(1);

  /** Most values are near a power of two, where a long overflows and an encoded term grows. */
  private BigInteger createInteger() {
    int bitCount = random.nextInt(random.nextInt(10) == 0 ? 500 : 66);
    return random.nextBoolean()
        ? new BigInteger(bitCount, random)
        : BigInteger.ONE.shiftLeft(bitCount).subtract(BigInteger.valueOf(random.nextInt(2)));
  }

  private Fraction createFraction() {
    return Fraction.of(
        random.nextBoolean() ? createInteger() : createInteger().negate(),
        createInteger().max(BigInteger.ONE));
  }

  private static Rational toRational(Fraction value) {
    return new Rational(value.getNumerator(), value.getDenominator());
  }

  private static String encodeFraction(Fraction value) {
    FractionCodec codec = new FractionCodec();
    codec.encodeFraction(value);
    return new String(codec.getBytes(), 0, codec.getLength(), US_ASCII);
  }

  /** Returns a right operand that the rewrite rule can give {@code opcode}. */
  private Fraction createOperand(Opcode opcode) {
    return switch (opcode) {
      case ROUND, ROUND_EVEN, TRUNCATE, FLOOR, CEILING ->
          Fraction.ofPowerOfTen(2 - random.nextInt(21));
      case DIGIT_GROUP -> Fraction.of(1 + random.nextInt(2), 1);
      default -> createFraction();
    };
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"STRICT_DIVIDE", "MOVE_POINT_LEFT", "SIMPLIFY"})
  void vectorsComputeAsFractionsDo(Opcode opcode) {
    int rowCount = 10_000;
    FractionVector values = new FractionVector(rowCount);
    FractionVector operands = new FractionVector(rowCount);
    String[] expected = new String[rowCount];
    for (int row = 0; row < rowCount; row++) {
      Fraction left = createFraction();
      Fraction right = createOperand(opcode);
      values.setValue(row, left);
      operands.setValue(row, right);
      expected[row] = encodeFraction(opcode.applyOperation(left, right));
    }
    values.applyOpcode(opcode, operands);
    assertThat(IntStream.range(0, rowCount).mapToObj(row -> encodeFraction(values.getValue(row))))
        .containsExactly(expected);
  }

  /** Returns a term of at most {@code bitCount} bits, which is often the greatest one. */
  private long createTerm(int bitCount) {
    return (random.nextInt(4) == 0 ? -1L : random.nextLong()) >>> (Long.SIZE - bitCount);
  }

  private FractionVector createNarrowVector(int rowCount) {
    int numeratorBitCount = 1 + random.nextInt(63);
    int denominatorBitCount = 1 + random.nextInt(63);
    FractionVector values = new FractionVector(rowCount);
    for (int row = 0; row < rowCount; row++) {
      values.setTerms(
          row,
          (random.nextBoolean() ? 1 : -1) * createTerm(numeratorBitCount),
          random.nextInt(5) == 0 ? 0 : Math.max(1, createTerm(denominatorBitCount)));
    }
    return values;
  }

  private static List<String> encodeRows(int rowCount, IntFunction<@Nullable Fraction> values) {
    return IntStream.range(0, rowCount)
        .mapToObj(values)
        .map(value -> value == null ? "NULL" : encodeFraction(value))
        .toList();
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "MULTIPLY",
        "DIVIDE",
        "ROUND",
        "TRUNCATE",
        "DIGIT_GROUP",
        "FINITE_OR",
        "NON_FINITE_OR"
      })
  void narrowChunksComputeAsFractionsDo(Opcode opcode) {
    int rowCount = 4;
    int bulkCount = 0;
    for (int round = 0; round < 4000; round++) {
      FractionVector values = createNarrowVector(rowCount);
      Fraction constant = createOperand(opcode);
      boolean isConstant = round % 2 == 0 || (opcode != Opcode.MULTIPLY && opcode != Opcode.DIVIDE);
      FractionVector operands =
          isConstant ? new FractionVector(rowCount, constant) : createNarrowVector(rowCount);
      List<String> expected =
          encodeRows(
              rowCount,
              row -> {
                Fraction left = values.getValue(row);
                Fraction right = operands.getValue(row);
                return left == null || right == null ? null : opcode.applyOperation(left, right);
              });
      if (isConstant) {
        bulkCount += values.applyConstant(opcode, constant) ? 1 : 0;
      } else {
        values.applyOpcode(opcode, operands);
      }
      assertThat(encodeRows(rowCount, values::getValue)).isEqualTo(expected);
    }
    assertThat(bulkCount).isGreaterThan(200);
  }

  @Test
  void encodesTermsAsFractions() {
    FractionVector values = createNarrowVector(1000);
    FractionCodec codec = new FractionCodec();
    for (int row = 0; row < 1000; row++) {
      long denominator = Math.max(1, values.getDenominator(row));
      codec.encodeTerms(values.getNumerator(row), denominator);
      assertThat(new String(codec.getBytes(), 0, codec.getLength(), US_ASCII))
          .isEqualTo(encodeFraction(Fraction.of(values.getNumerator(row), denominator)));
    }
  }

  @Test
  void computesAnInvoiceLineWithoutObjects() {
    FractionVector line = new FractionVector(1, Fraction.of(99_999_999, 100));
    assertThat(
            line.applyOpcode(
                Opcode.MULTIPLY, new FractionVector(1, Fraction.of(108_491_234, 100_000_000))))
        .isZero();
    assertThat(line.applyOpcode(Opcode.DIVIDE, new FractionVector(1, Fraction.of(31, 1)))).isZero();
    assertThat(line.applyOpcode(Opcode.ADD, new FractionVector(1, Fraction.of(495, 100)))).isZero();
    assertThat(line.applyOpcode(Opcode.ROUND, new FractionVector(1, Fraction.of(1, 10_000))))
        .isZero();
    assertThat(line.applyOpcode(Opcode.DIGIT_GROUP, new FractionVector(1, Fraction.ONE))).isZero();
    assertThat(line.getNumerator(0)).isEqualTo(121_900_000_000_000L);
  }

  @Test
  void computesAsBigIntegersDo() {
    for (int index = 0; index < 10_000; index++) {
      Fraction left = createFraction();
      Fraction right = createFraction();
      Rational expectedLeft = toRational(left);
      Rational expectedRight = toRational(right);
      assertThat(toRational(left.add(right))).isEqualTo(expectedLeft.add(expectedRight));
      assertThat(toRational(left.subtract(right))).isEqualTo(expectedLeft.subtract(expectedRight));
      assertThat(toRational(left.multiply(right))).isEqualTo(expectedLeft.multiply(expectedRight));
      assertThat(left.toDouble()).isEqualTo(expectedLeft.toDouble());
      if (right.getSign() != 0) {
        assertThat(toRational(left.divide(right))).isEqualTo(expectedLeft.divide(expectedRight));
      }
    }
  }

  @Test
  void encodedTextIsCanonicalAndKeepsTheOrder() {
    for (int index = 0; index < 10_000; index++) {
      Fraction left = createFraction();
      Fraction right = random.nextBoolean() ? createFraction() : left.add(createFraction());
      String text = encodeFraction(left);
      assertThat(toRational(FractionCodec.decodeFraction(text.getBytes(US_ASCII))))
          .isEqualTo(toRational(left));
      assertThat(encodeFraction(left.multiply(Fraction.of(6, 6)))).isEqualTo(text);
      assertThat(Integer.signum(text.compareTo(encodeFraction(right))))
          .isEqualTo(toRational(left).compareTo(toRational(right)));
    }
  }

  @Test
  void zeroDivisorsBehaveAsInFloatingPointArithmetic() {
    List<Fraction> values =
        IntStream.of(-4, -1, 0, 1, 4)
            .boxed()
            .flatMap(numerator -> Stream.of(Fraction.of(numerator, 0), Fraction.of(numerator, 2)))
            .toList();
    for (Fraction left : values) {
      for (Fraction right : values) {
        double first = left.toDouble();
        double second = right.toDouble();
        // Adding 0.0 removes the sign of a zero.
        assertThat(
                Stream.of(
                        left.add(right),
                        left.subtract(right),
                        left.multiply(right),
                        left.divide(right),
                        left.computeRemainder(right))
                    .map(Fraction::toDouble))
            .as("%s and %s", first, second)
            .containsExactly(
                first + second,
                first - second,
                first * second + 0.0,
                first / second + 0.0,
                first % second + 0.0);
        assertThat(left.compareValue(right))
            .isEqualTo(Double.compare(first, second))
            .isEqualTo(Integer.signum(encodeFraction(left).compareTo(encodeFraction(right))));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"ROUND", "ROUND_EVEN", "TRUNCATE", "FLOOR", "CEILING", "COMPARE"})
  void approximationsDecideAsFractionsDo(Opcode decision) {
    int decidedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      // The result is a tie or a multiple of 1/100, or lies beside one.
      Fraction offset =
          Fraction.ofPowerOfTen(-random.nextInt(25))
              .multiply(Fraction.of(random.nextInt(3) - 1, 1));
      Fraction result = Fraction.of(random.nextInt() >> random.nextInt(32), 200).add(offset);
      Fraction summand = round % 2 == 0 ? createFraction() : Fraction.of(random.nextInt(1000), 7);
      Fraction factor = createFraction();
      Fraction divisor = createFraction();
      Fraction start = result.subtract(summand).multiply(divisor).divide(factor);
      Approximation approximation =
          Approximation.of(new FractionVector(1, start), 1)
              .applyOpcode(Opcode.MULTIPLY, Approximation.of(new FractionVector(1, factor), 1))
              .applyOpcode(Opcode.DIVIDE, Approximation.ofConstant(divisor, 1))
              .applyOpcode(Opcode.ADD, Approximation.ofConstant(summand, 1));
      boolean isSign = decision == Opcode.COMPARE;
      Fraction actual =
          (isSign ? approximation.decideSigns() : approximation.decideRounding(decision, 100))
              .getValue(0);
      if (actual != null) {
        decidedCount++;
        Fraction exact = start.multiply(factor).divide(divisor).add(summand);
        assertThat(encodeFraction(actual))
            .isEqualTo(
                encodeFraction(
                    decision.applyOperation(exact, isSign ? Fraction.ZERO : Fraction.of(1, 100))));
      }
    }
    assertThat(decidedCount).isBetween(5_000, 19_990);
  }
}
