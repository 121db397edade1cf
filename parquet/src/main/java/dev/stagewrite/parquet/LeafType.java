package dev.stagewrite.parquet;

import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlType.Kind;
import dev.stagewrite.engine.type.SqlTypes;
import java.math.BigDecimal;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.MilliSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * The meaning of a primitive Parquet column.
 *
 * @param annotations the column's physical and logical type, in one form for all writers
 * @param type null for a timestamp of which the file does not say whether it is an instant
 * @param timeScale the number of fractional digits of the seconds of a stored time or duration
 * @param legacyTimeZone the writer's time zone if values are in the legacy calendar; otherwise null
 */
public record LeafType(
    SchemaElement annotations,
    @Nullable SqlType type,
    int timeScale,
    @Nullable String legacyTimeZone) {
  /** Stands for a logical type that cannot be read. */
  static final SqlType UNSUPPORTED = SqlType.parse("UNSUPPORTED");

  private static final int MILLIS = 3;
  private static final int MICROS = 6;
  private static final int NANOS = 9;
  private static final int INT96_BYTES = 12;
  private static final int INT128_BYTES = 16;
  private static final int EPOCH_JULIAN_DAY = 2_440_588;

  static LeafType of(SchemaElement element, ArrowField arrow, WriterMetadata writer) {
    SchemaElement annotations = LeafAnnotations.normalizeLeaf(element);
    LogicalType logical = annotations.getLogicalType();
    if (logical != null && logical.isSetTIME() && (arrow.isTime() || writer.isFromArrowCpp())) {
      // Up to release 21, pyarrow marks every time as UTC, although Arrow's times have no zone.
      annotations.setLogicalType(
          LogicalType.TIME(logical.getTIME().deepCopy().setIsAdjustedToUTC(false)));
    }
    SqlType type =
        LeafAnnotations.isUnknown(element) ? UNSUPPORTED : LeafAnnotations.getType(annotations);
    int timeScale = findTimeScale(annotations);
    if (type.getKind() == Kind.BLOB
        && annotations.getType_length() == INT128_BYTES
        && arrow.wideIntegerKind() != null) {
      return new LeafType(annotations, SqlType.of(arrow.wideIntegerKind()), timeScale, null);
    }
    if (type.equals(SqlType.BIGINT) && arrow.durationScale() != null) {
      return new LeafType(annotations, SqlType.of(Kind.INTERVAL), arrow.durationScale(), null);
    }
    if ((type.getKind() == Kind.TIME || type.getKind() == Kind.TIMETZ)
        && writer.isTimedelta(element.getName())) {
      return new LeafType(annotations, SqlType.of(Kind.INTERVAL), timeScale, null);
    }
    if (type.equals(SqlType.TIMESTAMP) && !annotations.isSetLogicalType()) {
      boolean isInt96 = element.getType() == Type.INT96;
      if (isInt96 && arrow.hasNanoseconds() && !writer.isFromSpark()) {
        Kind kind =
            Objects.equals(arrow.hasTimeZone(), true) ? Kind.TIMESTAMPTZ_NS : Kind.TIMESTAMP_NS;
        return new LeafType(annotations, SqlType.of(kind), NANOS, null);
      }
      if (writer.isFromSpark() || Objects.equals(arrow.hasTimeZone(), true)) {
        type = SqlType.TIMESTAMPTZ;
      } else if (arrow.hasTimeZone() == null && isInt96) {
        return new LeafType(annotations, null, NANOS, null);
      } else if (arrow.hasTimeZone() == null && !writer.isLocalTimestamp(element.getName())) {
        // The format defines TIMESTAMP_MILLIS and TIMESTAMP_MICROS as instants.
        type = SqlType.TIMESTAMPTZ;
      }
    }
    boolean isLegacy =
        (type.equals(SqlType.DATE) || type.equals(SqlType.TIMESTAMPTZ))
            && writer.usesLegacyCalendar(element.getType());
    return new LeafType(annotations, type, timeScale, isLegacy ? writer.getLegacyTimeZone() : null);
  }

  private static int findTimeScale(SchemaElement element) {
    LogicalType logical = element.getLogicalType();
    if (logical != null && (logical.isSetTIMESTAMP() || logical.isSetTIME())) {
      TimeUnit unit =
          logical.isSetTIME() ? logical.getTIME().getUnit() : logical.getTIMESTAMP().getUnit();
      return unit.isSetMILLIS() ? MILLIS : unit.isSetNANOS() ? NANOS : MICROS;
    }
    ConvertedType converted = element.getConverted_type();
    return converted == ConvertedType.TIMESTAMP_MILLIS || converted == ConvertedType.TIME_MILLIS
        ? MILLIS
        : MICROS;
  }

  public Kind getKind() {
    return type == null ? Kind.TIMESTAMP : type.getKind();
  }

  /** Returns whether the values are timestamps of any unit, with or without a time zone. */
  public boolean isTimestamp() {
    return switch (getKind()) {
      case TIMESTAMP, TIMESTAMPTZ, TIMESTAMP_NS, TIMESTAMPTZ_NS -> true;
      default -> false;
    };
  }

  boolean hasNanosecondUnit() {
    return timeScale == NANOS;
  }

  /** Returns whether {@link #formatValue} computes the value from the stored number. */
  boolean needsConversion(SqlType target) {
    if (isUnvalidatedText()) {
      return target.getKind() == Kind.VARCHAR;
    }
    if (isInt128()) {
      return target.getKind() != Kind.BLOB;
    }
    return switch (target.getKind()) {
      case TIMESTAMP, TIMESTAMPTZ ->
          legacyTimeZone != null
              || (isTimestamp() && timeScale == NANOS)
              || (annotations.getType() == Type.INT96 && target.getKind() == Kind.TIMESTAMPTZ);
      case TIMESTAMPTZ_NS -> legacyTimeZone != null || annotations.getType() == Type.INT96;
      case TIMESTAMP_NS -> legacyTimeZone != null || isNanosecondInt96();
      case DATE -> legacyTimeZone != null;
      case TIME -> getKind() == Kind.TIME_NS;
      case INTERVAL ->
          getKind() == Kind.INTERVAL && annotations.getType() != Type.FIXED_LEN_BYTE_ARRAY;
      default -> false;
    };
  }

  /**
   * Returns the annotations under which a copy of the column is read. They agree with {@code
   * target} where a cast would escape the bytes of a string or apply the time zone.
   */
  SchemaElement toElement(SqlType target) {
    SchemaElement element = annotations.deepCopy();
    Kind kind = target.getKind();
    if (needsConversion(target) && isNanosecondInt96()) {
      // DuckDB reads INT96 in microseconds. An interval has the same size and encodings.
      element
          .setType(Type.FIXED_LEN_BYTE_ARRAY)
          .setType_length(INT96_BYTES)
          .setConverted_type(ConvertedType.INTERVAL);
    } else if (needsConversion(target) || (kind == Kind.BLOB && getKind() != Kind.NULL)) {
      element.setConverted_type(null).unsetLogicalType();
    } else if (kind == Kind.VARCHAR && element.getType() == Type.BYTE_ARRAY) {
      element.setConverted_type(ConvertedType.UTF8).unsetLogicalType();
    } else if (isTimestamp() && element.getType() == Type.INT64) {
      TimeUnit unit =
          element.isSetLogicalType()
              ? element.getLogicalType().getTIMESTAMP().getUnit()
              : timeScale == MILLIS
                  ? TimeUnit.MILLIS(new MilliSeconds())
                  : TimeUnit.MICROS(new MicroSeconds());
      element
          .setConverted_type(null)
          .setLogicalType(LogicalType.TIMESTAMP(new TimestampType(isInstant(target), unit)));
    }
    return element;
  }

  private static boolean isInstant(SqlType type) {
    return type.getKind() == Kind.TIMESTAMPTZ || type.getKind() == Kind.TIMESTAMPTZ_NS;
  }

  /** Returns what the writer meant by {@code value} of the copy, castable to {@code target}. */
  String formatValue(String fieldName, String value, SqlType target, boolean isTruncated) {
    if (!needsConversion(target)) {
      return value;
    }
    if (isInt128()) {
      // Polars stores the least significant byte first, and a BIT starts with the most significant.
      return IntStream.iterate(INT128_BYTES, index -> index > 0, index -> index - 1)
          .mapToObj(index -> "array_slice(%1$s, %2$s, %2$s)".formatted(value, index))
          .collect(Collectors.joining(" || ", "(", ")::BIT::" + type));
    }
    if (isUnvalidatedText()) {
      return "decode(" + value + ")";
    }
    if (getKind() == Kind.DATE) {
      return "(DATE '1970-01-01' + " + LegacyCalendar.formatDays(value) + ")";
    }
    if (isNanosecondInt96() && !SqlTypes.removeNanoseconds(target).equals(target)) {
      // The first day of the range starts below the minimum of a BIGINT.
      String local =
          "make_timestamp_ns((%s * 86400000000000::HUGEINT + %s)::BIGINT)"
              .formatted(formatInt96Days(value), formatInt96Nanos(value));
      // A cast to an instant would apply the time zone.
      return isInstant(target) ? "(" + local + "::VARCHAR || '+00')" : local;
    }
    String micros =
        isNanosecondInt96()
            ? "(%s * 86400000000 + %s)"
                .formatted(
                    formatInt96Days(value),
                    formatMicros(fieldName, formatInt96Nanos(value), isTruncated))
            : formatMicros(fieldName, value, isTruncated);
    return switch (target.getKind()) {
      case INTERVAL -> "to_microseconds(" + micros + ")";
      case TIME -> "(TIME '00:00:00' + to_microseconds(" + micros + "))";
      default -> formatTimestamp(value, micros, isInstant(target) ? "timestamptz" : "timestamp");
    };
  }

  /** DuckDB stores an infinite nanosecond timestamp as {@code Long.MAX_VALUE} or its negation. */
  private String formatTimestamp(String number, String micros, String typeName) {
    String finite =
        "make_%s(%s)"
            .formatted(
                typeName,
                legacyTimeZone == null
                    ? micros
                    : LegacyCalendar.formatMicros(micros, legacyTimeZone));
    return (timeScale == NANOS && !isNanosecondInt96())
        ? "(CASE %1$s WHEN %2$s THEN 'infinity'::%3$s WHEN -%2$s THEN '-infinity'::%3$s ELSE %4$s END)"
            .formatted(number, Long.MAX_VALUE, typeName, finite)
        : finite;
  }

  /** Returns a type whose text is read as bytes, and validated only where a query needs it. */
  LeafType deferTextValidation() {
    return getKind() == Kind.VARCHAR
        ? new LeafType(
            annotations.deepCopy().setConverted_type(null), type, timeScale, legacyTimeZone)
        : this;
  }

  private boolean isUnvalidatedText() {
    return getKind() == Kind.VARCHAR && !annotations.isSetConverted_type();
  }

  private boolean isInt128() {
    return getKind() == Kind.HUGEINT || getKind() == Kind.UHUGEINT;
  }

  private boolean isNanosecondInt96() {
    return annotations.getType() == Type.INT96 && timeScale == NANOS;
  }

  /**
   * Returns the nanoseconds of the day, whose two halves are the months and the days of {@code
   * interval}.
   */
  private static String formatInt96Nanos(String interval) {
    return "(day(%1$s) * 4294967296 + ((year(%1$s) * 12 + month(%1$s)) & 4294967295))"
        .formatted(interval);
  }

  /** Returns the days since the epoch. The milliseconds of {@code interval} are the Julian day. */
  private static String formatInt96Days(String interval) {
    return "(hour(%1$s) * 3600000 + minute(%1$s) * 60000 + millisecond(%1$s) - %2$s)"
        .formatted(interval, EPOCH_JULIAN_DAY);
  }

  /**
   * The expression fails for a value with digits below a microsecond, unless {@code isTruncated}.
   */
  private String formatMicros(String fieldName, String value, boolean isTruncated) {
    if (annotations.getType() == Type.INT96 && !isNanosecondInt96()) {
      return "epoch_us(" + value + ")";
    }
    if (isTruncated && timeScale == NANOS && getKind() != Kind.INTERVAL) {
      return "((%1$s - (%1$s %% 1000 + 1000) %% 1000) // 1000)".formatted(value);
    }
    String message =
        "Column or field '%s' has a value with digits below a microsecond, which would be lost. %s"
            .formatted(fieldName, describeRemedy());
    return timeScale == NANOS
        ? "(CASE WHEN %1$s %% 1000 <> 0 THEN error(%2$s) ELSE %1$s // 1000 END)"
            .formatted(value, Sql.quoteLiteral(message))
        : "(" + value + "::BIGINT * " + BigDecimal.ONE.movePointRight(MICROS - timeScale) + ")";
  }

  private String describeRemedy() {
    if (!isTimestamp()) {
      return getKind() == Kind.TIME_NS
          ? "Cast it to TIME wherever the query reads it to drop them"
          : "Rewrite the file with microseconds, or with an integer column";
    }
    return "Cast it to TIMESTAMP or TIMESTAMPTZ wherever the query reads it to drop them, or "
        + (type == null
            ? "rewrite its INT96 values as INT64 nanoseconds to keep them"
            : "pass --property format-version=3 to keep them. If the input's files differ in its unit, rewrite them in one unit");
  }
}
