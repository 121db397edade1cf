package dev.stagewrite.sql.syntax;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.TableSource.NoTable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Prints syntax trees with DuckDB, so that the text of an expression equals its column name. */
public final class SyntaxPrinter {
  private static final String SELECT_PREFIX = "SELECT ";

  private SyntaxPrinter() {}

  public static String formatQuery(Engine engine, Query query) {
    return formatQueries(engine, List.of(query)).get(0);
  }

  public static String formatExpression(Engine engine, SqlExpression expression) {
    return formatExpressions(engine, List.of(expression)).get(0);
  }

  /** Prints all {@code expressions} with one statement. */
  public static List<String> formatExpressions(
      Engine engine, List<? extends SqlExpression> expressions) {
    return formatQueries(engine, expressions.stream().map(SyntaxPrinter::createSelect).toList())
        .stream()
        .map(text -> text.substring(SELECT_PREFIX.length()))
        .toList();
  }

  private static Query createSelect(SqlExpression expression) {
    return new Query(new Select(List.of(new Item(expression)), new FromItem(new NoTable())));
  }

  /** Prints all {@code queries} with one statement. */
  public static List<String> formatQueries(Engine engine, List<Query> queries) {
    if (queries.isEmpty()) {
      return List.of();
    }
    // The queries are followed by their deepest expressions, which are printed separately.
    List<Query> parts = new ArrayList<>(queries);
    String prefix = "part_" + Long.toUnsignedString(ThreadLocalRandom.current().nextLong()) + "_";
    SyntaxWriter writer =
        new SyntaxWriter(
            expression -> {
              parts.add(createSelect(expression));
              return new ColumnReference(prefix + (parts.size() - 1));
            });
    List<String> documents = new ArrayList<>();
    while (documents.size() < parts.size()) {
      documents.add(writer.writeDocument(parts.get(documents.size())));
    }
    List<String> texts =
        engine.query(
            "SELECT json_deserialize_sql(unnest(" + Sql.quoteList(documents) + "))",
            row -> row.getString(1));
    Pattern placeholder = Pattern.compile(prefix + "([0-9]+)");
    for (int index = texts.size() - 1; index >= 0; index--) {
      texts.set(
          index,
          placeholder
              .matcher(texts.get(index))
              .replaceAll(
                  match ->
                      Matcher.quoteReplacement(
                          texts
                              .get(Integer.parseInt(match.group(1)))
                              .substring(SELECT_PREFIX.length()))));
    }
    return List.copyOf(texts.subList(0, queries.size()));
  }
}
