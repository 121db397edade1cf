package dev.stagewrite.query.relation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.stagewrite.query.analysis.FunctionRules;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** A SQL expression, of which the planner knows little more than the columns that it reads. */
public final class Expression {
  private final Supplier<String> sql;
  private final Set<String> columns;
  private final JsonNode tree;
  private final boolean isVolatile;

  Expression(Supplier<String> sql, JsonNode tree) {
    this(
        sql,
        SyntaxTrees.listColumns(tree),
        tree,
        SyntaxTrees.callsAny(tree, FunctionRules.VOLATILE_FUNCTIONS));
  }

  private Expression(Supplier<String> sql, Set<String> columns, JsonNode tree, boolean isVolatile) {
    this.sql = sql;
    this.columns = columns;
    this.tree = tree;
    this.isVolatile = isVolatile;
  }

  /** Returns a reference to a column. */
  public static Expression ofColumn(String column) {
    return new Expression(() -> column, SyntaxTrees.createReference(column));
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
        MissingNode.getInstance(),
        operands.stream().anyMatch(Expression::isVolatile));
  }

  /** Returns the columns that any of {@code expressions} reads. */
  public static Set<String> listColumns(Collection<Expression> expressions) {
    Set<String> columns = new LinkedHashSet<>();
    expressions.forEach(expression -> columns.addAll(expression.columns));
    return columns;
  }

  /** Returns this expression, marked as one whose value differs between evaluations. */
  public Expression markVolatile() {
    return new Expression(sql, columns, tree, true);
  }

  public String getSql() {
    return sql.get();
  }

  public Set<String> getColumns() {
    return columns;
  }

  /** Returns the syntax tree; a missing node if the planner generated the expression. */
  public JsonNode getTree() {
    return tree;
  }

  public boolean isVolatile() {
    return isVolatile;
  }

  /** Returns the column that this expression copies. */
  public Optional<String> findColumn() {
    return SyntaxTrees.findColumn(tree);
  }

  /** Returns whether the expression changes the number of rows. */
  public boolean hasUnnest() {
    return SyntaxTrees.callsAny(tree, Set.of("unnest"));
  }
}
