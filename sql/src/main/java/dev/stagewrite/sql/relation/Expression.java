package dev.stagewrite.sql.relation;

import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.statement.SqlLexer;
import dev.stagewrite.sql.statement.Token;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A SQL expression, of which the planner knows little more than the columns that it reads. */
public final class Expression {
  private static final Set<String> UNNEST_NAMES = Set.of("unnest", "unlist");

  private final Supplier<String> sql;
  private final Set<String> columns;
  private final @Nullable SqlNode tree;
  private final boolean isVolatile;
  private final BooleanSupplier hasUnnest;

  Expression(Supplier<String> sql, SqlNode tree) {
    this(
        sql,
        SyntaxTrees.listColumns(tree),
        tree,
        Expressions.isVolatile(tree),
        () -> UNNEST_NAMES.stream().anyMatch(name -> SyntaxTrees.hasCall(tree, name)));
  }

  private Expression(
      Supplier<String> sql,
      Set<String> columns,
      @Nullable SqlNode tree,
      boolean isVolatile,
      BooleanSupplier hasUnnest) {
    this.hasUnnest = hasUnnest;
    this.sql = sql;
    this.columns = columns;
    this.tree = tree;
    this.isVolatile = isVolatile;
  }

  /** Returns a reference to a column. */
  public static Expression ofColumn(String column) {
    return new Expression(() -> column, new ColumnReference(column));
  }

  /** Returns {@code template} with {@code operands} in place of its format specifiers. */
  public static Expression of(String template, Expression... operands) {
    return combineOperands(List.of(operands), texts -> template.formatted(texts.toArray()));
  }

  /** Returns the expression that {@code formatter} builds from the SQL of {@code operands}. */
  static Expression combineOperands(
      List<Expression> operands, Function<List<String>, String> formatter) {
    return new Expression(
        () -> formatter.apply(operands.stream().map(Expression::getSql).toList()),
        listColumns(operands),
        null,
        operands.stream().anyMatch(Expression::isVolatile),
        () ->
            operands.stream().anyMatch(Expression::hasUnnest)
                || callsUnnest(formatter.apply(Collections.nCopies(operands.size(), "NULL"))));
  }

  /** A template has no syntax tree, so its tokens decide. */
  private static boolean callsUnnest(String templateSql) {
    List<Token> tokens = SqlLexer.listTokens(templateSql);
    return IntStream.range(1, tokens.size())
        .anyMatch(
            index ->
                tokens.get(index).matches("(")
                    && UNNEST_NAMES.contains(
                        SqlTypes.foldName(tokens.get(index - 1).text().replace("\"", ""))));
  }

  /** Returns the columns that any of {@code expressions} reads. */
  public static Set<String> listColumns(Collection<Expression> expressions) {
    Set<String> columns = new LinkedHashSet<>();
    expressions.forEach(expression -> columns.addAll(expression.columns));
    return columns;
  }

  /** Returns this expression, marked as one whose value differs between evaluations. */
  public Expression markVolatile() {
    return new Expression(sql, columns, tree, true, hasUnnest);
  }

  public String getSql() {
    return sql.get();
  }

  public Set<String> getColumns() {
    return columns;
  }

  /** Returns the syntax tree if its root is a {@code type}. A template's result has no tree. */
  public <T extends SqlNode> Optional<T> findTree(Class<T> type) {
    return type.isInstance(tree) ? Optional.of(type.cast(tree)) : Optional.empty();
  }

  public boolean isVolatile() {
    return isVolatile;
  }

  /** Returns the column that this expression copies. */
  public Optional<String> findColumn() {
    return findTree(SqlNode.class).flatMap(SyntaxTrees::findColumn);
  }

  /** Returns whether the expression changes the number of rows. */
  public boolean hasUnnest() {
    return hasUnnest.getAsBoolean();
  }
}
