package dev.stagewrite.engine.fraction;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.duckdb.DuckDBColumnType;
import org.duckdb.StagewriteVector;
import org.jspecify.annotations.Nullable;

/** Evaluates the program of a {@link FractionFunction} for one chunk, one token at a time. */
final class Program {
  private static final Set<DuckDBColumnType> NARROW_TYPES =
      Set.of(DuckDBColumnType.INTEGER, DuckDBColumnType.BIGINT, DuckDBColumnType.DECIMAL);

  private Program() {}

  static FractionVector evaluateChunk(List<StagewriteVector> arguments, int rowCount) {
    Deque<FractionVector> stack = new ArrayDeque<>();
    String[] tokens = new String(arguments.get(0).getString(0), US_ASCII).split(" ", -1);
    for (int index = 0; index < tokens.length; index++) {
      String token = tokens[index];
      if (token.startsWith(FractionFunction.OPERAND_PREFIX)) {
        stack.push(readVector(arguments.get(Integer.parseInt(token.substring(1))), rowCount));
      } else if (isOpcode(token)) {
        FractionVector right = stack.pop();
        stack.getFirst().applyOpcode(Opcode.valueOf(token), right);
      } else if (index + 1 < tokens.length && isOpcode(tokens[index + 1])) {
        stack.getFirst().applyConstant(Opcode.valueOf(tokens[++index]), parseConstant(token));
      } else {
        stack.push(new FractionVector(rowCount, parseConstant(token)));
      }
    }
    return stack.pop();
  }

  private static boolean isOpcode(String token) {
    return Character.isUpperCase(token.charAt(0));
  }

  private static Fraction parseConstant(String token) {
    BigDecimal constant = new BigDecimal(token);
    return Fraction.of(constant.unscaledValue()).multiply(Fraction.ofPowerOfTen(-constant.scale()));
  }

  private static FractionVector readVector(StagewriteVector vector, int rowCount) {
    FractionVector narrowValues = readNarrowNumbers(vector, rowCount);
    if (narrowValues != null) {
      return narrowValues;
    }
    FractionVector values = new FractionVector(rowCount);
    if (vector.getType() != DuckDBColumnType.VARCHAR
        && vector.getType() != DuckDBColumnType.DOUBLE) {
      readNumbers(vector, rowCount, values);
      return values;
    }
    for (int row = 0; row < rowCount; row++) {
      if (!vector.isNull(row)) {
        values.setValue(
            row,
            vector.getType() == DuckDBColumnType.VARCHAR
                ? FractionCodec.decodeFraction(vector.getString(row))
                : convertSpecialValue(vector.getData().getDouble(Double.BYTES * row)));
      }
    }
    return values;
  }

  /** Reads signed integers or decimals of 4 or 8 bytes in bulk. Returns null for other vectors. */
  private static @Nullable FractionVector readNarrowNumbers(StagewriteVector vector, int rowCount) {
    if (!NARROW_TYPES.contains(vector.getType())
        || (vector.getWidthBytes() != Integer.BYTES && vector.getWidthBytes() != Long.BYTES)) {
      return null;
    }
    long[] numerators = new long[rowCount];
    if (vector.getWidthBytes() == Long.BYTES) {
      vector.getData().asLongBuffer().get(numerators);
    } else {
      int[] integers = new int[rowCount];
      vector.getData().asIntBuffer().get(integers);
      for (int row = 0; row < rowCount; row++) {
        numerators[row] = integers[row];
      }
    }
    FractionVector values =
        new FractionVector(
            numerators, Fraction.ofPowerOfTen(-vector.getScale()).getNarrowDenominator());
    for (int row = 0; vector.mayHaveNulls() && row < rowCount; row++) {
      if (vector.isNull(row)) {
        values.setNull(row);
      }
    }
    for (long numerator : numerators) {
      if (numerator == Long.MIN_VALUE) {
        return null;
      }
    }
    return values;
  }

  /** Reads integers or decimals. */
  private static void readNumbers(StagewriteVector vector, int rowCount, FractionVector values) {
    ByteBuffer data = vector.getData();
    int widthBytes = vector.getWidthBytes();
    boolean isUnsigned = vector.getType().name().startsWith("U");
    long mask = isUnsigned && widthBytes < Long.BYTES ? (1L << (Byte.SIZE * widthBytes)) - 1 : -1;
    Fraction unit = Fraction.ofPowerOfTen(-vector.getScale());
    for (int row = 0; row < rowCount; row++) {
      if (vector.isNull(row)) {
        continue;
      }
      int offset = widthBytes * row;
      long low =
          mask
              & switch (widthBytes) {
                case Byte.BYTES -> data.get(offset);
                case Short.BYTES -> data.getShort(offset);
                case Integer.BYTES -> data.getInt(offset);
                default -> data.getLong(offset);
              };
      long signWord = low >> (Long.SIZE - 1);
      long high =
          widthBytes > Long.BYTES ? data.getLong(offset + Long.BYTES) : isUnsigned ? 0 : signWord;
      if (high == signWord && (isUnsigned ? low >= 0 : low != Long.MIN_VALUE) && unit.isNarrow()) {
        values.setTerms(row, low, unit.getNarrowDenominator());
      } else {
        byte[] bytes = ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
        values.setValue(
            row,
            Fraction.of(
                isUnsigned ? new BigInteger(1, bytes) : new BigInteger(bytes),
                unit.getDenominator()));
      }
    }
  }

  private static Fraction convertSpecialValue(double value) {
    if (Double.isFinite(value) && value != 0) {
      throw new ArithmeticException("A DOUBLE operand must be 0, infinite or NaN, but is " + value);
    }
    return value == 0 ? Fraction.ZERO : Fraction.of((long) Math.signum(value), 0);
  }
}
