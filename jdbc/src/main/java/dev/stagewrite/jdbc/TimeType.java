package dev.stagewrite.jdbc;

import java.sql.Date;
import java.sql.Time;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Optional;

/** The types that a coordinator sends as integers, because Arrow's driver would shift them. */
enum TimeType {
  DATE(Types.DATE, Date.class, ChronoUnit.DAYS),
  TIME(Types.TIME, Time.class, ChronoUnit.MICROS),
  TIME_NS(Types.TIME, Time.class, ChronoUnit.NANOS),
  TIMESTAMP_S(Types.TIMESTAMP, Timestamp.class, ChronoUnit.SECONDS),
  TIMESTAMP_MS(Types.TIMESTAMP, Timestamp.class, ChronoUnit.MILLIS),
  TIMESTAMP(Types.TIMESTAMP, Timestamp.class, ChronoUnit.MICROS),
  TIMESTAMP_NS(Types.TIMESTAMP, Timestamp.class, ChronoUnit.NANOS),
  TIMESTAMPTZ(Types.TIMESTAMP_WITH_TIMEZONE, Timestamp.class, ChronoUnit.MICROS),
  TIMESTAMPTZ_NS(Types.TIMESTAMP_WITH_TIMEZONE, Timestamp.class, ChronoUnit.NANOS);

  final int jdbcType;
  final Class<?> javaType;
  private final ChronoUnit unit;

  TimeType(int jdbcType, Class<?> javaType, ChronoUnit unit) {
    this.jdbcType = jdbcType;
    this.javaType = javaType;
    this.unit = unit;
  }

  static Optional<TimeType> findType(String typeName) {
    return Arrays.stream(values()).filter(type -> type.name().equals(typeName)).findFirst();
  }

  /** Returns a value of {@code java.time}, or the text of a value that it cannot represent. */
  Object decodeValue(long count) {
    if (jdbcType == Types.TIME) {
      return Duration.of(count, unit).toDays() == 1
          ? "24:00:00"
          : LocalTime.MIDNIGHT.plus(count, unit);
    }
    long infinity = this == DATE ? Integer.MAX_VALUE : Long.MAX_VALUE;
    if (count == infinity || count == -infinity) {
      return count > 0 ? "infinity" : "-infinity";
    }
    if (this == DATE) {
      return LocalDate.ofEpochDay(count);
    }
    Instant instant = Instant.EPOCH.plus(count, unit);
    return jdbcType == Types.TIMESTAMP
        ? LocalDateTime.ofInstant(instant, ZoneOffset.UTC)
        : instant.atOffset(ZoneOffset.UTC);
  }
}
