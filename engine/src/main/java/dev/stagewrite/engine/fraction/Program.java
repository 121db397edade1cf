package dev.stagewrite.engine.fraction;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.duckdb.DuckDBColumnType;
import org.duckdb.StagewriteVector;

/** Evaluates the program of a {@link FractionFunction} for one chunk, one token at a time. */
final class Program {
  private Program() {}

  static FractionVector evaluateChunk(List<StagewriteVector> arguments, int rowCount) {
    Deque<FractionVector> stack = new ArrayDeque<>();
    for (String token : new String(arguments.get(0).getString(0), US_ASCII).split(" ", -1)) {
      if (token.startsWith(FractionFunction.OPERAND_PREFIX)) {
        stack.push(readVector(arguments.get(Integer.parseInt(token.substring(1))), rowCount));
      } else if (Character.isLetter(token.charAt(0))) {
        FractionVector right = stack.pop();
        stack.getFirst().applyOpcode(Opcode.valueOf(token), right);
      } else {
        BigDecimal constant = new BigDecimal(token);
        stack.push(
            new FractionVector(
                rowCount,
                Fraction.of(constant.unscaledValue())
                    .multiply(Fraction.ofPowerOfTen(-constant.scale()))));
      }
    }
    return stack.pop();
  }

  private static FractionVector readVector(StagewriteVector vector, int rowCount) {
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
