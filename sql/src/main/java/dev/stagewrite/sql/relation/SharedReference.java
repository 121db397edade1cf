package dev.stagewrite.sql.relation;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Reads a common table expression.
 *
 * @param sourceColumns the name in the definition of each output column
 */
public record SharedReference(SharedQuery query, Map<String, String> sourceColumns)
    implements Operator {
  /** Returns a reference to all columns of {@code query}, under their own names. */
  public static SharedReference of(SharedQuery query) {
    Map<String, String> sourceColumns = new LinkedHashMap<>();
    query.definition().listColumns().forEach(column -> sourceColumns.put(column, column));
    return new SharedReference(query, sourceColumns);
  }

  /** As {@link #of}, but each column gets a new name, which is added to {@code newNames}. */
  public static SharedReference ofNewColumns(
      SharedQuery query, ExpressionFactory factory, Map<String, String> newNames) {
    Map<String, String> sourceColumns = new LinkedHashMap<>();
    for (String column : query.definition().listColumns()) {
      sourceColumns.put(newNames.computeIfAbsent(column, unused -> factory.createColumn()), column);
    }
    return new SharedReference(query, sourceColumns);
  }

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

  /** Returns the operators of {@code root}, and those of each shared query that it needs, once. */
  public static List<Operator> listAllOperators(Operator root) {
    List<Operator> operators = new ArrayList<>(root.streamOperators().toList());
    Set<String> visitedNames = new HashSet<>();
    for (int index = 0; index < operators.size(); index++) {
      if (operators.get(index) instanceof SharedReference reference
          && visitedNames.add(reference.query().name())) {
        reference.query().definition().streamOperators().forEach(operators::add);
      }
    }
    return operators;
  }
}
