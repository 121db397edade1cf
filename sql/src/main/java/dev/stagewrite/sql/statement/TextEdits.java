package dev.stagewrite.sql.statement;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.sql.analysis.SelectStatement;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Replacements of ranges of one text, which must not overlap. */
final class TextEdits {

  private record Edit(int end, String replacement) {}

  private final String text;
  private final NavigableMap<Integer, Edit> editsByStart = new TreeMap<>();

  TextEdits(String text) {
    this.text = text;
  }

  /** Replaces the text from {@code first} to {@code last}, both included. */
  TextEdits replaceTokens(Token first, Token last, String replacement) {
    editsByStart.put(first.start(), new Edit(last.end(), replacement));
    return this;
  }

  /** Returns the new text. One beyond the limit of a statement is invalid input. */
  String applyEdits() {
    StringBuilder result = new StringBuilder();
    int offset = 0;
    for (Map.Entry<Integer, Edit> edit : editsByStart.entrySet()) {
      result.append(text, offset, edit.getKey()).append(edit.getValue().replacement());
      offset = edit.getValue().end();
      if (result.length() > SelectStatement.MAXIMUM_LENGTH) {
        throw StagewriteException.ofInvalidInput(
            "With its views, macros and parameters, the SQL exceeds the limit of %d characters",
            SelectStatement.MAXIMUM_LENGTH);
      }
    }
    return result.append(text, offset, text.length()).toString();
  }
}
