package dev.stagewrite.sql.statement;

import java.util.List;

/** The name of a table, view, macro or namespace. A part that was not quoted is in lower case. */
public record QualifiedName(List<String> parts) {

  static QualifiedName of(List<Token> names) {
    return new QualifiedName(names.stream().map(Token::getFoldedName).toList());
  }

  /** Returns the last part. */
  public String getName() {
    return parts.get(parts.size() - 1);
  }

  @Override
  public String toString() {
    return String.join(".", parts);
  }
}
