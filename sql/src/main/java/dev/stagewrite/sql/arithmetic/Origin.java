package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.List;
import java.util.function.Supplier;

/** The source of a value. Each has one instance, so maps compare origins by identity. */
sealed interface Origin {
  /** An expression other than a resolved name. */
  record Computed(SqlExpression expression) implements Origin {}

  /**
   * A column that {@code reader} reads from a subquery, CTE or VALUES list.
   *
   * @param producer the Query or ValueRows that has {@code column}
   * @param tableName empty if the table has no name
   */
  record Exported(SqlNode producer, OutputColumn column, String tableName, Select reader)
      implements Origin {}

  /** A key in USING of a FULL JOIN. */
  record Merged(Term left, Term right) implements Origin {}

  /** A value that SQL cannot recompute from {@code inputs}. An input's column has no inputs. */
  record Opaque(Supplier<SqlType> type, List<Origin> inputs) implements Origin {}

  /** A table's name that is used as a struct of its columns. */
  record TableRow(List<NamedColumn> columns) implements Origin {}
}
