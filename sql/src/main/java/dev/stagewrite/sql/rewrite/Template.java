package dev.stagewrite.sql.rewrite;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Parameter;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.SqlParser;
import dev.stagewrite.sql.syntax.TableSource.DerivedTable;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * SQL with the placeholders $1, $2 and so on for expressions, and {@code "$1"} for a FROM item or a
 * query.
 */
public final class Template {
  /**
   * The most nodes of an operand that {@link #createExpression} copies. It bounds the growth of
   * nested rewrites, and covers a column with a few casts and calls, which pruning can analyze.
   */
  private static final int MAXIMUM_COPIED_NODE_COUNT = 12;

  /** Bounds the cache, because some templates contain names and types from queries. */
  private static final int MAXIMUM_CACHE_SIZE = 1000;

  private static final Map<String, Template> CACHE = new ConcurrentHashMap<>();

  private final Query query;

  private Template(Query query) {
    this.query = query;
  }

  public static Template parseQuery(Engine engine, String sql) {
    if (CACHE.size() > MAXIMUM_CACHE_SIZE) {
      CACHE.clear();
    }
    return CACHE.computeIfAbsent(sql, unused -> new Template(SqlParser.parseQuery(engine, sql)));
  }

  public static Template parseExpression(Engine engine, String sql) {
    return parseQuery(engine, "SELECT " + sql);
  }

  private SqlExpression getExpression() {
    return ((Select) query.body()).items().get(0).expression();
  }

  public Query createQuery(SqlNode... arguments) {
    return substituteArguments(query, List.of(arguments));
  }

  /**
   * Copies the operands to their placeholders, unless a repeated one is large or volatile, or has
   * COLUMNS with a lambda, whose copies DuckDB takes for different expressions.
   */
  public SqlExpression createExpression(SqlExpression... operands) {
    Set<String> seenNames = new HashSet<>();
    for (Parameter parameter : query.findNodes(Parameter.class)) {
      SqlExpression operand = operands[getIndex(parameter)];
      if (!seenNames.add(parameter.name())
          && (operand.listNodes().size() > MAXIMUM_COPIED_NODE_COUNT
              || operand.hasNode(Star.class, star -> star.hasNode(Lambda.class))
              || Expressions.isVolatile(operand))) {
        return createLet(operands);
      }
    }
    return substituteArguments(getExpression(), List.of(operands));
  }

  /**
   * Returns a {@link Let} of the operands, whose body neither a rule nor DuckDB's optimizer
   * changes. Literals are copied, because their types depend on their positions.
   */
  public SqlExpression createLet(SqlExpression... operands) {
    List<Item> bindings = new ArrayList<>();
    List<SqlExpression> arguments = new ArrayList<>();
    for (SqlExpression operand : operands) {
      String name = Let.formatName(arguments.size() + 1);
      if (operand instanceof Literal) {
        arguments.add(operand);
      } else {
        arguments.add(new ColumnReference(name));
        bindings.add(new Item(name, operand));
      }
    }
    SqlExpression body = substituteArguments(getExpression(), arguments);
    return bindings.isEmpty() ? body : new Let(bindings, body).toCall();
  }

  /** Returns whether {@code expression} is this template with any operands, or a Let of it. */
  public boolean matchesExpression(SqlExpression expression) {
    return matchesNode(getExpression(), expression, new HashMap<>())
        || Let.find(expression).filter(let -> matchesExpression(let.body())).isPresent();
  }

  private static boolean matchesNode(SqlNode pattern, SqlNode node, Map<String, SqlNode> operands) {
    if (pattern instanceof Parameter parameter) {
      return operands.computeIfAbsent(parameter.name(), name -> node).equals(node);
    }
    if (pattern.getClass() != node.getClass()) {
      return false;
    }
    List<SqlNode> patternChildren = pattern.listChildren();
    List<SqlNode> children = node.listChildren();
    Iterator<SqlNode> replacements = patternChildren.iterator();
    return children.size() == patternChildren.size()
        && node.mapChildren(child -> replacements.next()).equals(pattern)
        && IntStream.range(0, children.size())
            .allMatch(
                index -> matchesNode(patternChildren.get(index), children.get(index), operands));
  }

  private static int getIndex(Parameter parameter) {
    return Integer.parseInt(parameter.name()) - 1;
  }

  private static <T extends SqlNode> T substituteArguments(
      T root, List<? extends SqlNode> arguments) {
    return NodeMapper.transformTree(
        root,
        node -> {
          if (node instanceof FromItem item
              && item.source() instanceof NamedTable table
              && table.getName().startsWith("$")) {
            SqlNode argument = arguments.get(Integer.parseInt(table.getName().substring(1)) - 1);
            FromItem replacement =
                argument instanceof Query subquery
                    ? new FromItem(new DerivedTable(subquery))
                    : (FromItem) argument;
            return item.alias().isEmpty() ? replacement : replacement.withAlias(item.alias());
          }
          return node instanceof Parameter parameter ? arguments.get(getIndex(parameter)) : node;
        });
  }
}
