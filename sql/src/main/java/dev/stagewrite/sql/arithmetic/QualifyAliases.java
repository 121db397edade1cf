package dev.stagewrite.sql.arithmetic;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.rewrite.RewriteRule;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * In QUALIFY, DuckDB prefers a column of an outer query, or of the left side of a join, to an alias
 * of the subquery's own select list. This replaces each such alias by its expression, which is what
 * the binder does if no outer query has the name.
 */
public final class QualifyAliases {
  /** It precedes {@code valid_query}, because a captured name can make the query invalid. */
  public static final RewriteRule RULE =
      new RewriteRule("qualify_aliases", QualifyAliases::rewriteQuery, (before, after) -> true);

  private final NameResolver names;

  private QualifyAliases(AnalysisContext context) {
    names = new NameResolver(context);
  }

  @SuppressWarnings("ReferenceEquality")
  private static AnalysisContext rewriteQuery(AnalysisContext context) {
    List<Select> selects =
        context.findNodes(Select.class).stream()
            .filter(select -> select != context.getQuery().body() && mayReadAlias(select))
            .toList();
    if (selects.isEmpty()) {
      return context;
    }
    IdentityHashMap<SqlExpression, SqlExpression> replacements = new IdentityHashMap<>();
    try {
      QualifyAliases rule = new QualifyAliases(context);
      selects.stream()
          .filter(rule.names::hasOuterNames)
          .forEach(select -> rule.collectReplacements(select, replacements));
    } catch (RuntimeException e) {
      // The resolver assumes a valid query, and the binder's error is the clearer one.
      context.getPlan().requireValid();
      throw e;
    }
    return new QueryEditor(context)
        .rewriteEntries(replacements, (reference, replacement) -> replacement);
  }

  private static boolean mayReadAlias(Select select) {
    SqlExpression condition = select.qualify();
    return condition != null
        && (select.findItemNodes(Star.class).stream()
                .anyMatch(
                    star ->
                        star.isColumns()
                            || !star.renames().isEmpty()
                            || !star.replacements().isEmpty())
            || condition.hasNode(
                ColumnReference.class,
                column ->
                    select.items().stream()
                        .anyMatch(item -> item.alias().equalsIgnoreCase(column.getName()))));
  }

  private void collectReplacements(Select select, Map<SqlExpression, SqlExpression> replacements) {
    SqlExpression condition = requireNonNull(select.qualify());
    Set<Item> items = Expressions.toIdentitySet(names.getStars().expandItems(select).stream());
    for (ColumnReference reference : condition.findOwnNodes(ColumnReference.class)) {
      if (findAlias(reference, items).isPresent()) {
        SqlExpression replacement = inlineAliases(reference, items);
        if (Expressions.isVolatile(replacement)
            || isCapturedByLambda(condition, reference, replacement)) {
          throw StagewriteException.ofInvalidInput(
              "In this subquery, QUALIFY cannot read the alias '%s'. Compute it in a subquery of FROM",
              reference.getName());
        }
        replacements.put(reference, replacement);
      }
    }
  }

  private Optional<Item> findAlias(SqlNode node, Set<Item> items) {
    return node instanceof ColumnReference reference
        ? names.findResolution(reference).map(Resolution::alias).filter(items::contains)
        : Optional.empty();
  }

  private SqlExpression inlineAliases(SqlExpression expression, Set<Item> items) {
    NodeMapper mapper =
        child -> child instanceof SqlExpression operand ? inlineAliases(operand, items) : child;
    return findAlias(expression, items)
        .map(item -> inlineAliases(item.expression(), items))
        .orElseGet(() -> mapper.replaceChildren(expression));
  }

  private static boolean isCapturedByLambda(
      SqlExpression condition, ColumnReference reference, SqlExpression replacement) {
    return condition.findOwnNodes(Lambda.class).stream()
        .filter(
            lambda ->
                lambda.hasKeyword() && lambda.hasNode(ColumnReference.class, reference::equals))
        .flatMap(lambda -> lambda.parameters().findNodes(ColumnReference.class).stream())
        .anyMatch(
            parameter ->
                replacement.hasNode(
                    ColumnReference.class,
                    column -> column.path().get(0).equalsIgnoreCase(parameter.getName())));
  }
}
