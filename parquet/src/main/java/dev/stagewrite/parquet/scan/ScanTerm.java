package dev.stagewrite.parquet.scan;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.stagewrite.engine.type.SqlType;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An expression that a scan computes on stored integers: unscaled decimals, days, microseconds, and
 * 0 or 1 for a boolean. It has no errors. If a value may leave the range of its type, the scan
 * stops and DuckDB computes the batch.
 *
 * @param column the name of a COLUMN
 * @param constant the value of a CONSTANT
 */
public record ScanTerm(
    Operator operator,
    SqlType type,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String column,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long constant,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ScanTerm> operands) {
  /** The most digits of a decimal that is one word. */
  public static final int MAXIMUM_PRECISION = 18;

  public static final long MICROSECONDS_PER_HOUR = 3_600_000_000L;
  public static final long MICROSECONDS_PER_DAY = 24 * MICROSECONDS_PER_HOUR;

  /** The operators treat NULL as SQL does. */
  public enum Operator {
    COLUMN,
    CONSTANT,
    /** The same integer, as another type. */
    CAST,
    ADD,
    SUBTRACT,
    MULTIPLY,
    /** The date of a timestamp, in UTC. */
    DAY,
    /** The whole hours of a timestamp since 1970. */
    HOUR,
    COALESCE,
    LESS,
    EQUAL,
    IS_NULL,
    NOT,
    AND
  }

  /** Replaces the list that JSON omits by an empty one. */
  public ScanTerm {
    operands = Objects.requireNonNullElse(operands, List.of());
  }

  /**
   * Returns a column. If it is no integer, it can only be a key, be counted or be tested for NULL.
   */
  public static ScanTerm ofColumn(String name, SqlType type) {
    return new ScanTerm(Operator.COLUMN, type, name, null, List.of());
  }

  /** Returns a constant other than NULL. */
  public static ScanTerm ofConstant(long value, SqlType type) {
    return new ScanTerm(Operator.CONSTANT, type, null, value, List.of());
  }

  /** Returns the result of {@code operator}, which has {@code type}. */
  public static ScanTerm of(Operator operator, SqlType type, ScanTerm... operands) {
    return new ScanTerm(operator, type, null, null, List.of(operands));
  }

  /** Returns the negation of this boolean. */
  public ScanTerm negateCondition() {
    return operator == Operator.NOT ? operands.get(0) : of(Operator.NOT, SqlType.BOOLEAN, this);
  }

  /** Returns this term and all terms in it. */
  public Stream<ScanTerm> streamTerms() {
    return Stream.concat(Stream.of(this), operands.stream().flatMap(ScanTerm::streamTerms));
  }

  /** Returns whether one word holds each value. */
  public boolean hasIntegerValues() {
    return findMaximumMagnitude(type) > 0
        && !(operator == Operator.COLUMN
            && type.getKind() == SqlType.Kind.DECIMAL
            && type.getPrecision() > MAXIMUM_PRECISION);
  }

  /**
   * Returns the largest absolute value that a scan computes with, or 0 if {@code type} is not
   * stored as an integer. It excludes infinite dates, and the sum of two such values is a long.
   */
  public static long findMaximumMagnitude(SqlType type) {
    return switch (type.getKind()) {
      case BOOLEAN -> 1;
      case TINYINT -> Byte.MAX_VALUE;
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      case DATE -> Integer.MAX_VALUE - 1;
      case BIGINT, TIMESTAMP, TIMESTAMPTZ -> Long.MAX_VALUE / 4;
      case DECIMAL ->
          BigInteger.TEN.pow(Math.min(MAXIMUM_PRECISION, type.getPrecision())).longValue() - 1;
      default -> 0;
    };
  }
}
