package dev.stagewrite.sql.statement;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.guard.ParserRefusals;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody;
import dev.stagewrite.sql.syntax.SqlExpression;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Lets DuckDB parse one clause of a statement, as a part of a SELECT.
 *
 * @param caseRewriter edits each {@code CASE x WHEN ...}, which only the user's text shows
 */
record ClauseParser(Engine engine, UnaryOperator<AnalysisContext> caseRewriter) {
  ClauseParser(Engine engine) {
    this(engine, UnaryOperator.identity());
  }

  /** Refuses the text for which the parser of a SELECT is refused. */
  Query parseQuery(String sql) {
    AnalysisContext context = new AnalysisContext(engine, sql, Map.of());
    ParserRefusals.checkText(context);
    return caseRewriter.apply(context).getQuery();
  }

  SqlExpression parseExpression(TokenReader reader) {
    if (reader.isAtEnd()) {
      throw reader.createFailure("an expression");
    }
    String text = reader.readText();
    return text.equalsIgnoreCase("DEFAULT")
        ? new SqlExpression.DefaultKeyword()
        : requireNonNull(parseSelect("SELECT 1 WHERE (" + text + ")").where());
  }

  FromItem parseTables(String text) {
    return parseSelect("FROM " + text).from();
  }

  /** Returns the text of a constant, which is empty for NULL. */
  String parseConstant(TokenReader reader) {
    if (reader.isAt("TRUE", "FALSE")) {
      return reader.readText().toLowerCase(Locale.ROOT);
    }
    StagewriteException failure = reader.createFailure("a string or a number");
    if (parseExpression(reader) instanceof SqlExpression.Literal literal) {
      return literal.kind() == SqlExpression.Literal.Kind.NULL_LITERAL ? "" : literal.text();
    }
    throw failure;
  }

  private QueryBody.Select parseSelect(String sql) {
    Query query = parseQuery(sql);
    if (query.modifiers().isEmpty() && query.body() instanceof QueryBody.Select select) {
      return select;
    }
    throw StagewriteException.ofInvalidInput(
        "Invalid SQL: the clause '%s' has an unexpected ending", sql);
  }
}
