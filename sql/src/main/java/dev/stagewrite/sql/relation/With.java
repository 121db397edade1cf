package dev.stagewrite.sql.relation;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Computes each of {@code definitions} once in a batch; {@code body} scans them by name. */
public record With(Map<String, Operator> definitions, Operator body) implements Operator {
  @Override
  public List<String> listColumns() {
    return body.listColumns();
  }

  @Override
  public List<Operator> listInputs() {
    return Stream.concat(definitions.values().stream(), Stream.of(body)).toList();
  }

  @Override
  public Operator mapInputs(UnaryOperator<Operator> mapper) {
    Map<String, Operator> mapped = new LinkedHashMap<>(definitions);
    mapped.replaceAll((name, definition) -> mapper.apply(definition));
    return new With(mapped, mapper.apply(body));
  }
}
