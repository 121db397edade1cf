package dev.stagewrite.input.text;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Receives the checked fields of one row, in the order of their columns. */
public interface RowOutput {
  void appendNull();

  /** Appends a value that is {@link PlainValues plain}, but may have a decimal comma. */
  void appendValue(byte[] source, int start, int end);

  /** Appends UTF-8 text, or a spelling of {@link ValueConversions#convertValue}. */
  void appendText(byte[] source, int start, int end);

  /** As above. */
  default void appendText(String text) {
    byte[] source = text.getBytes(UTF_8);
    appendText(source, 0, source.length);
  }

  /** Removes the fields of the current row. */
  void discardFields();
}
