package dev.stagewrite.sql.relation;

import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;

/** Keeps the rows that satisfy all {@code conditions}. */
public record Filter(Operator input, List<Expression> conditions) implements Operator {
  @Override
  public List<String> listColumns() {
    return input.listColumns();
  }

  @Override
  public List<Operator> listInputs() {
    return List.of(input);
  }

  @Override
  public Operator mapInputs(UnaryOperator<Operator> mapper) {
    return new Filter(mapper.apply(input), conditions);
  }

  @Override
  public Collection<Expression> listExpressions() {
    return conditions;
  }
}
