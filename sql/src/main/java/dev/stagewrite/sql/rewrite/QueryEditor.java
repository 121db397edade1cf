package dev.stagewrite.sql.rewrite;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TableSource.DerivedTable;
import dev.stagewrite.sql.syntax.TableSource.Pivot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;

/** Derives new versions of one query. A select item that changes keeps its column name. */
public final class QueryEditor {
  private final AnalysisContext context;
  private final IdentityHashMap<SqlExpression, String> columnNames = new IdentityHashMap<>();

  /** Computes the replacement of a node. */
  @FunctionalInterface
  public interface NodeRewriter<T extends SqlNode> {
    /**
     * Returns the replacement, or {@code node} to keep it.
     *
     * @param original the instance in the context's tree, for lookups by identity
     * @param node that instance after the replacements below it
     */
    SqlNode rewriteNode(T original, T node);
  }

  public QueryEditor(AnalysisContext context) {
    this.context = context;
  }

  /** Rewrites each instance of {@code type} after its descendants, except in the body of a Let. */
  public <T extends SqlNode> AnalysisContext rewriteNodes(Class<T> type, NodeRewriter<T> rewriter) {
    NodeMapper mapper =
        new NodeMapper() {
          @Override
          public SqlNode mapNode(SqlNode original) {
            if (Let.isGenerated(original)) {
              return original;
            }
            SqlNode node = replaceChildren(original);
            if (original instanceof Select select) {
              node = keepColumnNames(select, (Select) node);
            } else if (original instanceof Pivot pivot
                && pivot.aggregates().size() > 1
                && !pivot.equals(node)) {
              // Several aggregates are named by their text.
              node =
                  ((Pivot) node)
                      .withAggregates(keepNames(pivot.aggregates(), ((Pivot) node).aggregates()));
            }
            return type.isInstance(original)
                ? rewriter.rewriteNode(type.cast(original), type.cast(node))
                : node;
          }
        };
    return context.withQuery(mapper.mapChild(context.getQuery()));
  }

  /** Rewrites the instances in {@code targets}, each after its descendants. */
  public <T extends SqlNode> AnalysisContext rewriteTargets(
      Class<T> type, Collection<? extends T> targets, Function<T, SqlNode> rewriter) {
    Set<T> instances = Expressions.toIdentitySet(targets.stream());
    return targets.isEmpty()
        ? context
        : rewriteNodes(
            type, (original, node) -> instances.contains(original) ? rewriter.apply(node) : node);
  }

  /** Rewrites the instances of {@code type} in the context's tree that satisfy {@code filter}. */
  public <T extends SqlNode> AnalysisContext rewriteMatches(
      Class<T> type, Predicate<T> filter, Function<T, SqlNode> rewriter) {
    return rewriteTargets(type, context.findNodes(type).stream().filter(filter).toList(), rewriter);
  }

  /** Rewrites each expression whose bound form satisfies {@code filter}, given that form. */
  public AnalysisContext rewriteBound(
      Predicate<BoundExpression> filter,
      BiFunction<SqlExpression, BoundExpression, SqlExpression> rewriter) {
    return rewriteEntries(context.getBoundForms().matchExpressions(filter), rewriter);
  }

  /** Rewrites each key of {@code entries}, given its value. */
  public <V> AnalysisContext rewriteEntries(
      IdentityHashMap<SqlExpression, V> entries,
      BiFunction<SqlExpression, V, SqlExpression> rewriter) {
    return entries.isEmpty()
        ? context
        : rewriteNodes(
            SqlExpression.class,
            (original, node) ->
                entries.containsKey(original) ? rewriter.apply(node, entries.get(original)) : node);
  }

  /** Replaces the instance {@code target}. */
  public AnalysisContext replaceNode(SqlNode target, SqlNode replacement) {
    return rewriteTargets(SqlNode.class, List.of(target), node -> replacement);
  }

  /** Gives each changed item of {@code select} that has no alias its name in {@code original}. */
  @SuppressWarnings("ReferenceEquality")
  public Select keepColumnNames(Select original, Select select) {
    return select == original
        ? select
        : select.withItems(keepNames(original.items(), select.items()));
  }

  @SuppressWarnings("ReferenceEquality")
  private List<Item> keepNames(List<Item> originalItems, List<Item> newItems) {
    List<Item> items = new ArrayList<>(newItems);
    for (int index = 0; index < items.size(); index++) {
      Item item = originalItems.get(index);
      SqlExpression expression = items.get(index).expression();
      if (expression != item.expression() && item.isUnnamedColumn()) {
        items.set(index, new Item(getColumnName(item.expression()), expression));
      }
    }
    return items;
  }

  private String getColumnName(SqlExpression expression) {
    return expression instanceof ColumnReference column
        ? column.getName()
        : columnNames.computeIfAbsent(expression, context::formatExpression);
  }

  /** Applies {@link Template#createExpression}. */
  public SqlExpression createExpression(String template, SqlExpression... operands) {
    return Template.parseExpression(context.getEngine(), template).createExpression(operands);
  }

  /** Applies {@link Template#createLet}. */
  public SqlExpression createLet(String template, SqlExpression... operands) {
    return Template.parseExpression(context.getEngine(), template).createLet(operands);
  }

  /** Applies {@link Template#createQuery}. */
  public Query createQuery(String template, SqlNode... arguments) {
    return Template.parseQuery(context.getEngine(), template).createQuery(arguments);
  }

  /** Returns {@link #createQuery} as a FROM item with {@code alias}. */
  public FromItem createTable(String alias, String template, SqlNode... arguments) {
    return new FromItem(new DerivedTable(createQuery(template, arguments))).withAlias(alias);
  }

  /** Applies {@link Template#matchesExpression}. */
  public boolean matchesTemplate(String template, SqlExpression expression) {
    return Template.parseExpression(context.getEngine(), template).matchesExpression(expression);
  }

  /**
   * Replaces {@code operand} in {@code parent} by {@code template} of it, unless it matches that.
   */
  public SqlExpression wrapOperand(SqlExpression parent, SqlExpression operand, String template) {
    return matchesTemplate(template, operand)
        ? parent
        : NodeMapper.replaceNode(parent, operand, createExpression(template, operand));
  }
}
