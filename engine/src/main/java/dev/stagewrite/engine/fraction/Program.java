package dev.stagewrite.engine.fraction;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.duckdb.DuckDBColumnType;
import org.duckdb.StagewriteVector;
import org.jspecify.annotations.Nullable;

/** Evaluates the program of a {@link FractionFunction} for one chunk, one operation at a time. */
final class Program {
  private static final Set<DuckDBColumnType> NARROW_TYPES =
      Set.of(DuckDBColumnType.INTEGER, DuckDBColumnType.BIGINT, DuckDBColumnType.DECIMAL);

  private final int rowCount;

  /** The rows whose operands are read as NULL, which costs no arithmetic. */
  private final BitSet skippedRows;

  private sealed interface Node {}

  private record Operand(StagewriteVector vector) implements Node {}

  private record Constant(Fraction value) implements Node {}

  /** {@code hasSimplify} tells whether an {@link Approximation} of it can avoid a SIMPLIFY. */
  private record Operation(Opcode opcode, Node left, Node right, boolean hasSimplify)
      implements Node {}

  private Program(int rowCount, BitSet skippedRows) {
    this.rowCount = rowCount;
    this.skippedRows = skippedRows;
  }

  static FractionVector evaluateChunk(List<StagewriteVector> arguments, int rowCount) {
    Deque<Node> stack = new ArrayDeque<>();
    for (String token : new String(arguments.get(0).getString(0), US_ASCII).split(" ", -1)) {
      if (token.startsWith(FractionFunction.OPERAND_PREFIX)) {
        stack.push(new Operand(arguments.get(Integer.parseInt(token.substring(1)))));
      } else if (isOpcode(token)) {
        Opcode opcode = Opcode.valueOf(token);
        Node right = stack.pop();
        Node left = stack.pop();
        stack.push(
            new Operation(
                opcode,
                left,
                right,
                Approximation.OPCODES.contains(opcode)
                    && (opcode == Opcode.SIMPLIFY || hasSimplify(left) || hasSimplify(right))));
      } else {
        stack.push(new Constant(parseConstant(token)));
      }
    }
    return new Program(rowCount, new BitSet()).evaluateNode(stack.pop());
  }

  private static boolean hasSimplify(Node node) {
    return node instanceof Operation operation && operation.hasSimplify();
  }

  private FractionVector evaluateNode(Node node) {
    if (node instanceof Constant constant) {
      return new FractionVector(rowCount, constant.value());
    } else if (node instanceof Operand operand) {
      FractionVector values = readVector(operand.vector(), rowCount);
      skippedRows.stream().forEach(values::setNull);
      return values;
    }
    Operation operation = (Operation) node;
    FractionVector decided = decideRows(operation);
    if (decided == null) {
      return applyOperation(operation);
    }
    BitSet decidedRows = (BitSet) skippedRows.clone();
    IntStream.range(0, rowCount).filter(decided::isNarrow).forEach(decidedRows::set);
    if (decidedRows.cardinality() < rowCount) {
      FractionVector exact = new Program(rowCount, decidedRows).applyOperation(operation);
      for (int row = decidedRows.nextClearBit(0);
          row < rowCount;
          row = decidedRows.nextClearBit(row + 1)) {
        Fraction value = exact.getValue(row);
        if (value != null) {
          decided.setValue(row, value);
        }
      }
    }
    return decided;
  }

  private FractionVector applyOperation(Operation operation) {
    FractionVector values = evaluateNode(operation.left());
    if (operation.right() instanceof Constant constant) {
      values.applyConstant(operation.opcode(), constant.value());
    } else {
      values.applyOpcode(operation.opcode(), evaluateNode(operation.right()));
    }
    return values;
  }

  /**
   * Returns the results that floating point proves, and NULL for the other rows. Returns null
   * unless {@code operation} rounds or compares the result of a SIMPLIFY, which takes microseconds.
   */
  private @Nullable FractionVector decideRows(Operation operation) {
    if (!hasSimplify(operation.left()) && !hasSimplify(operation.right())) {
      return null;
    }
    return switch (operation.opcode()) {
      case COMPARE ->
          approximateNode(operation.left())
              .applyOpcode(Opcode.SUBTRACT, approximateNode(operation.right()))
              .decideSigns();
      case ROUND, ROUND_EVEN, TRUNCATE, FLOOR, CEILING ->
          operation.right() instanceof Constant unit
                  && unit.value().isNarrow()
                  && unit.value().getNarrowNumerator() == 1
              ? approximateNode(operation.left())
                  .decideRounding(operation.opcode(), unit.value().getNarrowDenominator())
              : null;
      default -> null;
    };
  }

  private Approximation approximateNode(Node node) {
    if (node instanceof Constant constant) {
      return Approximation.ofConstant(constant.value(), rowCount);
    }
    return node instanceof Operation operation && Approximation.OPCODES.contains(operation.opcode())
        ? approximateNode(operation.left())
            .applyOpcode(operation.opcode(), approximateNode(operation.right()))
        : Approximation.of(evaluateNode(node), rowCount);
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
