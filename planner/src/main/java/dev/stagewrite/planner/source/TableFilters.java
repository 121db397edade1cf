package dev.stagewrite.planner.source;

import dev.stagewrite.input.IcebergTypes;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.predicate.RowPredicate;
import java.util.List;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expression;

/** Expresses the filters of a scan for Iceberg's own evaluators. */
public final class TableFilters {
  private TableFilters() {}

  /**
   * Returns an expression over the current schema that is true for every row of {@code filters}.
   */
  public static Expression toExpression(List<InputFilter> filters, TableMetadata metadata) {
    return toExpression(filters, metadata.schema(), metadata.specs());
  }

  /** Returns such an expression for a table with {@code schema} and {@code specs}. */
  public static Expression toExpression(
      List<InputFilter> filters, Schema schema, List<PartitionSpec> specs) {
    return IcebergFilters.toExpression(
        RowPredicate.parseFilters(filters, IcebergTypes.toColumns(schema)), schema, specs);
  }
}
