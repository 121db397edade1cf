package dev.stagewrite.sql.relation;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlParser;
import dev.stagewrite.sql.syntax.SyntaxPrinter;
import dev.stagewrite.sql.syntax.TableSource.NoTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Names the columns of one query and creates its expressions. DuckDB prints all pending syntax
 * trees in one call, when the SQL of one is first needed.
 */
public final class ExpressionFactory {
  private static final Pattern COLUMN_PATTERN = Pattern.compile("_c[0-9]+");

  private final Engine engine;
  private final List<Query> queries = new ArrayList<>();
  private final List<String> texts = new ArrayList<>();
  private int nameCount;

  /** Creates a factory whose expressions can be printed while {@code engine} is open. */
  public ExpressionFactory(Engine engine) {
    this.engine = engine;
  }

  static boolean isColumnName(String name) {
    return COLUMN_PATTERN.matcher(name).matches();
  }

  /** Returns an unused column name, which needs no quotes. */
  public String createColumn() {
    return createName("c");
  }

  /** Returns an unused name that contains {@code stem}. */
  public String createName(String stem) {
    return "_" + stem + nameCount++;
  }

  /** Returns the syntax tree of a query. */
  public Query parseQuery(String sql) {
    return SqlParser.parseQuery(engine, sql);
  }

  /** Returns the items of {@code sql}, which must be a plain SELECT. */
  public List<SqlExpression> parseItems(String sql) {
    return Item.listExpressions(((Select) parseQuery(sql).body()).items());
  }

  /** Returns the syntax tree of one expression. */
  public SqlExpression parseExpression(String sql) {
    return parseItems("SELECT " + sql).get(0);
  }

  /** Returns the expression of {@code tree}. */
  public Expression createExpression(SqlExpression tree) {
    Optional<String> column = SyntaxTrees.findColumn(tree).filter(ExpressionFactory::isColumnName);
    if (column.isPresent()) {
      return Expression.ofColumn(column.get());
    }
    Supplier<String> text =
        addQuery(new Query(new Select(List.of(new Item(tree)), new FromItem(new NoTable()))));
    return new Expression(() -> text.get().substring("SELECT ".length()), tree);
  }

  /** Returns an expression whose SQL is a whole query. */
  Expression createQuery(Query query) {
    return new Expression(addQuery(query), query);
  }

  /** Returns a query of all columns of a FROM item. */
  Expression createTableQuery(FromItem table) {
    return createQuery(new Query(new Select(List.of(new Item(new Star())), table)));
  }

  private Supplier<String> addQuery(Query query) {
    int index = queries.size();
    queries.add(query);
    return () -> {
      if (index >= texts.size()) {
        texts.addAll(
            SyntaxPrinter.formatQueries(engine, queries.subList(texts.size(), queries.size())));
      }
      return texts.get(index);
    };
  }
}
