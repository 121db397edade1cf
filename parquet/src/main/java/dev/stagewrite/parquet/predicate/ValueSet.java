package dev.stagewrite.parquet.predicate;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of values of one column, in the form of the bounds of {@link ValueRange}.
 *
 * @param intervals disjoint, not empty and in ascending order
 */
public record ValueSet(List<Interval> intervals, boolean hasNull) {
  public static final ValueSet ALL =
      new ValueSet(List.of(new Interval(null, false, null, false)), true);

  /** The values between two limits, of which null is infinite. */
  public record Interval(
      @Nullable Object lower,
      boolean includesLower,
      @Nullable Object upper,
      boolean includesUpper) {
    public static Interval ofClosed(@Nullable Object lower, @Nullable Object upper) {
      return new Interval(lower, lower != null, upper, upper != null);
    }

    /** Returns whether the interval has exactly one value. */
    public boolean isPoint() {
      return lower != null && upper != null && ValueRange.compareBounds(lower, upper) == 0;
    }

    boolean endsBefore(Interval other) {
      if (upper == null || other.lower == null) {
        return false;
      }
      int order = ValueRange.compareBounds(upper, other.lower);
      return order < 0 || (order == 0 && !(includesUpper && other.includesLower));
    }

    int compareLower(Interval other) {
      if (lower == null || other.lower == null) {
        return Boolean.compare(lower != null, other.lower != null);
      }
      int order = ValueRange.compareBounds(lower, other.lower);
      return order != 0 ? order : Boolean.compare(other.includesLower, includesLower);
    }

    int compareUpper(Interval other) {
      if (upper == null || other.upper == null) {
        return Boolean.compare(upper == null, other.upper == null);
      }
      int order = ValueRange.compareBounds(upper, other.upper);
      return order != 0 ? order : Boolean.compare(includesUpper, other.includesUpper);
    }

    /** Returns the closed interval of the multiples of {@code step} in an interval of numbers. */
    public Interval roundInward(BigDecimal step) {
      return ofClosed(
          lower instanceof BigDecimal limit ? roundUp(limit, includesLower, step) : null,
          upper instanceof BigDecimal limit
              ? roundUp(limit.negate(), includesUpper, step).negate()
              : null);
    }

    private static BigDecimal roundUp(BigDecimal limit, boolean isIncluded, BigDecimal step) {
      return step.multiply(
          isIncluded
              ? limit.divide(step, 0, RoundingMode.CEILING)
              : limit.divide(step, 0, RoundingMode.FLOOR).add(BigDecimal.ONE));
    }

    Interval withUpperOf(Interval other) {
      return new Interval(lower, includesLower, other.upper, other.includesUpper);
    }
  }

  /** Returns the union of {@code intervals}, which may be empty, overlap and have any order. */
  public static ValueSet of(List<Interval> intervals, boolean hasNull) {
    List<Interval> merged = new ArrayList<>();
    for (Interval interval :
        intervals.stream()
            .filter(item -> !item.endsBefore(item))
            .sorted(Interval::compareLower)
            .toList()) {
      Interval last = merged.isEmpty() ? null : merged.get(merged.size() - 1);
      if (last == null || last.endsBefore(interval)) {
        merged.add(interval);
      } else if (last.compareUpper(interval) < 0) {
        merged.set(merged.size() - 1, last.withUpperOf(interval));
      }
    }
    return new ValueSet(merged, hasNull);
  }

  /** Returns the values that satisfy a comparison with {@code constants}. */
  public static ValueSet ofComparison(InputFilter.Operator operator, List<Object> constants) {
    return of(
        switch (operator) {
          case EQ, IN -> constants.stream().map(value -> Interval.ofClosed(value, value)).toList();
          case LT, LE ->
              List.of(
                  new Interval(null, false, constants.get(0), operator == InputFilter.Operator.LE));
          case GT, GE ->
              List.of(
                  new Interval(constants.get(0), operator == InputFilter.Operator.GE, null, false));
          case IS_NULL -> List.of();
          case IS_NOT_NULL -> ALL.intervals;
          case AND, OR ->
              throw new IllegalArgumentException("operator=" + operator + " is not a comparison");
        },
        operator == InputFilter.Operator.IS_NULL);
  }

  static ValueSet ofUnion(List<ValueSet> sets) {
    return of(
        sets.stream().flatMap(set -> set.intervals.stream()).toList(),
        sets.stream().anyMatch(ValueSet::hasNull));
  }

  ValueSet intersectWith(ValueSet other) {
    List<Interval> shared = new ArrayList<>();
    for (int index = 0, otherIndex = 0;
        index < intervals.size() && otherIndex < other.intervals.size(); ) {
      Interval left = intervals.get(index);
      Interval right = other.intervals.get(otherIndex);
      boolean endsLeftFirst = left.compareUpper(right) < 0;
      shared.add(
          (left.compareLower(right) > 0 ? left : right).withUpperOf(endsLeftFirst ? left : right));
      index += endsLeftFirst ? 1 : 0;
      otherIndex += endsLeftFirst ? 0 : 1;
    }
    return of(shared, hasNull && other.hasNull);
  }

  /** Returns false only if no value of {@code range} is in this set. */
  public boolean mayOverlap(ValueRange range) {
    if (hasNull && range.mayHaveNull()) {
      return true;
    }
    return range.mayHaveValue()
        && Collections.binarySearch(
                intervals,
                Interval.ofClosed(range.lower(), range.upper()),
                (left, right) -> left.endsBefore(right) ? -1 : right.endsBefore(left) ? 1 : 0)
            >= 0;
  }
}
