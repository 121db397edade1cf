package dev.stagewrite.input.text;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import java.util.regex.Pattern;

/** The spellings of numbers and dates that their types print unchanged. */
public final class CanonicalText {
  private static final Pattern INTEGER_PATTERN = Pattern.compile("0|-?[1-9]\\d*");
  private static final Pattern DATE_PATTERN = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  private static final Pattern SHORTEST_DOUBLE_PATTERN =
      Pattern.compile("-?\\d+[.,](0|\\d*[1-9])|-?[1-9](\\.\\d*[1-9])?e(-0[5-9]|-[1-9]\\d+)");

  private CanonicalText() {}

  /**
   * Returns whether {@code type} prints the value {@code text} otherwise. Of a DECIMAL or DOUBLE,
   * only the digits after the separator count, because they depend on the column's other values.
   */
  public static boolean isRespelled(SqlType type, String text) {
    return switch (type.getKind()) {
      case BIGINT -> !INTEGER_PATTERN.matcher(text).matches();
      case DATE -> !DATE_PATTERN.matcher(text).matches();
      case DECIMAL -> countFractionDigits(text) != type.getScale();
      case DOUBLE -> !SHORTEST_DOUBLE_PATTERN.matcher(text).matches();
      default -> false;
    };
  }

  private static int countFractionDigits(String text) {
    int index = text.length();
    while (index > 0 && Character.isDigit(text.charAt(index - 1))) {
      index--;
    }
    return index > 0 && ".,".indexOf(text.charAt(index - 1)) >= 0 ? text.length() - index : 0;
  }

  /** Returns the message that refuses the respelled value {@code text} of {@code column}. */
  public static String describeAmbiguity(TextOptions options, Column column, String text) {
    return "column '%s' is ambiguous: the statement converts it to text, and its inferred type %s would change '%s'. Pass %s for the file's own characters, or declare the inferred type for the converted values"
        .formatted(
            column.name(),
            column.type(),
            RecordBuffer.abbreviateText(text),
            options.formatTypeArgument(column.name(), SqlType.VARCHAR));
  }
}
