package dev.stagewrite.engine;

import java.util.regex.Pattern;

/** Removes the parts of DuckDB's error messages on which a user cannot act. */
public final class ErrorMessages {
  /** DuckDB quotes the statement that failed, which Stagewrite generated from the user's SQL. */
  private static final Pattern GENERATED_SQL_PATTERN =
      Pattern.compile(
          "\\n+LINE \\d+: .*\\n *\\^+| when casting from source column (stagewrite_|_c)\\w+"
              + "| in expression (?=.*\\b(stagewrite_|_c[0-9])).*(?=\\. Use TRY)");

  /** The configuration is locked, so no setting can change. */
  private static final Pattern SETTING_ADVICE_PATTERN =
      Pattern.compile(", or SET \\w+=[^.\\n]*|\\s+Use \"?SET \\w+=.*");

  private static final Pattern EXTENSION_ADVICE_PATTERN =
      Pattern.compile("(?s)\\s+Please try installing and loading .*");

  private ErrorMessages() {}

  /** Returns {@code message} without generated SQL, and without advice that an engine refuses. */
  public static String formatMessage(String message) {
    String withoutSql = GENERATED_SQL_PATTERN.matcher(message).replaceAll("");
    String withoutSettings = SETTING_ADVICE_PATTERN.matcher(withoutSql).replaceAll("");
    return EXTENSION_ADVICE_PATTERN
        .matcher(withoutSettings)
        .replaceAll(" Stagewrite cannot load that extension.");
  }
}
