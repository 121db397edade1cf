package dev.stagewrite.sql.statement;

import dev.stagewrite.core.StagewriteException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.IntFunction;

/** The positional parameters of a prepared statement: either {@code ?}, or {@code $1} and so on. */
public final class Placeholders {
  private final String sql;
  private final Map<Token, Integer> indexesByToken = new LinkedHashMap<>();

  /** Refuses named parameters, a mixture of both forms, and a gap in the numbers. */
  public Placeholders(String sql) {
    this.sql = sql;
    List<Token> tokens =
        SqlLexer.listTokens(sql).stream()
            .filter(token -> token.matches("?") || token.kind() == Token.Kind.PARAMETER)
            .toList();
    boolean isNumbered =
        tokens.stream().allMatch(token -> token.text().matches("\\$[1-9][0-9]{0,5}"));
    for (Token token : tokens) {
      if (!isNumbered && !token.matches("?")) {
        throw StagewriteException.ofInvalidInput(
            "The parameter %s is invalid: expected either only ?, or only $1, $2 and so on",
            token.text());
      }
      indexesByToken.put(
          token,
          isNumbered ? Integer.parseInt(token.text().substring(1)) - 1 : indexesByToken.size());
    }
    int count = countParameters();
    if (indexesByToken.values().stream().anyMatch(index -> index >= count)) {
      throw StagewriteException.ofInvalidInput(
          "The statement has %d parameters, so they must be $1 to $%1$d", count);
    }
  }

  public int countParameters() {
    return Set.copyOf(indexesByToken.values()).size();
  }

  /** Returns the statement with the expression of each parameter's index, which starts at 0. */
  public String bindExpressions(IntFunction<String> expressions) {
    TextEdits edits = new TextEdits(sql);
    indexesByToken.forEach(
        (token, index) -> edits.replaceTokens(token, token, "(" + expressions.apply(index) + ")"));
    return edits.applyEdits();
  }

  /**
   * Returns the statements that have the effect of one execution for each of {@code rows}. An
   * INSERT whose VALUES read no table becomes one statement, and so one version.
   */
  public List<String> bindRows(List<List<String>> rows) {
    int count = countParameters();
    for (List<String> row : rows) {
      if (row.size() != count) {
        throw StagewriteException.ofInvalidInput(
            "The statement has %d parameters, but %d values were bound", count, row.size());
      }
    }
    List<String> statements = rows.stream().map(row -> bindExpressions(row::get)).toList();
    if (statements.size() < 2 || !isInsertOfValues()) {
      return statements;
    }
    StringJoiner merged = new StringJoiner(", ").add(statements.get(0));
    for (String statement : statements.subList(1, statements.size())) {
      TokenReader reader = new TokenReader(statement);
      reader.readUntil("VALUES");
      reader.requirePhrase("VALUES");
      merged.add(reader.readText());
    }
    return List.of(merged.toString());
  }

  private boolean isInsertOfValues() {
    TokenReader reader = new TokenReader(sql);
    boolean isInsert = reader.isAt("INSERT");
    reader.readUntil("VALUES");
    if (!isInsert
        || !reader.skipPhrase("VALUES")
        || SqlLexer.listTokens(sql).stream()
            .anyMatch(token -> token.matches("SELECT", "FROM", "TABLE", "WITH"))) {
      return false;
    }
    do {
      if (!reader.isAt("(")) {
        return false;
      }
      reader.readParentheses();
    } while (reader.skipPhrase(","));
    return reader.isAtEnd();
  }
}
