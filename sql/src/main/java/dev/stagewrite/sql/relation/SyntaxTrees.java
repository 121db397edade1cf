package dev.stagewrite.sql.relation;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads and derives the syntax trees of an exported plan. */
public final class SyntaxTrees {
  private SyntaxTrees() {}

  /** Returns the column that {@code node} copies. */
  public static Optional<String> findColumn(SqlNode node) {
    return node instanceof ColumnReference column && column.path().size() == 1
        ? Optional.of(column.getName())
        : Optional.empty();
  }

  /** Returns the value of an integer literal, which may have a cast. */
  public static OptionalLong findInteger(SqlExpression expression) {
    String text =
        (expression instanceof Cast cast ? cast.operand() : expression)
            .findLiteral(Literal.Kind.INTEGER)
            .orElse("");
    return text.matches("-?[0-9]{1,18}")
        ? OptionalLong.of(Long.parseLong(text))
        : OptionalLong.empty();
  }

  /** Returns the columns that {@code tree} reads. Lambda parameters are not columns. */
  public static Set<String> listColumns(SqlNode tree) {
    return tree.findNodes(ColumnReference.class).stream()
        .map(column -> column.path().get(0))
        .filter(ExpressionFactory::isColumnName)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Returns {@code tree} with each key of {@code newNames} replaced. */
  public static <T extends SqlNode> T renameColumns(T tree, Map<String, String> newNames) {
    return NodeMapper.transformTree(
        tree,
        node ->
            node instanceof ColumnReference column && newNames.containsKey(column.path().get(0))
                ? replacePrefix(column, 1, requireNonNull(newNames.get(column.path().get(0))))
                : node);
  }

  /** Returns {@code reference} with {@code column} in place of its first {@code length} names. */
  static ColumnReference replacePrefix(ColumnReference reference, int length, String column) {
    return new ColumnReference(
        Stream.concat(Stream.of(column), reference.path().stream().skip(length)).toList());
  }

  static boolean hasCall(SqlNode tree, String functionName) {
    return tree.hasNode(Call.class, call -> call.hasName(functionName));
  }

  /** Replaces the outermost expressions that satisfy {@code condition} by references to columns. */
  static Query extractExpressions(
      Query query,
      Predicate<SqlExpression> condition,
      Function<SqlExpression, String> columnOfExpression) {
    return new NodeMapper() {
      @Override
      public SqlNode mapNode(SqlNode node) {
        return node instanceof SqlExpression expression && condition.test(expression)
            ? new ColumnReference(columnOfExpression.apply(expression))
            : replaceChildren(node);
      }
    }.mapChild(query);
  }
}
