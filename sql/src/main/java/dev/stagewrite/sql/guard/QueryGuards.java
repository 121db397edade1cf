package dev.stagewrite.sql.guard;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.Cte;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Modifier;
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
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TableSource.DerivedTable;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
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
        query -> wrapDistinctUnnest(editor, query));
  }

  /**
   * The subquery computes each sort key that reads the FROM clause, unless it already selects it.
   */
  private static Query wrapDistinctUnnest(QueryEditor editor, Query query) {
    Select select = (Select) query.body();
    List<Item> items = new ArrayList<>(select.items());
    List<ColumnReference> addedColumns = new ArrayList<>();
    NodeMapper keyMapper =
        node -> {
          SqlExpression key = (SqlExpression) node;
          Optional<String> name = findColumnName(select, key);
          if (name.isPresent() || !readsFromClause(key)) {
            return name.<SqlExpression>map(ColumnReference::new).orElse(key);
          }
          ColumnReference column = new ColumnReference("stagewrite_sort_" + addedColumns.size());
          addedColumns.add(column);
          items.add(new Item(column.getName(), key));
          return column;
        };
    List<Modifier> modifiers =
        query.modifiers().stream()
            .map(
                modifier ->
                    modifier instanceof OrderBy ? keyMapper.replaceChildren(modifier) : modifier)
            .toList();
    Star star = new Star("", false, null, addedColumns, List.of(), List.of());
    return editor
        .createQuery("SELECT $2 FROM \"$1\"", new Query(select.withItems(items)), star)
        .withCtes(query.ctes())
        .withModifiers(modifiers);
  }

  /** A column of the FROM clause is qualified, and an aggregate can have none. */
  private static boolean readsFromClause(SqlExpression key) {
    return key.hasNode(ColumnReference.class, column -> column.path().size() > 1)
        || (key.hasNode(Call.class) && !Expressions.readsColumn(key));
  }

  /** Returns the name of the select item that computes {@code key}, unless another has it too. */
  private static Optional<String> findColumnName(Select select, SqlExpression key) {
    List<String> columnNames =
        select.items().stream()
            .map(
                item ->
                    item.alias().isEmpty()
                        ? Expressions.getColumnName(item.expression())
                        : item.alias())
            .toList();
    return IntStream.range(0, columnNames.size())
        .filter(
            index ->
                readsFromClause(key)
                    && Expressions.isEqualExpression(select.items().get(index).expression(), key))
        .mapToObj(columnNames::get)
        .filter(
            name ->
                !name.isEmpty() && columnNames.stream().filter(name::equalsIgnoreCase).count() == 1)
        .findFirst();
  }
}
