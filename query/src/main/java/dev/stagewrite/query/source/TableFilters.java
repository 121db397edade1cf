package dev.stagewrite.query.source;

import dev.stagewrite.query.input.IcebergTypes;
import dev.stagewrite.query.predicate.InputFilter;
import dev.stagewrite.query.predicate.RowPredicate;
import java.util.List;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expression;

/** Expresses the filters of a scan for Iceberg's own evaluators. */
public final class TableFilters {
  private TableFilters() {}

  /**
   * Returns an expression over the current schema that is true for every row of {@code filters}.
   */
  public static Expression toExpression(List<InputFilter> filters, TableMetadata metadata) {
    return IcebergFilters.toExpression(
        RowPredicate.parseFilters(filters, IcebergTypes.toColumns(metadata.schema())),
        metadata.schema(),
        metadata.specs());
  }
}
