package dev.stagewrite.sql.guard;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.syntax.Cte;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Modifier.Limit;
import dev.stagewrite.sql.syntax.Modifier.OrderBy;
import dev.stagewrite.sql.syntax.Over;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Compound;
import dev.stagewrite.sql.syntax.QueryBody.RecursiveUnion;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import dev.stagewrite.sql.syntax.TableSource.NamedTable;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Refuses calls and clauses that DuckDB computes wrongly, and that the syntax tree shows. */
public final class QueryRefusals {
  private QueryRefusals() {}

  public static void checkQuery(AnalysisContext context) {
    Map<String, String> structFieldNames = new HashMap<>();
    for (Call call : context.findNodes(Call.class)) {
      refuseOrderedQuantile(call);
      refuseOrderedWindowCall(call);
      refuseFieldCase(call, structFieldNames);
    }
    for (Query query : context.findNodes(Query.class)) {
      if (query.body() instanceof Select select) {
        refuseColumnsOfMergedKey(query, select);
      } else if (query.body() instanceof RecursiveUnion union) {
        refuseRecursiveLimit(context, union);
      }
    }
  }

  private static void refuseOrderedQuantile(Call call) {
    if (FunctionGuards.isDescendingAggregate(call)
        && call.hasName("quantile", "quantile_cont", "quantile_disc")
        && call.arguments().size() == 2
        && !Expressions.isEqualExpression(
            call.orderKeys().get(0).expression(), call.getOperand(0))) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB reverses %s(x, q ORDER BY y DESC) although y is not x; remove the ORDER BY, or repeat x in it",
          call.getName());
    }
  }

  private static void refuseOrderedWindowCall(Call call) {
    Over over = call.over();
    if (over == null || call.orderKeys().isEmpty()) {
      return;
    }
    boolean hasOwnRow =
        !over.start().type().name().contains("FOLLOWING")
            && !over.end().type().name().contains("PRECEDING")
            && over.exclusion() == Over.Exclusion.NO_OTHER;
    if (call.hasName("lead", "lag") || (call.hasName("rank", "percent_rank") && !hasOwnRow)) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB can compute a wrong %s() with an ORDER BY among its arguments; put the ORDER BY in the OVER clause, or use list() over the frame",
          call.getName());
    }
  }

  /** DuckDB takes structs whose field names differ only in case for one common subexpression. */
  private static void refuseFieldCase(Call call, Map<String, String> structFieldNames) {
    if (!call.isCall("struct_pack")) {
      return;
    }
    String names = call.arguments().stream().map(Item::alias).collect(Collectors.joining(", "));
    String otherNames = structFieldNames.putIfAbsent(names.toLowerCase(Locale.ROOT), names);
    if (otherNames != null && !otherNames.equals(names)) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB confuses structs with the fields (%s) and (%s), which differ only in case; use one spelling, or json_object()",
          otherNames, names);
    }
  }

  /** In a recursive term, a LIMIT without ORDER BY counts each branch of a union on its own. */
  private static void refuseRecursiveLimit(AnalysisContext context, RecursiveUnion union) {
    Set<String> unionCteNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    // A definition precedes the CTEs that read it.
    for (Cte cte : context.findNodes(Cte.class)) {
      if (hasUnion(cte, unionCteNames)) {
        unionCteNames.add(cte.name());
      }
    }
    if (union
        .step()
        .hasNode(
            Query.class,
            query ->
                query.findModifier(Limit.class).filter(QueryRefusals::mayRemoveRows).isPresent()
                    && query.findModifier(OrderBy.class).isEmpty()
                    && hasUnion(query, unionCteNames))) {
      throw StagewriteException.ofInvalidInput(
          "In a recursive CTE, a LIMIT over a UNION keeps too many rows in DuckDB; put ORDER BY before the LIMIT");
    }
  }

  private static boolean mayRemoveRows(Limit limit) {
    return limit.count() != null || !Literal.ofInteger(0).equals(limit.offset());
  }

  private static boolean hasUnion(SqlNode root, Set<String> unionCteNames) {
    return root.hasNode(Compound.class)
        || root.hasNode(NamedTable.class, table -> unionCteNames.contains(table.getName()))
        || root.hasNode(
            RecursiveUnion.class,
            union -> QueryGuards.countReferences(union.step(), union.cteName()) == 0);
  }

  /** COLUMNS with a list or a lambda omits the merged key of a full join. */
  private static void refuseColumnsOfMergedKey(Query query, Select select) {
    if (hasMergedKey(select.from())
        && query.findOwnNodes(Star.class).stream()
            .anyMatch(star -> star.selector() != null && !(star.selector() instanceof Literal))) {
      throw StagewriteException.ofInvalidInput(
          "COLUMNS with a list or a lambda omits the key of a FULL JOIN with USING in DuckDB; name the columns, or put the join in a subquery");
    }
  }

  static boolean hasMergedKey(FromItem table) {
    return table.source() instanceof JoinedTables join
        && ((join.kind() == JoinedTables.Kind.FULL && join.condition() == null)
            || hasMergedKey(join.left())
            || hasMergedKey(join.right()));
  }
}
