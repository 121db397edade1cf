package dev.stagewrite.engine.fraction;

import java.sql.SQLException;
import java.util.Locale;
import java.util.function.Supplier;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBLogicalType;
import org.duckdb.DuckDBScalarFunctionBuilder;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/**
 * The SQL functions that evaluate a formula exactly, and differ in how they return its value.
 *
 * <p>The first argument is a constant program in postfix notation. Its tokens are decimal numbers,
 * the names of {@link Opcode}s, and {@code x1}, {@code x2} and so on for the other arguments, which
 * are integers, decimals or results of {@link #FRACTION}. For example, {@code round(amount / 3, 2)}
 * is {@code stagewrite_exact_double('x1 3 DIVIDE 0.01 ROUND', amount)}.
 */
public enum FractionFunction {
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

  /**
   * Adds all functions to the database of {@code connection}. {@code anyType} creates DuckDB's ANY.
   */
  public static void registerFunctions(
      DuckDBConnection connection, Supplier<DuckDBLogicalType> anyType) throws SQLException {
    for (FractionFunction function : values()) {
      try (DuckDBScalarFunctionBuilder builder = DuckDBFunctions.scalarFunction()) {
        builder
            .withName(function.getSqlName())
            .withParameter(DuckDBColumnType.VARCHAR)
            .withVarArgs(anyType.get())
            .withReturnType(function.returnType)
            .withVectorizedFunction(function::computeChunk)
            .register(connection);
      }
    }
    // The driver would otherwise keep an entry for each function of every closed engine.
    DuckDBDriver.clearFunctionsRegistry();
  }

  private void computeChunk(DuckDBDataChunkReader arguments, DuckDBWritableVector output) {
    if (arguments.rowCount() == 0) {
      return;
    }
    @Nullable Fraction[] values = Program.evaluateChunk(arguments);
    if (this == FRACTION) {
      writeFractions(values, output);
      return;
    }
    for (int row = 0; row < values.length; row++) {
      Fraction value = values[row];
      if (value == null) {
        output.setNull(row);
      } else if (this == DOUBLE) {
        output.setDouble(row, value.toDouble());
      } else if (value.isFinite() && value.getNumerator().bitLength() < HUGEINT_BITS) {
        output.setHugeInt(row, value.getNumerator());
      } else if (this == TRY_INTEGER) {
        output.setNull(row);
      } else {
        throw new EvaluationException(
            value.isFinite()
                ? "The exact value of a cast or sum needs more than 38 digits. Cast an operand to DOUBLE for floating-point arithmetic"
                : "Cannot cast "
                    + value.toDouble()
                    + " to an integer or DECIMAL: a divisor is 0. Divide by nullif(divisor, 0) to get NULL");
      }
    }
  }

  private static void writeFractions(@Nullable Fraction[] values, DuckDBWritableVector output) {
    @Nullable String[] texts = new String[values.length];
    for (int row = 0; row < values.length; row++) {
      Fraction value = values[row];
      texts[row] = value == null ? null : FractionCodec.encodeFraction(value);
    }
    output.setStrings(0, texts);
  }
}
