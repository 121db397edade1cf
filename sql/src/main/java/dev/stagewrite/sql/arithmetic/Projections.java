package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.TableSource.DerivedTable;
import java.util.List;
import java.util.stream.IntStream;

/** Builds a SELECT that reads the columns of a subquery by their indexes. */
final class Projections {
  private Projections() {}

  static ColumnReference getColumn(int index) {
    return new ColumnReference("stagewrite_column_" + index);
  }

  /** Returns {@code items}, which read the first {@code columnCount} columns of {@code query}. */
  static Query projectQuery(Query query, int columnCount, List<Item> items) {
    List<String> aliases =
        IntStream.range(0, columnCount).mapToObj(index -> getColumn(index).getName()).toList();
    return new Query(
        new Select(
            items, new FromItem(new DerivedTable(query), "stagewrite_subquery", aliases, null)));
  }

  /** Returns the left operand of IN, ANY or ALL as a row, given the subquery's column count. */
  static Call toRow(SqlExpression operand, int columnCount) {
    return columnCount > 1 && operand instanceof Call call && call.isCall("row", "struct_pack")
        ? call
        : new Call("row", List.of(operand));
  }

  /** Inverts {@link #toRow}. */
  static SqlExpression toOperand(Call row) {
    return row.arguments().size() == 1 ? row.getOperand(0) : row;
  }
}
