package dev.stagewrite.sql.statement;

import dev.stagewrite.core.StagewriteException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A cursor in a part of a statement. A failure is a syntax error that quotes the user's text. */
public final class TokenReader {

  private final String sql;
  private final List<Token> tokens;
  private int index;

  public TokenReader(String sql) {
    this(sql, SqlLexer.listTokens(sql));
  }

  /** Creates a cursor in {@code tokens}, which are consecutive tokens of {@code sql}. */
  public TokenReader(String sql, List<Token> tokens) {
    this.sql = sql;
    this.tokens = tokens;
  }

  public boolean isAtEnd() {
    return index == tokens.size();
  }

  /** Returns whether the next token is one of {@code texts}. */
  public boolean isAt(String... texts) {
    return !isAtEnd() && tokens.get(index).matches(texts);
  }

  /** Consumes the space-separated keywords of {@code phrase} if all of them follow. */
  public boolean skipPhrase(String phrase) {
    String[] words = phrase.split(" ", -1);
    boolean matches =
        index + words.length <= tokens.size()
            && IntStream.range(0, words.length)
                .allMatch(position -> tokens.get(index + position).matches(words[position]));
    index += matches ? words.length : 0;
    return matches;
  }

  void requirePhrase(String phrase) {
    if (!skipPhrase(phrase)) {
      throw createFailure(phrase);
    }
  }

  void requireEnd() {
    if (!isAtEnd()) {
      throw createFailure("nothing more");
    }
  }

  StagewriteException createFailure(String expectedText) {
    Optional<Token> next = tokens.stream().skip(index).findFirst();
    return StagewriteException.ofInvalidInput(
        "Invalid or unsupported SQL at %s: expected %s",
        next.map(token -> "\"" + token.text().lines().findFirst().orElseThrow() + "\"")
            .orElse("the end of a clause"),
        expectedText);
  }

  String readName() {
    return readNameToken().getName();
  }

  /** Reads a column's name and those of its fields. */
  List<String> readPath() {
    return readNameTokens().stream().map(Token::getName).toList();
  }

  QualifiedName readQualifiedName() {
    return QualifiedName.of(readNameTokens());
  }

  List<Token> readNameTokens() {
    List<Token> names = new ArrayList<>();
    do {
      names.add(readNameToken());
    } while (skipPhrase("."));
    return names;
  }

  private Token readNameToken() {
    if (isAtEnd() || !tokens.get(index).isName() || tokens.get(index).getName().isEmpty()) {
      throw createFailure("a name");
    }
    return tokens.get(index++);
  }

  /** Returns whether the remaining tokens are one name, with or without qualifiers. */
  boolean hasOnlyName() {
    return (tokens.size() - index) % 2 == 1
        && IntStream.range(index, tokens.size())
            .allMatch(
                position ->
                    (position - index) % 2 == 0
                        ? tokens.get(position).isName()
                        : tokens.get(position).matches("."));
  }

  /** Returns the tokens before the first top-level one among {@code texts}, or else the rest. */
  public TokenReader readUntil(String... texts) {
    return readRange(findTopLevelIndex(index, texts));
  }

  /** As {@link #readUntil}, but before the last such token. */
  TokenReader readUntilLast(String... texts) {
    int lastIndex = findTopLevelIndex(index, texts);
    for (int next = lastIndex; next < tokens.size(); next = findTopLevelIndex(next + 1, texts)) {
      lastIndex = next;
    }
    return readRange(lastIndex);
  }

  private TokenReader readRange(int endIndex) {
    TokenReader part = new TokenReader(sql, tokens.subList(index, endIndex));
    index = endIndex;
    return part;
  }

  /** Returns the tokens in the parentheses that must follow. */
  public TokenReader readParentheses() {
    requirePhrase("(");
    TokenReader content = readUntil(")");
    requirePhrase(")");
    return content;
  }

  /** Returns the last token of the parentheses that must follow. */
  Token findClosingParenthesis() {
    readParentheses();
    return tokens.get(index - 1);
  }

  /** Returns the comma-separated parts of the remaining tokens. */
  public List<TokenReader> readElements() {
    List<TokenReader> elements = new ArrayList<>();
    while (!isAtEnd()) {
      elements.add(readUntil(","));
      skipPhrase(",");
    }
    return elements;
  }

  /** Reads comma-separated names in parentheses. */
  List<String> readNameList() {
    List<String> names = new ArrayList<>();
    for (TokenReader element : readParentheses().readElements()) {
      names.add(element.readName());
      element.requireEnd();
    }
    return names;
  }

  /** Returns the text of a leading WITH clause, which is empty if there is none. */
  public String readWithClause() {
    int startIndex = index;
    if (skipPhrase("WITH")) {
      do {
        readUntil("AS");
        readUntil("(");
        readParentheses();
      } while (skipPhrase(","));
    }
    return new TokenReader(sql, tokens.subList(startIndex, index)).readText();
  }

  /** Consumes the remaining tokens, and returns their text with the comments between them. */
  public String readText() {
    String text =
        isAtEnd()
            ? ""
            : sql.substring(tokens.get(index).start(), tokens.get(tokens.size() - 1).end());
    index = tokens.size();
    return text;
  }

  /** As {@link #readText}, but each comment becomes a space. */
  String readTextWithoutComments() {
    StringBuilder text = new StringBuilder();
    for (; !isAtEnd(); index++) {
      boolean hasGap = !text.isEmpty() && tokens.get(index - 1).end() < tokens.get(index).start();
      text.append(hasGap ? " " : "").append(tokens.get(index).text());
    }
    return text.toString();
  }

  /** Omits tokens inside brackets or CASE, names after a dot, and the FROM of IS DISTINCT FROM. */
  private int findTopLevelIndex(int startIndex, String... texts) {
    int bracketDepth = 0;
    int caseDepth = 0;
    for (int position = startIndex; position < tokens.size(); position++) {
      Token token = tokens.get(position);
      Token previous = tokens.get(Math.max(position - 1, 0));
      if ((previous.matches(".") && token.isName())
          || (previous.matches("DISTINCT") && token.matches("FROM"))) {
        continue;
      }
      if (bracketDepth == 0 && (caseDepth == 0 || token.matches(")")) && token.matches(texts)) {
        return position;
      }
      if (token.matches("(", "[", "{", ")", "]", "}")) {
        bracketDepth += token.matches("(", "[", "{") ? 1 : -1;
      } else if (bracketDepth == 0 && token.matches("CASE", "END")) {
        caseDepth = Math.max(0, caseDepth + (token.matches("CASE") ? 1 : -1));
      }
    }
    return tokens.size();
  }
}
