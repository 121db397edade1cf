package dev.stagewrite.parquet;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.NavigableSet;
import java.util.TimeZone;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;

/**
 * Converts values of the hybrid Julian and Gregorian calendar of {@code java.util} to those with
 * the same year, month, day and time in the proleptic Gregorian calendar. The difference is a step
 * function, which becomes a CASE expression.
 */
public final class LegacyCalendar {
  /** From 1900 on, {@code java.util} and {@code java.time} also agree on time zone offsets. */
  public static final long END_EPOCH_SECOND =
      Instant.parse("1900-01-01T00:00:00Z").getEpochSecond();

  private static final long MILLIS_PER_DAY = 86_400_000;
  private static final int FIRST_CENTURY_YEAR = -4800;
  private static final TimeZone UTC = TimeZone.getTimeZone("UTC");

  private LegacyCalendar() {}

  /** Returns the converted value of the expression {@code days}, counted from the epoch. */
  static String formatDays(String days) {
    NavigableSet<Long> steps = new TreeSet<>();
    listCalendarSteps(UTC).forEach(millis -> steps.add(millis / MILLIS_PER_DAY));
    return formatSteps(
        days, steps, day -> rebaseMillis(day * MILLIS_PER_DAY, UTC) / MILLIS_PER_DAY, 1);
  }

  /** Returns the converted value of the expression {@code micros}, counted from the epoch. */
  static String formatMicros(String micros, String zoneId) {
    TimeZone zone = TimeZone.getTimeZone(ZoneId.of(zoneId, ZoneId.SHORT_IDS).normalized());
    NavigableSet<Long> steps = listCalendarSteps(zone);
    for (var transition : zone.toZoneId().getRules().getTransitions()) {
      // A local time in a gap or an overlap has the earlier offset.
      long localSeconds =
          transition.toEpochSecond()
              + Math.max(
                  transition.getOffsetBefore().getTotalSeconds(),
                  transition.getOffsetAfter().getTotalSeconds());
      steps.add(localSeconds * 1000 - zone.getRawOffset());
    }
    long endMillis = END_EPOCH_SECOND * 1000;
    steps.add(endMillis);
    return formatSteps(
        micros,
        steps.headSet(endMillis, true),
        millis -> millis < endMillis ? rebaseMillis(millis, zone) : millis,
        1000);
  }

  /** Returns the epoch milliseconds of each century's first 1 March, and of the calendar reform. */
  private static NavigableSet<Long> listCalendarSteps(TimeZone zone) {
    NavigableSet<Long> steps = new TreeSet<>();
    Calendar calendar = new GregorianCalendar(zone);
    for (int year = FIRST_CENTURY_YEAR; year <= 1500; year += 100) {
      calendar.clear();
      calendar.set(year, Calendar.MARCH, 1);
      steps.add(calendar.getTimeInMillis());
    }
    calendar.set(1582, Calendar.OCTOBER, 15);
    steps.add(calendar.getTimeInMillis());
    return steps;
  }

  private static long rebaseMillis(long millis, TimeZone zone) {
    Calendar calendar = new GregorianCalendar(zone);
    calendar.setTimeInMillis(millis);
    int year = calendar.get(Calendar.YEAR);
    // A 29 February that only the Julian calendar has becomes 1 March.
    return LocalDate.of(
            calendar.get(Calendar.ERA) == GregorianCalendar.AD ? year : 1 - year,
            calendar.get(Calendar.MONTH) + 1,
            1)
        .plusDays(calendar.get(Calendar.DAY_OF_MONTH) - 1L)
        .atStartOfDay()
        .plus(Math.floorMod(millis + zone.getOffset(millis), MILLIS_PER_DAY), ChronoUnit.MILLIS)
        .atZone(zone.toZoneId())
        .toInstant()
        .toEpochMilli();
  }

  /** One unit of {@code steps} and {@code rebase} is {@code factor} units of {@code value}. */
  private static String formatSteps(
      String value, NavigableSet<Long> steps, LongUnaryOperator rebase, long factor) {
    StringBuilder sql = new StringBuilder("(" + value + " + CASE");
    long shift = 0;
    for (long step : steps.descendingSet()) {
      shift = (rebase.applyAsLong(step) - step) * factor;
      sql.append(" WHEN " + value + " >= " + step * factor + " THEN " + shift);
    }
    return sql + " ELSE " + shift + " END)";
  }
}
