package dev.stagewrite.engine.fraction;

import java.math.BigInteger;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBConnection;
import org.duckdb.StagewriteScalarFunction;
import org.duckdb.StagewriteVector;
import org.jspecify.annotations.Nullable;

/**
 * The SQL functions that evaluate a formula exactly, and differ in how they return its value.
 *
 * <p>The first argument is a constant program in postfix notation. Its tokens are decimal numbers,
 * the names of {@link Opcode}s, and {@code x1}, {@code x2} and so on for the other arguments, which
 * are integers, decimals or results of {@link #FRACTION}. For example, {@code round(amount / 3, 2)}
 * is {@code stagewrite_exact_double('x1 3 DIVIDE 0.01 ROUND', amount)}.
 */
public enum FractionFunction implements StagewriteScalarFunction {
  /** Returns the nearest DOUBLE. */
  DOUBLE(DuckDBColumnType.DOUBLE),
  /** Returns an integral value as a HUGEINT, and fails if it is out of range or not finite. */
  INTEGER(DuckDBColumnType.HUGEINT),
  /** Returns NULL where {@link #INTEGER} fails. */
  TRY_INTEGER(DuckDBColumnType.HUGEINT),
  /** Returns text that has the whole value, and that compares as the value does. */
  FRACTION(DuckDBColumnType.VARCHAR);

  /** Precedes the index of an argument in a program. */
  public static final String OPERAND_PREFIX = "x";

  private static final int HUGEINT_BITS = 128;

  private final DuckDBColumnType returnType;

  FractionFunction(DuckDBColumnType returnType) {
    this.returnType = returnType;
  }

  /** Returns the name by which SQL calls the function. */
  public String getSqlName() {
    return "stagewrite_exact_" + name().toLowerCase(Locale.ROOT);
  }

  /** Adds all functions to the database of {@code connection}. */
  public static void registerFunctions(DuckDBConnection connection) throws SQLException {
    for (FractionFunction function : values()) {
      function.registerFunction(connection, function.getSqlName(), function.returnType);
    }
  }

  @Override
  public void computeChunk(
      List<StagewriteVector> arguments, int rowCount, StagewriteVector output) {
    FractionVector values = Program.evaluateChunk(arguments, rowCount);
    FractionCodec codec = new FractionCodec();
    if (this != FRACTION) {
      output.getData().asLongBuffer().put(encodeNarrowValues(values, rowCount));
    }
    for (int row = 0; row < rowCount; row++) {
      if (!values.isNarrow(row)) {
        writeValue(output, row, values.getValue(row), codec);
      } else if (this == FRACTION) {
        codec.encodeTerms(values.getNumerator(row), values.getDenominator(row));
        output.setString(row, codec.getBytes(), codec.getLength());
      }
    }
  }

  /** Returns the words of a vector of numbers. Those of the rows that are not narrow are 0. */
  private long[] encodeNarrowValues(FractionVector values, int rowCount) {
    long[] words = new long[this == DOUBLE ? rowCount : 2 * rowCount];
    for (int row = 0; row < rowCount; row++) {
      if (values.isNarrow(row) && this == DOUBLE) {
        words[row] =
            Double.doubleToRawLongBits(
                Fraction.toDouble(values.getNumerator(row), values.getDenominator(row)));
      } else if (values.isNarrow(row)) {
        words[2 * row] = values.getNumerator(row);
        words[2 * row + 1] = values.getNumerator(row) >> (Long.SIZE - 1);
      }
    }
    return words;
  }

  private void writeValue(
      StagewriteVector output, int row, @Nullable Fraction value, FractionCodec codec) {
    if (value == null) {
      output.setNull(row);
    } else if (this == FRACTION) {
      codec.encodeFraction(value);
      output.setString(row, codec.getBytes(), codec.getLength());
    } else if (this == DOUBLE) {
      output.getData().putDouble(Double.BYTES * row, value.toDouble());
    } else if (value.isFinite() && value.getNumerator().bitLength() < HUGEINT_BITS) {
      BigInteger integer = value.getNumerator();
      writeInteger(output, row, integer.shiftRight(Long.SIZE).longValue(), integer.longValue());
    } else if (this == TRY_INTEGER) {
      output.setNull(row);
    } else {
      throw new ArithmeticException(
          value.isFinite()
              ? "The exact value of a cast or sum needs more than 38 digits. Cast an operand to DOUBLE for floating-point arithmetic"
              : "Cannot cast "
                  + value.toDouble()
                  + " to an integer or DECIMAL: a divisor is 0. Divide by nullif(divisor, 0) to get NULL");
    }
  }

  private static void writeInteger(StagewriteVector output, int row, long high, long low) {
    int offset = HUGEINT_BITS / Byte.SIZE * row;
    output.getData().putLong(offset, low).putLong(offset + Long.BYTES, high);
  }
}
