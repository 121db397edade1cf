package dev.stagewrite.sql.statement;

import dev.stagewrite.sql.syntax.SqlParser;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Divides SQL into tokens as DuckDB does, whose own tokenizer JDBC does not expose. */
public final class SqlLexer {

  private static final String NAME_START =
      "[A-Za-z_[[^\\x00-\\x7F]&&[^" + SqlParser.UNICODE_SPACE_PATTERN + "]]]";
  private static final String TAG = NAME_START + "(?:" + NAME_START + "|[0-9])*+";
  private static final Pattern SPACE_PATTERN =
      Pattern.compile("(?:\\s|" + SqlParser.UNICODE_SPACE_PATTERN + ")++|--[^\\r\\n]*+");
  private static final Pattern WORD_PATTERN =
      Pattern.compile(NAME_START + "[" + NAME_START + "0-9$]*+");
  private static final Pattern NUMBER_PATTERN =
      Pattern.compile("[0-9][0-9_]*+(?:\\.[0-9_]*+)?(?:[eE][+-]?[0-9]++)?");
  private static final Pattern DOLLAR_QUOTE_PATTERN = Pattern.compile("\\$(?:" + TAG + ")?\\$");
  private static final Pattern PARAMETER_PATTERN = Pattern.compile("\\$[" + NAME_START + "0-9]++");
  private static final int UNTERMINATED = -1;

  private final String sql;
  private final List<Token> tokens = new ArrayList<>();
  private int offset;

  private SqlLexer(String sql) {
    this.sql = sql;
  }

  /** Returns the tokens of {@code sql}, without spaces and comments. */
  public static List<Token> listTokens(String sql) {
    SqlLexer lexer = new SqlLexer(sql);
    while (lexer.offset < sql.length()) {
      lexer.readToken();
    }
    return lexer.tokens;
  }

  /** Returns each statement of {@code script}, from its first token to its last. */
  public static List<String> splitScript(String script) {
    List<String> statements = new ArrayList<>();
    int start = -1;
    int end = -1;
    for (Token token : listTokens(script)) {
      if (!token.matches(";")) {
        start = start < 0 ? token.start() : start;
        end = token.end();
      } else if (start >= 0) {
        statements.add(script.substring(start, end));
        start = -1;
      }
    }
    if (start >= 0) {
      statements.add(script.substring(start, end));
    }
    return statements;
  }

  private void readToken() {
    char first = sql.charAt(offset);
    int spaceEnd = sql.startsWith("/*", offset) ? findCommentEnd() : findMatchEnd(SPACE_PATTERN);
    if (spaceEnd == UNTERMINATED) {
      addToken(Token.Kind.UNTERMINATED, UNTERMINATED);
    } else if (spaceEnd > offset) {
      offset = spaceEnd;
    } else if (first == '"' || first == '`') {
      addToken(Token.Kind.QUOTED_NAME, findQuoteEnd(offset, /* hasEscapes= */ false));
    } else if (first == '\'') {
      addToken(Token.Kind.STRING, findQuoteEnd(offset, /* hasEscapes= */ false));
    } else if (sql.regionMatches(/* ignoreCase= */ true, offset, "e'", 0, 2)) {
      addToken(Token.Kind.STRING, findQuoteEnd(offset + 1, /* hasEscapes= */ true));
    } else if (findMatchEnd(DOLLAR_QUOTE_PATTERN) > offset) {
      String quote = sql.substring(offset, findMatchEnd(DOLLAR_QUOTE_PATTERN));
      int closingOffset = sql.indexOf(quote, offset + quote.length());
      addToken(
          Token.Kind.STRING, closingOffset < 0 ? UNTERMINATED : closingOffset + quote.length());
    } else if (!tryAddToken(Token.Kind.WORD, WORD_PATTERN)
        && !tryAddToken(Token.Kind.NUMBER, NUMBER_PATTERN)
        && !tryAddToken(Token.Kind.PARAMETER, PARAMETER_PATTERN)) {
      addToken(Token.Kind.SYMBOL, offset + 1);
    }
  }

  private boolean tryAddToken(Token.Kind kind, Pattern pattern) {
    int end = findMatchEnd(pattern);
    boolean matches = end > offset;
    if (matches) {
      addToken(kind, end);
    }
    return matches;
  }

  private void addToken(Token.Kind kind, int end) {
    int tokenEnd = end == UNTERMINATED ? sql.length() : end;
    tokens.add(
        new Token(
            end == UNTERMINATED ? Token.Kind.UNTERMINATED : kind,
            sql.substring(offset, tokenEnd),
            offset,
            tokenEnd));
    offset = tokenEnd;
  }

  /** Returns {@link #offset} if {@code pattern} does not match there. */
  private int findMatchEnd(Pattern pattern) {
    Matcher matcher = pattern.matcher(sql).region(offset, sql.length());
    return matcher.lookingAt() ? matcher.end() : offset;
  }

  /** Block comments nest. */
  private int findCommentEnd() {
    int depth = 0;
    int index = offset;
    while (index < sql.length()) {
      int change = sql.startsWith("/*", index) ? 1 : sql.startsWith("*/", index) ? -1 : 0;
      depth += change;
      index += change == 0 ? 1 : 2;
      if (depth == 0) {
        return index;
      }
    }
    return UNTERMINATED;
  }

  private int findQuoteEnd(int quoteOffset, boolean hasEscapes) {
    char quote = sql.charAt(quoteOffset);
    int index = quoteOffset + 1;
    while (index < sql.length()) {
      char character = sql.charAt(index);
      boolean isDoubledQuote =
          character == quote && index + 1 < sql.length() && sql.charAt(index + 1) == quote;
      if (character == quote && !isDoubledQuote) {
        return index + 1;
      }
      index += isDoubledQuote || (hasEscapes && character == '\\') ? 2 : 1;
    }
    return UNTERMINATED;
  }
}
