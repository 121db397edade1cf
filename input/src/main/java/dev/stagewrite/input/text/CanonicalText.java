package dev.stagewrite.input.text;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import java.util.regex.Pattern;

/** The spellings of integers and dates that their types print unchanged. */
public final class CanonicalText {
  private static final Pattern INTEGER_PATTERN = Pattern.compile("0|-?[1-9]\\d*");
  private static final Pattern DATE_PATTERN = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

  private CanonicalText() {}

  /**
   * Returns whether {@code type} is BIGINT or DATE, and prints the value {@code text} otherwise.
   */
  public static boolean isRespelled(SqlType type, String text) {
    return switch (type.getKind()) {
      case BIGINT -> !INTEGER_PATTERN.matcher(text).matches();
      case DATE -> !DATE_PATTERN.matcher(text).matches();
      default -> false;
    };
  }

  /** Returns the message that refuses the respelled value {@code text} of {@code column}. */
  public static String describeAmbiguity(TextOptions options, Column column, String text) {
    return "column '%s' is ambiguous: the statement assigns it to text, but also uses its inferred type %s, which would change '%s'. Declare the type that you mean with %s"
        .formatted(
            column.name(),
            column.type(),
            RecordBuffer.abbreviateText(text),
            options.formatTypeArgument(column.name(), "TYPE"));
  }
}
