package dev.stagewrite.sql.relation;

import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Reads an input, or a view of a query stage.
 *
 * @param sourceColumns the name in the source of each output column
 */
public record Scan(String sourceName, Map<String, String> sourceColumns) implements Operator {
  @Override
  public List<String> listColumns() {
    return List.copyOf(sourceColumns.keySet());
  }

  @Override
  public List<Operator> listInputs() {
    return List.of();
  }

  @Override
  public Operator mapInputs(UnaryOperator<Operator> mapper) {
    return this;
  }
}
