package dev.stagewrite.flight;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.statement.Parameters;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.TimeMilliVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.util.Text;

/** Converts the values that a client binds to SQL literals. */
final class ParameterLiterals {
  private ParameterLiterals() {}

  /** Returns the literals of each row of {@code stream}. */
  static List<List<String>> readRows(FlightStream stream) {
    List<List<String>> rows = new ArrayList<>();
    long length = 0;
    while (stream.next()) {
      VectorSchemaRoot root = stream.getRoot();
      for (int index = 0;
          index < root.getRowCount() && !root.getFieldVectors().isEmpty();
          index++) {
        List<String> row = new ArrayList<>();
        for (FieldVector vector : root.getFieldVectors()) {
          String literal = formatValue(vector, index);
          length += literal.length();
          row.add(literal);
        }
        if (length > SelectStatement.MAXIMUM_LENGTH) {
          throw StagewriteException.ofInvalidInput(
              "The parameters exceed the limit of %d characters; send a smaller batch",
              SelectStatement.MAXIMUM_LENGTH);
        }
        rows.add(row);
      }
    }
    return rows;
  }

  private static String formatValue(FieldVector vector, int index) {
    Object value = vector.getObject(index);
    ArrowType type = vector.getField().getType();
    if (value == null) {
      return "NULL";
    }
    if (vector.getField().getDictionary() != null) {
      throw createTypeFailure(vector);
    }
    // Integers and strings have no cast, so that DuckDB adapts them to their context.
    if (type instanceof ArrowType.Int integer) {
      long bits = ((BaseIntVector) vector).getValueAsLong(index);
      return integer.getIsSigned()
          ? Long.toString(bits)
          : Long.toUnsignedString(bits & (-1L >>> (Long.SIZE - integer.getBitWidth())));
    }
    if (value instanceof Text) {
      return Parameters.formatLiteral(value.toString());
    }
    if (type instanceof ArrowType.Decimal decimal && value instanceof BigDecimal number) {
      // DuckDB prints 0.19 as .19 if its type has no integer digit.
      int precision = Math.max(decimal.getPrecision(), decimal.getScale() + 1);
      return formatCast(
          number.toPlainString(),
          "DECIMAL("
              + Math.min(precision, SqlType.MAXIMUM_DECIMAL_PRECISION)
              + ", "
              + decimal.getScale()
              + ")");
    }
    if (type instanceof ArrowType.Timestamp timestamp) {
      LocalDateTime time =
          LocalDateTime.ofInstant(
              Instant.EPOCH.plus(
                  ((TimeStampVector) vector).get(index), toChronoUnit(timestamp.getUnit())),
              ZoneOffset.UTC);
      String suffix = formatPrecisionSuffix(time.toLocalTime());
      String text =
          formatDate(time.toLocalDate()) + " " + DateTimeFormatter.ISO_LOCAL_TIME.format(time);
      return timestamp.getTimezone() == null
          ? formatCast(text, "TIMESTAMP" + suffix)
          : formatCast(text + "+00", "TIMESTAMPTZ" + suffix);
    }
    if (type instanceof ArrowType.Time time) {
      return formatTime(
          vector instanceof TimeMilliVector millis
              ? Duration.ofMillis(millis.get(index))
              : Duration.of(((Number) value).longValue(), toChronoUnit(time.getUnit())));
    }
    if (type instanceof ArrowType.Date) {
      return formatCast(
          formatDate(
              value instanceof LocalDateTime time
                  ? time.toLocalDate()
                  : LocalDate.ofEpochDay((Integer) value)),
          "DATE");
    }
    if (value instanceof Double || value instanceof Float) {
      return formatCast(value.toString(), value instanceof Float ? "FLOAT" : "DOUBLE");
    }
    if (value instanceof byte[] bytes) {
      return formatCast(HexFormat.of().withPrefix("\\x").formatHex(bytes), "BLOB");
    }
    if (value instanceof Boolean) {
      return value.toString();
    }
    throw createTypeFailure(vector);
  }

  /** Unlike a {@link LocalTime}, a TIME can be the end of the day. */
  private static String formatTime(Duration sinceMidnight) {
    int order = sinceMidnight.compareTo(Duration.ofDays(1));
    if (sinceMidnight.isNegative() || order > 0) {
      throw StagewriteException.ofInvalidInput(
          "A time parameter is %s after midnight; expected 0 to 24 hours", sinceMidnight);
    }
    LocalTime time = LocalTime.MIDNIGHT.plus(sinceMidnight);
    return formatCast(
        order == 0 ? "24:00:00" : DateTimeFormatter.ISO_LOCAL_TIME.format(time),
        "TIME" + formatPrecisionSuffix(time));
  }

  private static String formatPrecisionSuffix(LocalTime time) {
    return time.truncatedTo(ChronoUnit.MICROS).equals(time) ? "" : "_NS";
  }

  /** DuckDB takes no plus sign before a year above 9999. */
  private static String formatDate(LocalDate date) {
    return date.toString().replace("+", "");
  }

  private static String formatCast(String text, String typeSql) {
    return "CAST('" + text + "' AS " + typeSql + ")";
  }

  private static ChronoUnit toChronoUnit(TimeUnit unit) {
    return switch (unit) {
      case SECOND -> ChronoUnit.SECONDS;
      case MILLISECOND -> ChronoUnit.MILLIS;
      case MICROSECOND -> ChronoUnit.MICROS;
      case NANOSECOND -> ChronoUnit.NANOS;
    };
  }

  private static StagewriteException createTypeFailure(FieldVector vector) {
    return StagewriteException.ofInvalidInput(
        "The type of the parameter %s is not supported; bind its text as a string",
        vector.getField());
  }
}
