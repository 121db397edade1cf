package dev.stagewrite.sql.analysis;

import dev.stagewrite.engine.Sql;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.TypeName;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Answers questions about expressions from their syntax alone. */
public final class Expressions {
  private Expressions() {}

  /** Returns whether two evaluations of {@code node} can differ. */
  public static boolean isVolatile(SqlNode node) {
    return node.hasNode(SqlNode.class, Expressions::isVolatileNode);
  }

  /** Returns whether {@code node} itself is a volatile call, or has a sample. */
  public static boolean isVolatileNode(SqlNode node) {
    return (node instanceof Call call && FunctionRules.VOLATILE_FUNCTIONS.contains(call.getName()))
        || (node instanceof FromItem table && table.sample() != null)
        || (node instanceof Select select && select.sample() != null);
  }

  public static boolean readsColumn(SqlNode node) {
    return node.hasNode(ColumnReference.class);
  }

  /** Returns whether the text of a literal in {@code node} contains a match of {@code pattern}. */
  public static boolean hasLiteral(SqlNode node, Pattern pattern) {
    return node.hasNode(Literal.class, literal -> pattern.matcher(literal.text()).find());
  }

  /** Returns the last name of a column reference; empty for other nodes. */
  public static String getColumnName(SqlNode node) {
    return node instanceof ColumnReference column ? column.getName() : "";
  }

  /**
   * Compares two expressions of one scope without the case of names. If true, their values are
   * equal.
   */
  public static boolean isEqualExpression(SqlExpression first, SqlExpression second) {
    return isSameExpression(first, second)
        && listColumnPaths(first).equals(listColumnPaths(second));
  }

  /**
   * Compares two expressions without the case of names, and the qualifiers that one omits. If true,
   * DuckDB may take one for the other, but {@code s.x} can also be a field.
   */
  public static boolean isSameExpression(SqlExpression first, SqlExpression second) {
    if (first.getClass() != second.getClass()
        || !normalizeNames(first).equals(normalizeNames(second))) {
      return false;
    }
    List<String> firstPaths = listColumnPaths(first);
    List<String> secondPaths = listColumnPaths(second);
    return IntStream.range(0, firstPaths.size())
        .allMatch(
            index ->
                firstPaths.get(index).endsWith(secondPaths.get(index))
                    || secondPaths.get(index).endsWith(firstPaths.get(index)));
  }

  /** Returns each column reference of {@code expression} in lower case, as {@code ."t"."a"}. */
  public static List<String> listColumnPaths(SqlExpression expression) {
    return expression.findNodes(ColumnReference.class).stream()
        .map(column -> column.path().stream().map(name -> "." + Sql.quoteIdentifier(name)))
        .map(names -> names.collect(Collectors.joining()).toLowerCase(Locale.ROOT))
        .toList();
  }

  /** Returns {@code expression} with unqualified names of one case. */
  static SqlExpression normalizeNames(SqlExpression expression) {
    return NodeMapper.transformTree(
        expression,
        node -> {
          if (node instanceof ColumnReference column) {
            return new ColumnReference(column.getName().toLowerCase(Locale.ROOT));
          } else if (node instanceof Call call) {
            return call.withPath(List.of(call.getName()));
          } else if (node instanceof Cast cast) {
            return new Cast(cast.operand(), (TypeName) normalizeNames(cast.type()), cast.isTry());
          }
          return node instanceof TypeName type
              ? new TypeName(List.of(type.getName()), type.parameters())
              : node;
        });
  }

  /** Returns a set of {@code nodes} that compares them by identity. */
  public static <T> Set<T> toIdentitySet(Stream<? extends T> nodes) {
    Set<T> set = Collections.newSetFromMap(new IdentityHashMap<>());
    nodes.forEach(set::add);
    return set;
  }
}
