package dev.stagewrite.sql.relation;

import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;

/** Joins each row to the rows of {@code query}, a table function of that row's columns. */
public record Lateral(Operator input, Expression query, List<String> queryColumns)
    implements Operator {
  @Override
  public List<String> listColumns() {
    return Operator.mergeColumns(input.listColumns(), queryColumns);
  }

  @Override
  public List<Operator> listInputs() {
    return List.of(input);
  }

  @Override
  public Operator mapInputs(UnaryOperator<Operator> mapper) {
    return new Lateral(mapper.apply(input), query, queryColumns);
  }

  @Override
  public Collection<Expression> listExpressions() {
    return List.of(query);
  }
}
