package dev.stagewrite.sql.statement;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.sql.syntax.SqlParser;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;

/** The values of the {@code $NAME} tokens of a script. Names ignore case. */
public final class Parameters {

  private final Map<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  public Parameters(Map<String, String> parameters) {
    values.putAll(parameters);
    if (values.size() < parameters.size()) {
      throw StagewriteException.ofInvalidInput(
          "Two of the parameters %s differ only in case", parameters.keySet());
    }
  }

  /** Refuses a parameter that none of {@code texts} uses, and a token without a value. */
  public void checkUsage(List<String> texts) {
    Set<String> unusedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    unusedNames.addAll(values.keySet());
    for (String text : texts) {
      for (Token token : listParameters(text)) {
        getValue(token);
        unusedNames.remove(token.text().substring(1));
      }
    }
    if (!unusedNames.isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "The parameters %s are not used; write $NAME in the SQL, outside quotes", unusedNames);
    }
  }

  /** Returns the values of the parameters that {@code sql} uses. */
  public Map<String, String> selectValues(String sql) {
    Map<String, String> selected = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    listParameters(sql).forEach(token -> selected.put(token.text().substring(1), getValue(token)));
    return selected;
  }

  /** Replaces each parameter of {@code sql} by a string literal. */
  public String bindText(String sql) {
    TextEdits edits = new TextEdits(sql);
    // The parentheses keep it apart from a preceding literal or an escape prefix.
    listParameters(sql)
        .forEach(
            token -> edits.replaceTokens(token, token, "(" + formatLiteral(getValue(token)) + ")"));
    return edits.applyEdits();
  }

  private static List<Token> listParameters(String sql) {
    return SqlLexer.listTokens(sql).stream()
        .filter(token -> token.kind() == Token.Kind.PARAMETER)
        .toList();
  }

  private String getValue(Token token) {
    String value = values.get(token.text().substring(1));
    if (value == null) {
      throw StagewriteException.ofInvalidInput(
          "The parameter $%s has no value; pass --parameter %1$s=VALUE", token.text().substring(1));
    }
    return value;
  }

  /**
   * Returns a string literal. DuckDB replaces Unicode spaces outside quotes before it parses, and a
   * quote in a block comment misleads it about what is outside. So they become escape sequences.
   */
  public static String formatLiteral(String value) {
    return SqlParser.UNICODE_SPACE_PATTERN.matcher(value).find()
        ? "E"
            + SqlParser.UNICODE_SPACE_PATTERN
                .matcher(Sql.quoteLiteral(value.replace("\\", "\\\\")))
                .replaceAll(
                    space ->
                        Matcher.quoteReplacement(
                            HexFormat.of()
                                .withPrefix("\\x")
                                .formatHex(space.group().getBytes(UTF_8))))
        : Sql.quoteLiteral(value);
  }
}
