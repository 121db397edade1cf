package dev.stagewrite.engine.fraction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.sql.arithmetic.Rational;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
      String text = FractionCodec.encodeFraction(left);
      assertThat(toRational(FractionCodec.decodeFraction(text))).isEqualTo(toRational(left));
      assertThat(FractionCodec.encodeFraction(left.multiply(Fraction.of(6, 6)))).isEqualTo(text);
      assertThat(Integer.signum(text.compareTo(FractionCodec.encodeFraction(right))))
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
            .isEqualTo(
                Integer.signum(
                    FractionCodec.encodeFraction(left)
                        .compareTo(FractionCodec.encodeFraction(right))));
      }
    }
  }
}
