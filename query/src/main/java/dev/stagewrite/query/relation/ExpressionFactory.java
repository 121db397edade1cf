package dev.stagewrite.query.relation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.analysis.PlanJson;
import dev.stagewrite.query.engine.Engine;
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
  private final List<JsonNode> queries = new ArrayList<>();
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

  /** Returns the syntax tree of a query, in which equal expressions are equal nodes. */
  public JsonNode parseQuery(String sql) {
    JsonNode query =
        PlanJson.requireSuccess(PlanJson.parseSql(engine, sql))
            .path("statements")
            .path(0)
            .path("node");
    PlanJson.listObjects(query)
        .forEach(
            node -> ((ObjectNode) node).remove(List.of("query_location", "query_location_length")));
    return query;
  }

  /** Returns the expression of {@code tree}, which must not change afterwards. */
  public Expression createExpression(JsonNode tree) {
    ((ObjectNode) tree).remove("alias");
    Optional<String> column = SyntaxTrees.findColumn(tree).filter(ExpressionFactory::isColumnName);
    if (column.isPresent()) {
      return Expression.ofColumn(column.get());
    }
    Supplier<String> text = addQuery(SyntaxTrees.createSelect(tree));
    return new Expression(() -> text.get().substring(TreePrinter.SELECT_PREFIX.length()), tree);
  }

  /** Returns an expression whose SQL is a whole query. */
  Expression createQuery(JsonNode query) {
    return new Expression(addQuery(query), query);
  }

  /** Returns a query of all columns of a FROM item. */
  Expression createTableQuery(JsonNode table) {
    ObjectNode star =
        JsonNodeFactory.instance.objectNode().put("class", "STAR").put("type", "STAR");
    return createQuery(SyntaxTrees.createSelect(List.of(star), table));
  }

  private Supplier<String> addQuery(JsonNode query) {
    int index = queries.size();
    queries.add(query);
    return () -> {
      if (index >= texts.size()) {
        texts.addAll(
            TreePrinter.formatQueries(engine, queries.subList(texts.size(), queries.size())));
      }
      return texts.get(index);
    };
  }
}
