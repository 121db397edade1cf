package dev.stagewrite.engine.type;

import dev.stagewrite.engine.type.SqlType.Field;
import dev.stagewrite.engine.type.SqlType.Kind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares names and types as DuckDB does, and finds types that hold the values of others. */
public final class SqlTypes {
  private SqlTypes() {}

  /** Returns a name without the case of its ASCII letters, which DuckDB ignores in identifiers. */
  public static String foldName(String name) {
    char[] characters = name.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] < 128) {
        characters[index] = Character.toLowerCase(characters[index]);
      }
    }
    return new String(characters);
  }

  /** Returns whether DuckDB takes two names for the same identifier. */
  public static boolean isSameName(String left, String right) {
    return left.equalsIgnoreCase(right) && foldName(left).equals(foldName(right));
  }

  /** Returns {@code type} with microseconds in place of nanoseconds, at every depth. */
  public static SqlType removeNanoseconds(SqlType type) {
    return switch (type.getKind()) {
      case TIMESTAMP_NS -> SqlType.TIMESTAMP;
      case TIMESTAMPTZ_NS -> SqlType.TIMESTAMPTZ;
      case TIME_NS -> SqlType.of(Kind.TIME);
      default -> type.mapChildren(SqlTypes::removeNanoseconds);
    };
  }

  /**
   * Returns the narrowest type that holds the values of both, or empty if there is none. Struct
   * fields are matched by name.
   */
  public static Optional<SqlType> mergeTypes(SqlType left, SqlType right) {
    if (left.equals(right) || right.equals(SqlType.NULL)) {
      return Optional.of(left);
    }
    if (left.equals(SqlType.NULL)) {
      return Optional.of(right);
    }
    if (left.getKind() == right.getKind() && !left.getChildren().isEmpty()) {
      return mergeChildren(left, right);
    }
    return listHoldingTypes(left).stream()
        .filter(listHoldingTypes(right)::contains)
        .findFirst()
        .or(() -> mergeDecimals(left, right));
  }

  /** Returns {@code type} and the types that hold its values, narrowest first. */
  private static List<SqlType> listHoldingTypes(SqlType type) {
    Stream<Kind> widerKinds =
        switch (type.getKind()) {
          case TINYINT ->
              Stream.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.FLOAT, Kind.DOUBLE);
          case UTINYINT ->
              Stream.of(
                  Kind.USMALLINT,
                  Kind.SMALLINT,
                  Kind.UINTEGER,
                  Kind.INTEGER,
                  Kind.UBIGINT,
                  Kind.BIGINT,
                  Kind.FLOAT,
                  Kind.DOUBLE);
          case SMALLINT -> Stream.of(Kind.INTEGER, Kind.BIGINT, Kind.FLOAT, Kind.DOUBLE);
          case USMALLINT ->
              Stream.of(
                  Kind.UINTEGER, Kind.INTEGER, Kind.UBIGINT, Kind.BIGINT, Kind.FLOAT, Kind.DOUBLE);
          case INTEGER -> Stream.of(Kind.BIGINT, Kind.DOUBLE);
          case UINTEGER -> Stream.of(Kind.UBIGINT, Kind.BIGINT, Kind.DOUBLE);
          case FLOAT -> Stream.of(Kind.DOUBLE);
          case JSON -> Stream.of(Kind.VARCHAR);
          case DATE -> Stream.of(Kind.TIMESTAMP);
          default -> Stream.empty();
        };
    return Stream.concat(Stream.of(type), widerKinds.map(SqlType::of)).toList();
  }

  private static Optional<SqlType> mergeDecimals(SqlType leftType, SqlType rightType) {
    SqlType left = toDecimal(leftType);
    SqlType right = toDecimal(rightType);
    if (left == null || right == null) {
      return Optional.empty();
    }
    int scale = Math.max(left.getScale(), right.getScale());
    int precision =
        scale
            + Math.max(
                left.getPrecision() - left.getScale(), right.getPrecision() - right.getScale());
    return precision > SqlType.MAXIMUM_DECIMAL_PRECISION
        ? Optional.empty()
        : Optional.of(SqlType.ofDecimal(precision, scale));
  }

  private static @Nullable SqlType toDecimal(SqlType type) {
    return switch (type.getKind()) {
      case DECIMAL -> type;
      case TINYINT, UTINYINT -> SqlType.ofDecimal(3, 0);
      case SMALLINT, USMALLINT -> SqlType.ofDecimal(5, 0);
      case INTEGER, UINTEGER -> SqlType.ofDecimal(10, 0);
      case BIGINT -> SqlType.ofDecimal(19, 0);
      case UBIGINT -> SqlType.ofDecimal(20, 0);
      default -> null;
    };
  }

  private static Optional<SqlType> mergeChildren(SqlType left, SqlType right) {
    Map<String, Field> fields = new LinkedHashMap<>();
    left.getChildren().forEach(field -> fields.put(foldName(field.name()), field));
    for (Field field : right.getChildren()) {
      Field known = fields.getOrDefault(foldName(field.name()), field);
      Optional<SqlType> type = mergeTypes(known.type(), field.type());
      if (type.isEmpty()) {
        return type;
      }
      fields.put(foldName(field.name()), new Field(known.name(), type.get()));
    }
    return Optional.of(left.withChildren(List.copyOf(fields.values())));
  }

  /** Returns {@code name} as a quoted identifier. */
  public static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
