package dev.stagewrite.input.text;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;

/**
 * Checked rows in the one dialect that DuckDB parses: each field follows a comma, text is quoted,
 * and an empty field is NULL. A row starts with the number of its file.
 */
public final class RowBuffer implements RowOutput {
  /** The options of {@code read_csv} for this dialect. */
  public static final String READ_OPTIONS =
      "auto_detect = false, header = false, delim = ',', quote = '\"', escape = '\"', new_line = '\\n', allow_quoted_nulls = false, hive_partitioning = false, parallel = false";

  private byte[] bytes = new byte[1 << 12];
  private int size;
  private int fieldsStart;

  /** Starts a row. */
  public void beginRow(byte[] fileNumber) {
    reserveBytes(fileNumber.length);
    System.arraycopy(fileNumber, 0, bytes, size, fileNumber.length);
    size += fileNumber.length;
    fieldsStart = size;
  }

  @Override
  public void discardFields() {
    size = fieldsStart;
  }

  @Override
  public void appendNull() {
    reserveBytes(1);
    bytes[size++] = ',';
  }

  @Override
  public void appendValue(byte[] source, int start, int end) {
    reserveBytes(end - start + 1);
    bytes[size++] = ',';
    for (int index = start; index < end; index++) {
      bytes[size++] = source[index] == ',' ? (byte) '.' : source[index];
    }
  }

  @Override
  public void appendText(byte[] source, int start, int end) {
    reserveBytes(2 * (end - start) + 3);
    byte[] target = bytes;
    int next = size;
    target[next++] = ',';
    target[next++] = '"';
    for (int index = start; index < end; index++) {
      byte current = source[index];
      target[next++] = current;
      if (current == '"') {
        target[next++] = '"';
      }
    }
    target[next++] = '"';
    size = next;
  }

  public void endRow() {
    reserveBytes(1);
    bytes[size++] = '\n';
  }

  public int getSizeBytes() {
    return size;
  }

  /** Moves all rows to {@code output}. */
  public void drainTo(OutputStream output) throws IOException {
    output.write(bytes, 0, size);
    size = 0;
  }

  private void reserveBytes(int count) {
    if (size + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + count));
    }
  }
}
