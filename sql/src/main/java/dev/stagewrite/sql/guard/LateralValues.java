package dev.stagewrite.sql.guard;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.TableSource.DerivedTable;
import dev.stagewrite.sql.syntax.TableSource.NoTable;
import dev.stagewrite.sql.syntax.TableSource.ValueRows;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Replaces VALUES that read outer columns, whose plan {@code EXPLAIN (SQL)} cannot always print.
 */
public final class LateralValues {
  private LateralValues() {}

  /**
   * Returns a query with the rows of {@code sql}. It does not bind if a column of VALUES mixes
   * types that a list cannot.
   */
  public static String rewriteSql(Engine engine, String sql) {
    return new QueryEditor(new AnalysisContext(engine, sql, Map.of()))
        .rewriteMatches(ValueRows.class, Expressions::readsColumn, LateralValues::unnestColumns)
        .getSql();
  }

  /** Unnests one list for each column. */
  private static DerivedTable unnestColumns(ValueRows values) {
    List<Item> items =
        IntStream.range(0, values.rows().get(0).size())
            .mapToObj(
                index -> {
                  Call list =
                      new Call(
                          "list_value", values.rows().stream().map(row -> row.get(index)).toList());
                  return new Item("col" + index, new Call("unnest", List.of(list)));
                })
            .toList();
    return new DerivedTable(new Query(new Select(items, new FromItem(new NoTable()))));
  }
}
