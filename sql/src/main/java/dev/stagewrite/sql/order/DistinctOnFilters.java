package dev.stagewrite.sql.order;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.rewrite.RewriteRule;
import dev.stagewrite.sql.syntax.Modifier;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.TableSource;
import java.util.ArrayList;
import java.util.List;

/** DuckDB moves an outer filter below a DISTINCT ON without ORDER BY, but not below an OFFSET. */
public final class DistinctOnFilters {
  /** Adds {@code OFFSET 0} to each such subquery, after {@link DistinctOnKeyFilters}. */
  public static final RewriteRule RULE =
      new RewriteRule("distinct_on_filters", DistinctOnFilters::rewriteQuery);

  private DistinctOnFilters() {}

  private static AnalysisContext rewriteQuery(AnalysisContext original) {
    AnalysisContext context = DistinctOnKeyFilters.copyFilters(original);
    return new QueryEditor(context)
        .rewriteMatches(
            Query.class,
            query -> selectsFirstRows(query) && !query.equals(context.getQuery()),
            DistinctOnFilters::blockPushdown);
  }

  static Query blockPushdown(Query query) {
    if (query.findModifier(Modifier.Limit.class).isPresent()) {
      return query;
    }
    List<Modifier> modifiers = new ArrayList<>(query.modifiers());
    modifiers.add(new Modifier.Limit(null, SqlExpression.Literal.ofInteger(0), false));
    return query.withModifiers(modifiers);
  }

  static boolean isGrouped(Select select) {
    return !select.groupBy().keys().isEmpty() || select.groupBy().isAll();
  }

  /**
   * Returns whether the order of its input decides the rows of a SELECT DISTINCT ON. A join or an
   * aggregate has no order, and a select list of only the keys has no choice.
   */
  static boolean selectsFirstRows(Query query) {
    List<SqlExpression> keys =
        query
            .findModifier(Modifier.DistinctOn.class)
            .map(Modifier.DistinctOn::keys)
            .orElse(List.of());
    return !keys.isEmpty()
        && query.findModifier(Modifier.OrderBy.class).isEmpty()
        && query.body() instanceof Select select
        && !isGrouped(select)
        && !(select.from().source() instanceof TableSource.JoinedTables)
        && !select.items().stream()
            .allMatch(
                item ->
                    keys.stream()
                        .anyMatch(key -> Expressions.isEqualExpression(item.expression(), key)));
  }
}
