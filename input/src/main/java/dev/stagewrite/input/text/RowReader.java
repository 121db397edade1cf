package dev.stagewrite.input.text;

import org.jspecify.annotations.Nullable;

/** The rows in the selected byte range of one text file, in order. */
public interface RowReader extends AutoCloseable {
  /** Moves to the next row, and returns false if there is none. */
  boolean readRow();

  /** Appends the row's values to {@code output}. Returns why the row is malformed, or null. */
  @Nullable String appendValues(RowOutput output);

  /** Returns the row as the file has it. */
  String getRowText();

  /** Returns the offset at which the row starts. */
  long getRowOffset();

  @Override
  void close();
}
