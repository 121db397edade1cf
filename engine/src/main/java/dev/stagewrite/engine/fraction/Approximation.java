package dev.stagewrite.engine.fraction;

import java.util.Arrays;
import java.util.Set;

/**
 * A double for each row of a chunk, and a bound on its distance from the exact value. A NULL or
 * non-finite value has no finite bound, and so decides nothing.
 */
final class Approximation {
  /** The operations of {@link #applyOpcode}. */
  static final Set<Opcode> OPCODES =
      Set.of(Opcode.ADD, Opcode.SUBTRACT, Opcode.MULTIPLY, Opcode.DIVIDE, Opcode.SIMPLIFY);

  /** Exceeds the relative error of four rounded operations. */
  private static final double RELATIVE_ERROR = 0x1p-50;

  /** Exceeds the error of an underflow, and keeps the products of bounds normal. */
  private static final double ABSOLUTE_ERROR = 0x1p-500;

  /** Covers the rounding in the computation of a bound itself. */
  private static final double BOUND_FACTOR = 1 + 0x1p-40;

  private final double[] values;
  private final double[] errors;

  private Approximation(double[] values) {
    this.values = values;
    errors = new double[values.length];
    Arrays.setAll(errors, row -> widenError(0, values[row]));
  }

  static Approximation of(FractionVector vector, int rowCount) {
    double[] values = new double[rowCount];
    for (int row = 0; row < rowCount; row++) {
      if (vector.isNarrow(row)) {
        values[row] = (double) vector.getNumerator(row) / vector.getDenominator(row);
      } else {
        Fraction value = vector.getValue(row);
        values[row] =
            value == null || value.getDenominator().bitLength() > Double.MAX_EXPONENT
                ? Double.NaN
                : value.getNumerator().doubleValue() / value.getDenominator().doubleValue();
      }
    }
    return new Approximation(values);
  }

  static Approximation ofConstant(Fraction constant, int rowCount) {
    double[] values = new double[rowCount];
    Arrays.fill(values, constant.toDouble());
    return new Approximation(values);
  }

  private static double widenError(double error, double value) {
    return error * BOUND_FACTOR + Math.abs(value) * RELATIVE_ERROR + ABSOLUTE_ERROR;
  }

  /** Replaces each value by its result, and returns this object. */
  Approximation applyOpcode(Opcode opcode, Approximation right) {
    for (int row = 0; row < values.length; row++) {
      double value = values[row];
      double error = errors[row];
      double operand = right.values[row];
      double magnitude = Math.abs(operand);
      double operandError = right.errors[row];
      switch (opcode) {
        case ADD, SUBTRACT -> {
          value += opcode == Opcode.ADD ? operand : -operand;
          error += operandError;
        }
        case MULTIPLY -> {
          error = error * (magnitude + operandError) + Math.abs(value) * operandError;
          value *= operand;
        }
        case DIVIDE -> {
          value = magnitude > 2 * operandError ? value / operand : Double.NaN;
          error = (error + Math.abs(value) * operandError) / (magnitude - operandError);
        }
        case SIMPLIFY -> error += magnitude + operandError;
        default -> throw new IllegalArgumentException("opcode=" + opcode + " has no approximation");
      }
      values[row] = value;
      errors[row] = widenError(error, value);
    }
    return this;
  }

  /** Returns -1 or 1 for each value whose sign is certain, and NULL for the others. */
  FractionVector decideSigns() {
    FractionVector signs = new FractionVector(values.length);
    for (int row = 0; row < values.length; row++) {
      if (Math.abs(values[row]) > errors[row]) {
        signs.setTerms(row, values[row] < 0 ? -1 : 1, 1);
      }
    }
    return signs;
  }

  /** Rounds to a multiple of {@code 1 / scale}. A row whose result is uncertain is NULL. */
  FractionVector decideRounding(Opcode opcode, long scale) {
    boolean isNearest = opcode == Opcode.ROUND || opcode == Opcode.ROUND_EVEN;
    FractionVector results = new FractionVector(values.length);
    for (int row = 0; row < values.length; row++) {
      double value = values[row] * scale;
      double error = widenError(errors[row] * scale, Math.abs(value) + 1);
      // The result is the same for all values in the open unit interval around center.
      double center = isNearest ? Math.rint(value) : Math.floor(value) + 0.5;
      if (Math.abs(value - center) + error < 0.5) {
        boolean isUp = opcode == Opcode.CEILING || (opcode == Opcode.TRUNCATE && center < 0);
        results.setTerms(row, (long) (isUp ? Math.ceil(center) : Math.floor(center)), scale);
      }
    }
    return results;
  }
}
