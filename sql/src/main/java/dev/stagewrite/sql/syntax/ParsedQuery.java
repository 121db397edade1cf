package dev.stagewrite.sql.syntax;

import java.util.IdentityHashMap;

/** The syntax tree of a statement, and the locations of its expressions in the text. */
public final class ParsedQuery {
  private final Query query;
  private final IdentityHashMap<SqlExpression, TextSpan> spans;

  ParsedQuery(Query query, IdentityHashMap<SqlExpression, TextSpan> spans) {
    this.query = query;
    this.spans = spans;
  }

  public Query getQuery() {
    return query;
  }

  /** Returns the location of the instance {@code expression} of this tree. */
  public TextSpan getSpan(SqlExpression expression) {
    return spans.getOrDefault(expression, TextSpan.NONE);
  }
}
