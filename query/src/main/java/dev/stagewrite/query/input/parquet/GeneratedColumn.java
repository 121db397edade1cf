package dev.stagewrite.query.input.parquet;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.SchemaElement;

/** A column of a local copy whose values the source file does not store. */
public sealed interface GeneratedColumn permits ConstantColumn, SequenceColumn {
  /** Returns the column's name in the copy. */
  String name();

  /** Returns the column's element of the copy's schema. */
  SchemaElement toElement();

  /**
   * Appends the chunk of the {@code rowCount} rows from the source's row {@code firstRowIndex} to
   * {@code output}, whose first byte will lie at {@code outputOffset} of the copy.
   */
  ColumnMetaData writeChunk(
      long firstRowIndex, long rowCount, ByteArrayOutputStream output, long outputOffset)
      throws IOException;

  /** Appends an unsigned integer in LEB128. */
  static void writeVarint(long value, ByteArrayOutputStream output) {
    long remainder = value;
    for (; (remainder & ~0x7FL) != 0; remainder >>>= 7) {
      output.write((int) (remainder & 0x7F) | 0x80);
    }
    output.write((int) remainder);
  }
}
