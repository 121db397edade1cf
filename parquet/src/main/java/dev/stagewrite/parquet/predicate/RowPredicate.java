package dev.stagewrite.parquet.predicate;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.parquet.predicate.InputFilter.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * A condition on the rows of an input, by which files, manifests, row groups and rows are skipped.
 * It may accept more rows than the query does, and never fewer.
 */
public sealed interface RowPredicate {
  /** Returns the predicate that accepts every row. */
  static RowPredicate ofTrue() {
    return new And(List.of());
  }

  /** Returns false only if no row satisfies it, given the range of each column in those rows. */
  boolean mayMatch(Function<Column, ValueRange> getRange);

  /** Returns a set that contains the value of a column in every accepted row. */
  ValueSet getValues(String columnName);

  /** Returns the stored form. */
  InputFilter toFilter();

  /** Returns the conjunction of {@code filters}. A comparison that cannot be decided is true. */
  static RowPredicate parseFilters(List<InputFilter> filters, List<Column> columns) {
    return ofAll(filters.stream().map(filter -> parseFilter(filter, columns)).toList());
  }

  /** Returns the conjunction of {@code operands}. */
  static RowPredicate ofAll(List<RowPredicate> operands) {
    List<RowPredicate> terms =
        operands.stream().flatMap(operand -> operand.listConjuncts().stream()).toList();
    return terms.size() == 1 ? terms.get(0) : new And(terms);
  }

  /** Returns the disjunction of {@code operands}. */
  static RowPredicate ofAny(List<RowPredicate> operands) {
    return operands.contains(ofTrue()) ? ofTrue() : new Or(operands);
  }

  /** Returns the terms that must all hold. */
  default List<RowPredicate> listConjuncts() {
    return this instanceof And conjunction ? conjunction.operands() : List.of(this);
  }

  private static RowPredicate parseFilter(InputFilter filter, List<Column> columns) {
    if (filter.operator() == Operator.AND) {
      return parseFilters(filter.operands(), columns);
    }
    if (filter.operator() == Operator.OR) {
      return ofAny(
          filter.operands().stream().map(operand -> parseFilter(operand, columns)).toList());
    }
    Column column =
        columns.stream()
            .filter(candidate -> candidate.name().equals(filter.column()))
            .findFirst()
            .orElse(null);
    if (column == null) {
      return ofTrue();
    }
    SqlType type = column.type();
    List<Object> constants = new ArrayList<>();
    for (String text : filter.values()) {
      Object value = ValueText.parseValue(type, text);
      if (value == null) {
        return ofTrue();
      }
      constants.add(value);
    }
    return new Membership(column, type, ValueSet.ofComparison(filter.operator(), constants));
  }

  /** Accepts the rows that all operands accept. */
  record And(List<RowPredicate> operands) implements RowPredicate {
    @Override
    public boolean mayMatch(Function<Column, ValueRange> getRange) {
      return operands.stream().allMatch(operand -> operand.mayMatch(getRange));
    }

    @Override
    public ValueSet getValues(String columnName) {
      return operands.stream()
          .map(operand -> operand.getValues(columnName))
          .reduce(ValueSet.ALL, ValueSet::intersectWith);
    }

    @Override
    public InputFilter toFilter() {
      return InputFilter.combineFilters(
          Operator.AND, operands.stream().map(RowPredicate::toFilter).toList());
    }
  }

  /** Accepts the rows that any operand accepts. */
  record Or(List<RowPredicate> operands) implements RowPredicate {
    @Override
    public boolean mayMatch(Function<Column, ValueRange> getRange) {
      return operands.stream().anyMatch(operand -> operand.mayMatch(getRange));
    }

    @Override
    public ValueSet getValues(String columnName) {
      return ValueSet.ofUnion(
          operands.stream().map(operand -> operand.getValues(columnName)).toList());
    }

    @Override
    public InputFilter toFilter() {
      return InputFilter.combineFilters(
          Operator.OR, operands.stream().map(RowPredicate::toFilter).toList());
    }
  }

  /** Accepts the rows in which {@code column}, of {@code type}, has one of {@code values}. */
  record Membership(Column column, SqlType type, ValueSet values) implements RowPredicate {
    @Override
    public boolean mayMatch(Function<Column, ValueRange> getRange) {
      ValueRange range = getRange.apply(column);
      // NaN is greater than every number in DuckDB, and writers leave it out of their bounds.
      return (acceptsNan() && range.mayHaveValue()) || values.mayOverlap(range.restrictTo(type));
    }

    /** Returns whether NaN is among the values. */
    public boolean acceptsNan() {
      return type.isFloatingPoint()
          && values.intervals().stream().anyMatch(interval -> interval.upper() == null);
    }

    @Override
    public ValueSet getValues(String columnName) {
      return column.name().equals(columnName) ? values : ValueSet.ALL;
    }

    @Override
    public InputFilter toFilter() {
      List<InputFilter> alternatives = new ArrayList<>();
      List<Object> points = new ArrayList<>();
      for (ValueSet.Interval interval : values.intervals()) {
        if (interval.isPoint()) {
          points.add(requireNonNull(interval.lower()));
        } else {
          alternatives.add(toFilter(interval));
        }
      }
      if (!points.isEmpty()) {
        alternatives.add(createFilter(points.size() == 1 ? Operator.EQ : Operator.IN, points));
      }
      if (values.hasNull()) {
        alternatives.add(createFilter(Operator.IS_NULL, List.of()));
      }
      return InputFilter.combineFilters(Operator.OR, alternatives);
    }

    private InputFilter toFilter(ValueSet.Interval interval) {
      List<InputFilter> limits = new ArrayList<>();
      if (interval.lower() != null) {
        limits.add(
            createFilter(
                interval.includesLower() ? Operator.GE : Operator.GT, List.of(interval.lower())));
      }
      if (interval.upper() != null) {
        limits.add(
            createFilter(
                interval.includesUpper() ? Operator.LE : Operator.LT, List.of(interval.upper())));
      }
      return limits.isEmpty()
          ? createFilter(Operator.IS_NOT_NULL, List.of())
          : InputFilter.combineFilters(Operator.AND, limits);
    }

    private InputFilter createFilter(Operator operator, List<Object> constants) {
      return new InputFilter(
          column.name(),
          operator,
          constants.stream().map(value -> ValueText.formatValue(type, value)).toList());
    }
  }
}
