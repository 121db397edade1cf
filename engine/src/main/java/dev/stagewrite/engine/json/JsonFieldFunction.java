package dev.stagewrite.engine.json;

import static dev.stagewrite.engine.StringLayout.MAXIMUM_INLINE_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBConnection;
import org.duckdb.StagewriteScalarFunction;
import org.duckdb.StagewriteVector;

/**
 * SQL functions of a constant path, such as {@code 'device.id'}, and a JSON text. Each returns what
 * DuckDB's {@code ->>} would give, or NULL where only that operator can tell.
 */
public enum JsonFieldFunction implements StagewriteScalarFunction {
  /** Returns a string without escapes or an integer, if its text fits into a vector's entry. */
  TEXT(DuckDBColumnType.VARCHAR),

  /** Returns an integer that a DOUBLE holds exactly. */
  INTEGER(DuckDBColumnType.BIGINT);

  private static final int MAXIMUM_DIGIT_COUNT = 15;

  /** Bounds the heap. */
  private static final int MAXIMUM_TEXT_BYTES = 1 << 16;

  /**
   * Once DuckDB must parse this many more texts than it is spared, it gets the rest of the chunk.
   */
  private static final int MAXIMUM_MISS_SURPLUS = 32;

  private static final long NO_INTEGER = Long.MIN_VALUE;

  private final DuckDBColumnType returnType;

  JsonFieldFunction(DuckDBColumnType returnType) {
    this.returnType = returnType;
  }

  /** Returns the name by which SQL calls the function. */
  public String getSqlName() {
    return "stagewrite_json_" + name().toLowerCase(Locale.ROOT);
  }

  /** Adds all functions to the database of {@code connection}. */
  public static void registerFunctions(DuckDBConnection connection) throws SQLException {
    for (JsonFieldFunction function : values()) {
      function.registerFunction(connection, function.getSqlName(), function.returnType);
    }
  }

  @Override
  public void computeChunk(
      List<StagewriteVector> arguments, int rowCount, StagewriteVector output) {
    StagewriteVector texts = arguments.get(1);
    int row = 0;
    if (texts.getType() == DuckDBColumnType.VARCHAR && !arguments.get(0).isNull(0)) {
      JsonFieldFinder finder =
          new JsonFieldFinder(
              List.of(new String(arguments.get(0).getString(0), UTF_8).split("\\.", -1)));
      byte[] bytes = new byte[0];
      for (int missSurplus = 0; row < rowCount && missSurplus < MAXIMUM_MISS_SURPLUS; row++) {
        if (texts.isNull(row)) {
          output.setNull(row);
          continue;
        }
        int length = texts.getStringLength(row);
        boolean isFound = false;
        if (length >= 0 && length <= MAXIMUM_TEXT_BYTES) {
          if (bytes.length < length + JsonFieldFinder.PADDING_BYTES) {
            bytes = new byte[2 * length + JsonFieldFinder.PADDING_BYTES];
          }
          texts.copyString(row, bytes);
          bytes[length] = 0;
          isFound =
              finder.findField(bytes, length)
                  && writeValue(
                      bytes, finder.getValueStart(), finder.getValueEnd(), output.getData(), row);
        }
        missSurplus += isFound ? -1 : 1;
        if (!isFound) {
          output.setNull(row);
        }
      }
    }
    for (; row < rowCount; row++) {
      output.setNull(row);
    }
  }

  private boolean writeValue(byte[] bytes, int start, int end, ByteBuffer data, int row) {
    if (this == TEXT && bytes[start] == '"') {
      return writeText(bytes, start + 1, end - 1, data, row);
    }
    long value = parseInteger(bytes, start, end);
    if (value == NO_INTEGER || this == TEXT) {
      return value != NO_INTEGER && writeText(bytes, start, end, data, row);
    }
    data.putLong(Long.BYTES * row, value);
    return true;
  }

  private static boolean writeText(byte[] bytes, int start, int end, ByteBuffer data, int row) {
    if (end - start > MAXIMUM_INLINE_BYTES) {
      return false;
    }
    for (int offset = start; offset < end; offset++) {
      if (bytes[offset] == '\\') {
        return false;
      }
    }
    Arrays.fill(bytes, end, start + MAXIMUM_INLINE_BYTES, (byte) 0);
    data.putLong(16 * row, (end - start) | JsonFieldFinder.getWord(bytes, start) << Integer.SIZE)
        .putLong(16 * row + Long.BYTES, JsonFieldFinder.getWord(bytes, start + Integer.BYTES));
    return true;
  }

  /** Refuses -0, which is not the text of its value. */
  private static long parseInteger(byte[] bytes, int start, int end) {
    boolean isNegative = bytes[start] == '-';
    int first = isNegative ? start + 1 : start;
    long value = 0;
    for (int offset = first; offset < end; offset++) {
      int digit = bytes[offset] - '0';
      if (digit < 0 || digit > 9) {
        return NO_INTEGER;
      }
      value = 10 * value + digit;
    }
    return end - first > MAXIMUM_DIGIT_COUNT || (isNegative && value == 0)
        ? NO_INTEGER
        : isNegative ? -value : value;
  }
}
