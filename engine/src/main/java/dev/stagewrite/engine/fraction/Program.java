package dev.stagewrite.engine.fraction;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBReadableVector;
import org.jspecify.annotations.Nullable;

/** Evaluates the program of a {@link FractionFunction} for one chunk, one token at a time. */
final class Program {
  /** A long holds every integer of this many digits. */
  private static final int LONG_DIGIT_COUNT = 18;

  private Program() {}

  /** Returns the value of each row of {@code arguments}, which must have at least one. */
  static @Nullable Fraction[] evaluateChunk(DuckDBDataChunkReader arguments) {
    int rowCount = (int) arguments.rowCount();
    Deque<@Nullable Fraction[]> stack = new ArrayDeque<>();
    for (String token : arguments.vector(0).getString(0).split(" ", -1)) {
      if (token.startsWith(FractionFunction.OPERAND_PREFIX)) {
        stack.push(readVector(arguments.vector(Integer.parseInt(token.substring(1))), rowCount));
      } else if (Character.isLetter(token.charAt(0))) {
        @Nullable Fraction[] right = stack.pop();
        applyOpcode(Opcode.valueOf(token), stack.getFirst(), right);
      } else {
        BigDecimal constant = new BigDecimal(token);
        stack.push(new Fraction[rowCount]);
        Arrays.fill(
            stack.getFirst(),
            getUnscaledValue(constant).multiply(Fraction.ofPowerOfTen(-constant.scale())));
      }
    }
    return stack.pop();
  }

  /** Stores the results in {@code leftValues}. */
  private static void applyOpcode(
      Opcode opcode, @Nullable Fraction[] leftValues, @Nullable Fraction[] rightValues) {
    for (int row = 0; row < leftValues.length; row++) {
      Fraction left = leftValues[row];
      Fraction right = rightValues[row];
      leftValues[row] = left == null || right == null ? null : opcode.applyOperation(left, right);
    }
  }

  private static @Nullable Fraction[] readVector(DuckDBReadableVector vector, int rowCount) {
    @Nullable Fraction[] values = new Fraction[rowCount];
    Fraction unit = null;
    for (int row = 0; row < rowCount; row++) {
      if (vector.isNull(row)) {
        continue;
      }
      values[row] =
          switch (vector.getType()) {
            case TINYINT -> Fraction.of(vector.getByte(row), 1);
            case SMALLINT -> Fraction.of(vector.getShort(row), 1);
            case INTEGER -> Fraction.of(vector.getInt(row), 1);
            case BIGINT -> Fraction.of(vector.getLong(row), 1);
            case HUGEINT -> Fraction.of(vector.getHugeInt(row));
            case UTINYINT -> Fraction.of(vector.getUint8(row), 1);
            case USMALLINT -> Fraction.of(vector.getUint16(row), 1);
            case UINTEGER -> Fraction.of(vector.getUint32(row), 1);
            case UBIGINT -> Fraction.of(vector.getUint64(row));
            case UHUGEINT -> Fraction.of(vector.getUHugeInt(row));
            case VARCHAR -> FractionCodec.decodeFraction(vector.getString(row));
            case DOUBLE -> convertSpecialValue(vector.getDouble(row));
            default -> {
              BigDecimal decimal = vector.getBigDecimal(row);
              unit = unit == null ? Fraction.ofPowerOfTen(-decimal.scale()) : unit;
              yield getUnscaledValue(decimal).multiply(unit);
            }
          };
    }
    return values;
  }

  private static Fraction getUnscaledValue(BigDecimal decimal) {
    return decimal.precision() <= LONG_DIGIT_COUNT
        ? Fraction.of(decimal.scaleByPowerOfTen(decimal.scale()).longValue(), 1)
        : Fraction.of(decimal.unscaledValue(), BigInteger.ONE);
  }

  private static Fraction convertSpecialValue(double value) {
    if (Double.isFinite(value) && value != 0) {
      throw new EvaluationException("A DOUBLE operand must be 0, infinite or NaN, but is " + value);
    }
    return value == 0 ? Fraction.ZERO : Fraction.of((long) Math.signum(value), 0);
  }
}
