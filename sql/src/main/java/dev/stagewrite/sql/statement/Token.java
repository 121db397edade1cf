package dev.stagewrite.sql.statement;

import dev.stagewrite.engine.type.SqlTypes;
import java.util.stream.Stream;

/** A token, and its offsets in the text in UTF-16 code units. */
public record Token(Kind kind, String text, int start, int end) {

  /** The lexical classes. Each character of an operator is a symbol of its own. */
  public enum Kind {
    WORD,
    QUOTED_NAME,
    STRING,
    NUMBER,
    PARAMETER,
    SYMBOL,
    /** The rest of the text, after a quote or comment that does not end. */
    UNTERMINATED
  }

  /** Returns whether this is one of the keywords or symbols {@code texts}, ignoring case. */
  public boolean matches(String... texts) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL)
        && Stream.of(texts).anyMatch(text::equalsIgnoreCase);
  }

  boolean isName() {
    return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
  }

  /** Returns the identifier without its quotes. */
  public String getName() {
    if (kind != Kind.QUOTED_NAME) {
      return text;
    }
    String quote = text.substring(0, 1);
    return text.substring(1, text.length() - 1).replace(quote + quote, quote);
  }

  /** Returns the identifier, in lower case unless it is quoted. */
  String getFoldedName() {
    return kind == Kind.QUOTED_NAME ? getName() : SqlTypes.foldName(text);
  }
}
