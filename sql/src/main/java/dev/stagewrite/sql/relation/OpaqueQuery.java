package dev.stagewrite.sql.relation;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A query without a distribution rule, such as VALUES, a sample or a recursive CTE.
 *
 * @param tables the relations that {@code query} reads, by name; their columns are c0, c1 and so on
 * @param isRowLocal whether it may run on each part of its only table
 */
public record OpaqueQuery(
    Expression query, Map<String, Relation> tables, List<String> columns, boolean isRowLocal)
    implements Operator {
  static List<String> listTableColumns(int columnCount) {
    return IntStream.range(0, columnCount).mapToObj(index -> "c" + index).toList();
  }

  @Override
  public List<String> listColumns() {
    return columns;
  }

  @Override
  public List<Operator> listInputs() {
    return tables.values().stream().map(Relation::operator).toList();
  }

  @Override
  public Operator mapInputs(UnaryOperator<Operator> mapper) {
    Map<String, Relation> mapped = new LinkedHashMap<>(tables);
    mapped.replaceAll((name, table) -> table.mapOperator(mapper));
    return new OpaqueQuery(query, mapped, columns, isRowLocal);
  }

  @Override
  public Collection<Expression> listExpressions() {
    return List.of(query);
  }

  @Override
  public boolean isOrderSensitive() {
    return !isRowLocal && !tables.isEmpty();
  }
}
