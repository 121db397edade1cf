package dev.stagewrite.sql.guard;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.Cte;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Modifier.DistinctOn;
import dev.stagewrite.sql.syntax.Modifier.OrderBy;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.RecursiveUnion;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Collate;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.PositionalReference;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TableSource.DerivedTable;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Rewrites clauses of a query. */
public final class QueryGuards {
  private static final String RANDOM_TEMPLATE = "least(random() + 0, $1)";

  private QueryGuards() {}

  /**
   * DuckDB merges equal conditions, and moves one below an unnest unless it can fail. So each call
   * gets a bound of its own that it never reaches, and an addition.
   */
  public static AnalysisContext rewriteRandomCalls(AnalysisContext context) {
    List<Call> calls =
        Stream.concat(
                context.findNodes(Select.class).stream()
                    .flatMap(
                        select -> Stream.of(select.where(), select.having(), select.qualify())),
                context.findNodes(JoinedTables.class).stream().map(JoinedTables::condition))
            .filter(Objects::nonNull)
            .flatMap(condition -> condition.findOwnNodes(Call.class).stream())
            .toList();
    List<Call> targets = calls.stream().filter(call -> call.isCall("random")).toList();
    QueryEditor editor = new QueryEditor(context);
    if (targets.isEmpty()
        || targets.size()
            == calls.stream()
                .filter(call -> editor.matchesTemplate(RANDOM_TEMPLATE, call))
                .distinct()
                .count()) {
      return context;
    }
    AtomicInteger bound = new AtomicInteger();
    return editor.rewriteTargets(
        Call.class,
        targets,
        call ->
            editor.createExpression(RANDOM_TEMPLATE, Literal.ofInteger(bound.incrementAndGet())));
  }

  /**
   * Keeps DuckDB from copying a sort in a query with a recursive CTE. The optimizer {@code
   * cte_inlining} would then be off, and a LIMIT would not end the recursion.
   */
  public static AnalysisContext materializeSortedCtes(AnalysisContext context) {
    return new QueryEditor(context)
        .rewriteMatches(
            Cte.class,
            cte ->
                cte.query().findModifier(OrderBy.class).isPresent()
                    && !context.findNodes(RecursiveUnion.class).isEmpty()
                    && countReferences(context.getQuery(), cte.name()) > 1,
            cte -> cte.withMaterialization(Cte.Materialization.CTE_MATERIALIZE_ALWAYS));
  }

  static long countReferences(Query query, String tableName) {
    return query.findNodes(NamedTable.class).stream()
        .filter(table -> table.getName().equalsIgnoreCase(tableName))
        .count();
  }

  /** The parser expands the ALL of ARRAY(SELECT ... ORDER BY ALL) to the FROM clause's columns. */
  public static AnalysisContext rewriteArrayOrders(AnalysisContext context) {
    QueryEditor editor = new QueryEditor(context);
    return editor.rewriteNodes(
        Select.class,
        (original, select) -> {
          if (!(select.from().source() instanceof DerivedTable table
              && table.query().body() instanceof Select input
              && input.items().size() == 2
              && input.items().get(1).alias().startsWith("__array_internal_idx_")
              && editor.matchesTemplate("COLUMNS(*)", input.items().get(1).expression()))) {
            return select;
          }
          IdentityHashMap<SqlNode, SqlNode> replacements = new IdentityHashMap<>();
          replacements.put(input, input.withItems(input.items().subList(0, 1)));
          select.findItemNodes(ColumnReference.class).stream()
              .filter(input.items().get(1)::isReferencedBy)
              .forEach(key -> replacements.put(key, new PositionalReference(1)));
          return NodeMapper.replaceNodes(select, replacements);
        });
  }

  /** As a sort key, #n counts an unnested struct as one column, and n counts its fields. */
  public static AnalysisContext rewritePositionalKeys(AnalysisContext context) {
    List<PositionalReference> keys =
        context.findNodes(Query.class).stream()
            .filter(QueryGuards::hasUnnest)
            .flatMap(query -> query.listSortKeys().stream())
            .map(key -> key instanceof Collate collate ? collate.operand() : key)
            .filter(PositionalReference.class::isInstance)
            .map(PositionalReference.class::cast)
            .toList();
    return new QueryEditor(context)
        .rewriteTargets(PositionalReference.class, keys, key -> Literal.ofInteger(key.position()));
  }

  private static boolean hasUnnest(Query query) {
    return query.body() instanceof Select select
        && select.findItemNodes(Call.class).stream()
            .anyMatch(call -> call.isCall("unnest", "unlist"));
  }

  /** DISTINCT compares as many columns as the select list has before a struct is expanded. */
  public static AnalysisContext rewriteDistinctUnnests(AnalysisContext context) {
    QueryEditor editor = new QueryEditor(context);
    return editor.rewriteMatches(
        Query.class,
        query ->
            query
                    .findModifier(DistinctOn.class)
                    .filter(distinct -> distinct.keys().isEmpty())
                    .isPresent()
                && hasUnnest(query),
        query -> {
          NodeMapper keyMapper =
              key -> toResultColumn(context, (SqlExpression) key, (Select) query.body());
          return editor
              .createQuery("FROM \"$1\"", new Query(query.body()))
              .withCtes(query.ctes())
              .withModifiers(
                  query.modifiers().stream()
                      .map(
                          modifier ->
                              modifier instanceof OrderBy
                                  ? keyMapper.replaceChildren(modifier)
                                  : modifier)
                      .toList());
        });
  }

  /** Returns a reference to the column of {@code select} that computes {@code key}, if any does. */
  private static SqlExpression toResultColumn(
      AnalysisContext context, SqlExpression key, Select select) {
    String name = Expressions.getColumnName(key);
    String keyText = context.formatExpression(key);
    for (Item item : select.items()) {
      String text = context.formatExpression(item.expression());
      if (item.isReferencedBy(key)) {
        return key;
      } else if (text.equalsIgnoreCase(keyText) && (name.isEmpty() || !item.alias().isEmpty())) {
        name = item.alias().isEmpty() ? text : item.alias();
      }
    }
    return name.isEmpty() ? key : new ColumnReference(name);
  }
}
