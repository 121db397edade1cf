package dev.stagewrite.planner;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlType.Kind;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.parquet.predicate.RowPredicate;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.parquet.predicate.ValueSet;
import dev.stagewrite.parquet.predicate.ValueSet.Interval;
import dev.stagewrite.parquet.predicate.ValueText;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * An expression of one column that keeps the order of its values, such as a cast or {@code year}.
 *
 * @param type that of the expression
 * @param invert maps an interval of the expression's values to one that has all the column's values
 *     that give them
 * @param usesEraYear whether it has the year of an instant, which DuckDB makes positive before year
 *     1
 */
record MonotonicTerm(
    Column column, SqlType type, UnaryOperator<Interval> invert, boolean usesEraYear) {
  private static final BigDecimal MICROSECOND = BigDecimal.valueOf(1, 6);
  private static final BigDecimal DAY = BigDecimal.valueOf(ValueRange.SECONDS_PER_DAY);

  /** Returns the offsets from UTC, in seconds, that a time zone has within days of a time. */
  interface OffsetFinder {
    LongSummaryStatistics findOffsets(BigDecimal epochSeconds);
  }

  static MonotonicTerm ofColumn(Column column) {
    return new MonotonicTerm(column, column.type(), interval -> interval, false);
  }

  /**
   * Returns a predicate that accepts every row in which the expression has one of {@code values}.
   */
  RowPredicate toPredicate(ValueSet values) {
    try {
      List<Interval> intervals = new ArrayList<>(values.intervals().stream().map(invert).toList());
      if (usesEraYear) {
        intervals.add(Interval.ofClosed(null, getYearStart(BigDecimal.valueOf(2))));
      }
      return new RowPredicate.Membership(
          column, column.type(), ValueSet.of(intervals, values.hasNull()));
    } catch (DateTimeException | ArithmeticException e) {
      // A limit lies beyond all dates.
      return RowPredicate.ofTrue();
    }
  }

  /** Appends a function of type {@code resultType}. The two inverses get inclusive limits. */
  private MonotonicTerm applyFunction(
      SqlType resultType,
      UnaryOperator<BigDecimal> invertLower,
      UnaryOperator<BigDecimal> invertUpper) {
    return new MonotonicTerm(
        column,
        resultType,
        interval -> {
          Interval closed = closeInterval(interval, resultType);
          return invert.apply(
              closeInterval(
                  Interval.ofClosed(
                      closed.lower() instanceof BigDecimal lower ? invertLower.apply(lower) : null,
                      closed.upper() instanceof BigDecimal upper ? invertUpper.apply(upper) : null),
                  type));
        },
        usesEraYear);
  }

  /** Moves each limit inward to the nearest value of {@code type}. */
  private static Interval closeInterval(Interval interval, SqlType type) {
    BigDecimal step =
        switch (type.getKind()) {
          case DATE -> DAY;
          case TIMESTAMP, TIMESTAMPTZ -> MICROSECOND;
          case DECIMAL -> BigDecimal.valueOf(1, type.getScale());
          default -> BigDecimal.ONE;
        };
    return interval.roundInward(step);
  }

  private boolean isLocalTime() {
    return type.getKind() == Kind.DATE || type.getKind() == Kind.TIMESTAMP;
  }

  private boolean isTemporal() {
    return isLocalTime() || type.getKind() == Kind.TIMESTAMPTZ;
  }

  Optional<MonotonicTerm> applyCast(SqlType target, OffsetFinder zone) {
    if (target.equals(type)) {
      return Optional.of(this);
    }
    if (isTemporal()) {
      return Optional.ofNullable(
          switch (target.getKind()) {
            case DATE ->
                toLocalTime(zone)
                    .applyFunction(
                        target, lower -> lower, upper -> upper.add(DAY).subtract(MICROSECOND));
            case TIMESTAMP -> toLocalTime(zone);
            case TIMESTAMPTZ -> toInstant(zone);
            default -> null;
          });
    }
    boolean isExactNumber =
        (type.isInteger() || type.getKind() == Kind.DECIMAL) && !target.isFloatingPoint();
    return SqlTypes.mergeTypes(type, target)
        .filter(merged -> isExactNumber && merged.equals(target))
        .map(merged -> applyFunction(target, lower -> lower, upper -> upper));
  }

  /**
   * Near a change of offset, local times are not monotonic, so the limits use the extreme offsets.
   */
  private MonotonicTerm toLocalTime(OffsetFinder zone) {
    return isLocalTime()
        ? applyFunction(SqlType.TIMESTAMP, lower -> lower, upper -> upper)
        : applyFunction(
            SqlType.TIMESTAMP,
            lower -> lower.subtract(BigDecimal.valueOf(zone.findOffsets(lower).getMax())),
            upper -> upper.subtract(BigDecimal.valueOf(zone.findOffsets(upper).getMin())));
  }

  private MonotonicTerm toInstant(OffsetFinder zone) {
    return applyFunction(
        SqlType.TIMESTAMPTZ,
        lower -> lower.add(BigDecimal.valueOf(zone.findOffsets(lower).getMin())),
        upper -> upper.add(BigDecimal.valueOf(zone.findOffsets(upper).getMax())));
  }

  /** Applies {@code AT TIME ZONE}. */
  Optional<MonotonicTerm> applyTimeZone(OffsetFinder zone) {
    return isTemporal()
        ? Optional.of(isLocalTime() ? toInstant(zone) : toLocalTime(zone))
        : Optional.empty();
  }

  Optional<MonotonicTerm> applyYear(OffsetFinder zone) {
    if (!isTemporal()) {
      return Optional.empty();
    }
    MonotonicTerm term =
        toLocalTime(zone)
            .applyFunction(
                SqlType.BIGINT,
                MonotonicTerm::getYearStart,
                year -> getYearStart(year.add(BigDecimal.ONE)).subtract(MICROSECOND));
    return Optional.of(
        new MonotonicTerm(column, term.type, term.invert, usesEraYear || !isLocalTime()));
  }

  private static BigDecimal getYearStart(BigDecimal year) {
    return ValueText.toSeconds(LocalDate.of(year.intValueExact(), 1, 1).atStartOfDay());
  }

  Optional<MonotonicTerm> applyTruncation(CalendarUnit unit, OffsetFinder zone) {
    if (!isTemporal()) {
      return Optional.empty();
    }
    UnaryOperator<BigDecimal> getNextStart =
        seconds -> ValueText.toSeconds(unit.getNextStart(ValueText.toDateTime(seconds)));
    MonotonicTerm local =
        toLocalTime(zone)
            .applyFunction(
                SqlType.TIMESTAMP,
                lower -> getNextStart.apply(lower.subtract(MICROSECOND)),
                upper -> getNextStart.apply(upper).subtract(MICROSECOND));
    return Optional.of(isLocalTime() ? local : local.toInstant(zone));
  }

  /** A unit of {@code date_trunc}. */
  enum CalendarUnit {
    YEAR,
    QUARTER,
    MONTH,
    WEEK,
    DAY,
    HOUR,
    MINUTE,
    SECOND;

    static Optional<CalendarUnit> findUnit(String name) {
      return Stream.of(values()).filter(unit -> unit.name().equalsIgnoreCase(name)).findFirst();
    }

    /** Returns the start of the period after the one that contains {@code time}. */
    LocalDateTime getNextStart(LocalDateTime time) {
      LocalDateTime day = time.truncatedTo(ChronoUnit.DAYS);
      return switch (this) {
        case YEAR -> day.withDayOfYear(1).plusYears(1);
        case QUARTER -> day.with(IsoFields.DAY_OF_QUARTER, 1).plusMonths(3);
        case MONTH -> day.withDayOfMonth(1).plusMonths(1);
        case WEEK -> day.with(DayOfWeek.MONDAY).plusWeeks(1);
        case DAY -> day.plusDays(1);
        case HOUR -> time.truncatedTo(ChronoUnit.HOURS).plusHours(1);
        case MINUTE -> time.truncatedTo(ChronoUnit.MINUTES).plusMinutes(1);
        case SECOND -> time.truncatedTo(ChronoUnit.SECONDS).plusSeconds(1);
      };
    }
  }
}
