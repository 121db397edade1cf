package dev.stagewrite.jdbc;

import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * Converts the date types of {@code java.sql}, which mean the fields that they show in the zone of
 * a {@code calendar} argument, or in the JVM's zone if that is null.
 */
@SuppressWarnings("JavaUtilDate") // JDBC's types extend it.
final class LegacyTimes {
  private static final int NANOS_PER_MILLI = 1_000_000;

  private LegacyTimes() {}

  static LocalDateTime toLocalDateTime(Date value, @Nullable Calendar calendar)
      throws SQLException {
    Calendar fields = createCalendar(calendar);
    fields.setTimeInMillis(value.getTime());
    int year = fields.get(Calendar.YEAR);
    try {
      return LocalDateTime.of(
          fields.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year,
          fields.get(Calendar.MONTH) + 1,
          fields.get(Calendar.DAY_OF_MONTH),
          fields.get(Calendar.HOUR_OF_DAY),
          fields.get(Calendar.MINUTE),
          fields.get(Calendar.SECOND),
          value instanceof Timestamp timestamp
              ? timestamp.getNanos()
              : fields.get(Calendar.MILLISECOND) * NANOS_PER_MILLI);
    } catch (DateTimeException e) {
      throw new SQLDataException(value + " exists only in the Julian calendar", e);
    }
  }

  /** Returns the timestamp that shows {@code time}, or a later one if the zone skips that time. */
  static Timestamp toNearestTimestamp(LocalDateTime time, @Nullable Calendar calendar) {
    Calendar fields = createCalendar(calendar);
    fields.clear();
    int year = time.getYear();
    fields.set(Calendar.ERA, year > 0 ? GregorianCalendar.AD : GregorianCalendar.BC);
    fields.set(
        year > 0 ? year : 1 - year,
        time.getMonthValue() - 1,
        time.getDayOfMonth(),
        time.getHour(),
        time.getMinute(),
        time.getSecond());
    Timestamp timestamp = new Timestamp(fields.getTimeInMillis());
    timestamp.setNanos(time.getNano());
    return timestamp;
  }

  static SQLException createGapFailure(Object value, @Nullable Calendar calendar) {
    return new SQLDataException(
        "%s does not exist in the time zone %s. Pass a Calendar of UTC, or read a type of java.time"
            .formatted(value, createCalendar(calendar).getTimeZone().getID()));
  }

  private static Calendar createCalendar(@Nullable Calendar calendar) {
    return new GregorianCalendar(calendar == null ? TimeZone.getDefault() : calendar.getTimeZone());
  }
}
