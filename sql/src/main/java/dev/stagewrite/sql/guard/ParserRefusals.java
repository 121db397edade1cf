package dev.stagewrite.sql.guard;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.syntax.Cte;
import dev.stagewrite.sql.syntax.ParsedQuery;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import dev.stagewrite.sql.syntax.SqlParser;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Refuses text of which DuckDB's parser drops or regroups a part. The tree does not show a dropped
 * part, so a variant of the text is parsed that keeps it.
 */
public final class ParserRefusals {
  private static final String SPACE = "(?:\\s|--[^\\n]*+|/\\*.*?\\*/)*+";
  private static final String IN_PREFIX = "(?is)\\bIN" + SPACE + "\\(";
  private static final String QUERY_START = SPACE + "(?:SELECT|FROM|WITH|VALUES)\\b";
  private static final Pattern IN_LIST_PATTERN =
      Pattern.compile(IN_PREFIX + "(?!(?:" + SPACE + "\\()*+" + QUERY_START + ")");
  private static final Pattern IN_NESTED_QUERY_PATTERN =
      Pattern.compile(IN_PREFIX + "(?=(?:" + SPACE + "\\()++" + QUERY_START + ")");
  private static final Pattern NESTED_WITH_PATTERN =
      Pattern.compile("(?is)\\)(?=(?:" + SPACE + "\\()++" + SPACE + "WITH\\b)");
  private static final Pattern BLOCK_COMMENT_PATTERN = Pattern.compile("(?s)/\\*.*?\\*/");
  private static final String MARKER_NAME = "stagewrite_marker";

  private ParserRefusals() {}

  public static void checkText(AnalysisContext context) {
    Engine engine = context.getEngine();
    String sql = context.getSql();
    Query query = context.getQuery();
    if (context.hasNode(Subquery.class, subquery -> subquery.kind() == Subquery.Kind.ANY)
        && parseMarkedLists(engine, sql)
            .anyMatch(
                variant ->
                    variant.hasNode(Operation.class, ParserRefusals::isListOfOnePredicate))) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB misreads x IN (p) if p is itself an IN, ANY or EXISTS with a subquery; write x = (p)");
    }
    if (parseVariants(engine, sql, NESTED_WITH_PATTERN, " FROM ")
        .anyMatch(
            variant -> variant.findNodes(Cte.class).size() > context.findNodes(Cte.class).size())) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB ignores a CTE in WITH c AS (...) (WITH c AS (...) ...); put FROM before the query in parentheses");
    }
    if (SqlParser.UNICODE_SPACE_PATTERN.matcher(sql).find()) {
      refuseQuoteInComment(engine, sql, query);
    }
    for (Call call : context.findNodes(Call.class)) {
      if (call.isCall("+", "-", "*", "/", "//", "%", "^", "**") && isBinaryOperator(call)) {
        refusePrefixOperand(context, call.getOperand(1));
      }
    }
  }

  /** After a quote in a block comment, DuckDB replaces the Unicode spaces of literals. */
  private static void refuseQuoteInComment(Engine engine, String sql, Query query) {
    String variant =
        BLOCK_COMMENT_PATTERN
            .matcher(sql)
            .replaceAll(
                comment -> Matcher.quoteReplacement(comment.group().replaceAll("['\"$-]", " ")));
    if (parseVariant(engine, variant)
        .anyMatch(tree -> countUnicodeSpaces(tree) > countUnicodeSpaces(query))) {
      throw StagewriteException.ofInvalidInput(
          "After a quote in a /* comment */, DuckDB replaces the Unicode spaces in a literal; remove the quote, or use a -- comment");
    }
  }

  private static long countUnicodeSpaces(Query tree) {
    return SqlParser.UNICODE_SPACE_PATTERN.matcher(tree.toString()).results().count();
  }

  /**
   * Parses {@code sql} with a marker as the first item of its IN lists. All lists share one
   * variant, except where the parentheses can hold a query, in which a marker is a syntax error.
   */
  static Stream<Query> parseMarkedLists(Engine engine, String sql) {
    String insertion = MARKER_NAME + ", ";
    List<Query> variants =
        parseVariant(engine, IN_LIST_PATTERN.matcher(sql).replaceAll("$0" + insertion)).toList();
    return Stream.concat(
        variants.isEmpty()
            ? parseVariants(engine, sql, IN_LIST_PATTERN, insertion)
            : variants.stream(),
        parseVariants(engine, sql, IN_NESTED_QUERY_PATTERN, insertion));
  }

  /** Parses {@code sql} once for each match of {@code pattern}, with {@code insertion} after it. */
  private static Stream<Query> parseVariants(
      Engine engine, String sql, Pattern pattern, String insertion) {
    return pattern
        .matcher(sql)
        .results()
        .map(MatchResult::end)
        .flatMap(
            end -> parseVariant(engine, sql.substring(0, end) + insertion + sql.substring(end)));
  }

  /** Returns no query if {@code sql} has a syntax error. */
  private static Stream<Query> parseVariant(Engine engine, String sql) {
    return SqlParser.tryParseStatements(engine, sql).orElse(List.of()).stream()
        .map(ParsedQuery::getQuery);
  }

  private static boolean isListOfOnePredicate(Operation list) {
    List<SqlExpression> operands = list.operands();
    return operands.size() == 3
        && Expressions.getColumnName(operands.get(1)).equals(MARKER_NAME)
        && operands.get(2) instanceof Subquery subquery
        && subquery.kind() != Subquery.Kind.SCALAR;
  }

  private static boolean isBinaryOperator(SqlExpression node) {
    return node instanceof Call call && call.isOperator() && call.arguments().size() == 2;
  }

  /** DuckDB reads {@code 5 + ~x & 12} as {@code 5 + (~x & 12)}. */
  private static void refusePrefixOperand(AnalysisContext context, SqlExpression operand) {
    SqlExpression first = operand;
    while (isBinaryOperator(first)) {
      first = ((Call) first).getOperand(0);
    }
    if (!isBinaryOperator(operand) || !first.isCall("~", "@")) {
      return;
    }
    // The parser's offsets count bytes.
    String bytes = new String(context.getSql().getBytes(UTF_8), ISO_8859_1);
    int offset = Math.min(Math.max(0, context.getSpan(first).offset()), bytes.length());
    if (!bytes.startsWith("(", offset) && !bytes.substring(0, offset).strip().endsWith("(")) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB groups the operators after a prefix %s wrongly; put it and its operand in parentheses",
          ((Call) first).getName());
    }
  }
}
