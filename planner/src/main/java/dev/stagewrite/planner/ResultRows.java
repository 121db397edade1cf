package dev.stagewrite.planner;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.sql.relation.ColumnPruner;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.SortKey;
import dev.stagewrite.sql.relation.SqlPrinter;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a query's last stage, whose columns have names that need no quotes.
 *
 * @param sql the user's SQL
 * @param relation the stage's operators, unless it runs that SQL unchanged
 * @param stageSql if not null, a query of the rows. The stage's hints apply only to SQL that
 *     contains it.
 */
record ResultRows(
    List<Column> columns, String sql, @Nullable Relation relation, @Nullable String stageSql) {
  ResultRows(List<Column> columns, String sql, @Nullable Relation relation) {
    this(columns, sql, relation, null);
  }

  /** Returns these rows, as the query of {@code stage} returns them without a sort. */
  ResultRows withStage(StagePlan stage) {
    return new ResultRows(columns, sql, relation, stage.sql());
  }

  /** Returns the name of the rows' column for a table column. */
  String resolveColumn(String tableColumn) {
    return getName(
        IntStream.range(0, columns.size())
            .filter(index -> columns.get(index).name().equalsIgnoreCase(tableColumn))
            .findFirst()
            .orElseThrow());
  }

  private String getName(int index) {
    return relation == null ? "result_" + index : relation.columns().get(index);
  }

  /** Returns the terms of the query's final ORDER BY, which may read further columns. */
  List<SortKey> getOrder() {
    return relation == null ? List.of() : relation.order();
  }

  List<ExchangeColumn> listExchangeColumns() {
    return IntStream.range(0, columns.size())
        .mapToObj(
            index ->
                new ExchangeColumn(
                    getName(index), ExchangeColumn.of(columns.get(index)).typedNull()))
        .distinct()
        .toList();
  }

  /** Returns a select list that gives the columns their names in the result. */
  String formatResultItems() {
    return IntStream.range(0, columns.size())
        .mapToObj(index -> getName(index) + " AS " + Sql.quoteIdentifier(columns.get(index).name()))
        .collect(Collectors.joining(", "));
  }

  /** Returns a table expression of the rows, without their final ORDER BY. */
  String formatTable() {
    return relation == null || (stageSql != null && listExchangeColumns().size() == columns.size())
        ? IntStream.range(0, columns.size())
            .mapToObj(this::getName)
            .collect(
                Collectors.joining(
                    ", ",
                    "(" + Objects.requireNonNullElse(stageSql, sql) + "\n) result_rows(",
                    ")"))
        : "("
            + SqlPrinter.formatRelation(
                new Relation(relation.operator(), relation.listRequiredColumns(), List.of()),
                relation.listRequiredColumns())
            + ")";
  }

  /** Returns the same columns of another query, which is given in both forms. */
  ResultRows replaceQuery(String otherSql, Operator root) {
    return new ResultRows(
        columns,
        otherSql,
        relation == null ? null : relation.mapOperator(unused -> root),
        stageSql == null ? null : otherSql);
  }

  /** Returns rows that may lack the columns outside {@code names}, for {@link #formatTable}. */
  ResultRows pruneColumns(Collection<String> names) {
    if (relation == null) {
      return this;
    }
    Operator pruned = ColumnPruner.pruneColumns(relation.operator(), names);
    return new ResultRows(List.of(), sql, new Relation(pruned, List.copyOf(names), List.of()));
  }
}
