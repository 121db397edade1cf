package dev.stagewrite.sql.relation;

import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** An immutable node of a query. Its rows have no order but that of the input files. */
public sealed interface Operator
    permits Scan,
        Filter,
        Project,
        Lateral,
        Aggregate,
        Window,
        Distinct,
        Sort,
        Join,
        SetOperation,
        SharedReference,
        With,
        OpaqueQuery {
  /** Returns the distinct names of the output columns. */
  List<String> listColumns();

  /** Returns the operators that this one reads. */
  List<Operator> listInputs();

  /** Returns a copy with {@code mapper} applied to each input. */
  Operator mapInputs(UnaryOperator<Operator> mapper);

  /** Returns the expressions that this operator itself evaluates. */
  default Collection<Expression> listExpressions() {
    return List.of();
  }

  /** Returns the input columns that this operator itself compares, groups or sorts by. */
  default List<String> listKeyColumns() {
    return List.of();
  }

  /** Returns whether this operator itself calls a function such as {@code random()}. */
  default boolean isVolatile() {
    return listExpressions().stream().anyMatch(Expression::isVolatile);
  }

  /** Returns whether this operator exposes the order of its input, as {@code list()} does. */
  default boolean isOrderSensitive() {
    return false;
  }

  /** Returns all operators below this one, and then this one. Shared queries are not entered. */
  default Stream<Operator> streamOperators() {
    return Stream.concat(listInputs().stream().flatMap(Operator::streamOperators), Stream.of(this));
  }

  /** Returns the distinct names of both collections, in order. */
  static List<String> mergeColumns(Collection<String> first, Collection<String> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
