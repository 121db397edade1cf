package dev.stagewrite.planner.assignment;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlType.Kind;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.sql.guard.JsonFunctionGuard;
import dev.stagewrite.sql.guard.TypedGuards;
import dev.stagewrite.sql.rewrite.Let;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;

/**
 * Prints the conversion of one value to the type of {@code column}. Its stored parts arrive equal,
 * or the job fails. Its computed parts are cast, and so rounded.
 */
record ValueConversion(Column column, Set<Origin> origins, Map<String, List<Column>> inputs) {
  /** Every decimal of this many digits is the shortest form of its DOUBLE. */
  private static final int DOUBLE_DIGIT_COUNT = 15;

  private static final String SUBMICROSECOND_PATTERN = "\\.\\d{6}0*[1-9]";
  private static final String LONG_FRACTION_PATTERN = "\"\\s*:\\s*-?\\d[\\d.]{16}";
  private static final String OFFSET_PATTERN = ":\\d\\d[.\\d]*\\s*(UTC|GMT)?[-+][0:]*[1-9]";

  /** DuckDB ignores a word after a time, such as PM or the name of a zone. */
  private static final String SUFFIX_PATTERN = "(?i):\\d.*[a-z]";

  /** The suffixes that do not change the time before them. */
  private static final String NEUTRAL_SUFFIX_PATTERN =
      "(?i)(:\\d[-+\\d:.\\s]*(Z|(Etc/)?(UTC|GMT))([-+][0:]+)?|(^|[\\sT\"])((0?\\d|1[01]):[\\d:.]+\\s*AM|(1[2-9]|2[0-3]):[\\d:.]+\\s*PM))\\s*\"?$";

  /** Returns the SQL of {@code value}, which has {@code type}, in the column's type. */
  String formatValue(String value, SqlType type) {
    String name = Let.formatName(0);
    String body = formatPart(name, type, column.type(), List.of());
    return formatCast(
        body.equals(name) ? value : "invoke(lambda %s: %s, %s)".formatted(name, body, value),
        column.type());
  }

  static String formatCast(String value, SqlType type) {
    SqlType storedType = JsonColumns.toStoredType(type);
    String cast = "CAST(%s AS %s)".formatted(value, type);
    return storedType.equals(type) ? cast : formatCast(cast, storedType);
  }

  /** Returns the type to which the child {@code name} of a value of type {@code target} goes. */
  static Optional<SqlType> findChildType(SqlType target, String name) {
    return switch (target.getKind()) {
      case LIST, ARRAY -> Optional.of(target.getChildren().get(0).type());
      case MAP -> Optional.of(target.getChildren().get(1).type());
      default -> target.findChildType(resolveFieldName(target, name));
    };
  }

  /** Returns the field of {@code target} that gets {@code name}, if that is of a tuple. */
  private static String resolveFieldName(SqlType target, String name) {
    int index = TupleFields.findIndex(name).orElse(Integer.MAX_VALUE);
    return index < target.getChildren().size() ? target.getChildren().get(index).name() : name;
  }

  /** Returns {@code value} itself if a cast of it needs no check. */
  private String formatPart(String value, SqlType source, SqlType target, List<String> position) {
    if (source.equals(target)
        || source.equals(SqlType.NULL)
        || target.getKind() == Kind.VARCHAR
        || (target.getKind() == Kind.JSON && source.getKind() != Kind.VARCHAR)) {
      return value;
    }
    if (!source.listTupleFields().isEmpty() && target.getKind() == Kind.STRUCT) {
      return formatTuple(value, source.listTupleFields(), target, position);
    }
    if (!source.getChildren().isEmpty() && !target.getChildren().isEmpty()) {
      return source.getKind() == Kind.STRUCT
          ? formatStruct(value, source, target, position)
          : formatCollection(value, source, target, position);
    }
    if (!needsCheck(source, target, position) && target.getKind() != Kind.JSON) {
      return value;
    }
    if (source.getKind() == Kind.JSON
        && target.getKind() == Kind.MAP
        && target.getChildren().get(1).type().getChildren().isEmpty()) {
      SqlType textMap =
          target.mapChildren(child -> child.equals(JsonColumns.JSON) ? child : SqlType.VARCHAR);
      String map =
          "CASE WHEN regexp_matches(%1$s::VARCHAR, %2$s) THEN error(%3$s) ELSE %4$s END"
              .formatted(
                  value,
                  Sql.quoteLiteral(LONG_FRACTION_PATTERN),
                  Sql.quoteLiteral(
                      "Column '%s' has a JSON number of more than 15 digits, which its conversion to %s can round. Write CAST(... AS %s) in the statement"
                          .formatted(formatName(position), target, column.type())),
                  JsonFunctionGuard.formatMapCast(value, textMap));
      return formatPart(map, textMap, target, position);
    }
    if (!target.getChildren().isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' gets values of type %s, whose conversion to %s can drop keys and digits. Declare the input's type, or write CAST(... AS %s) in the statement",
          formatName(position), source, target, column.type());
    }
    return formatScalar(value, source, target, position);
  }

  /**
   * No row shows whether its value was stored or computed. So all rows are checked, unless the
   * types of the stored ones exclude rounding.
   */
  private boolean needsCheck(SqlType source, SqlType target, List<String> position) {
    List<Origin> stored =
        origins.stream()
            .filter(origin -> origin.isStored() && Origin.startsWith(position, origin.position()))
            .toList();
    if (stored.isEmpty() || isWidening(source, target)) {
      return false;
    }
    return excludesRounding(source, target)
        || origins.size() == stored.size()
        || !stored.stream()
            .allMatch(
                origin ->
                    findStoredType(origin, position)
                        .filter(type -> excludesRounding(type, target))
                        .isPresent());
  }

  private Optional<SqlType> findStoredType(Origin origin, List<String> position) {
    List<String> path = origin.path();
    Optional<SqlType> type =
        inputs.getOrDefault(path.get(0), List.of()).stream()
            .filter(input -> SqlTypes.isSameName(input.name(), path.get(1)))
            .findFirst()
            .map(Column::type);
    List<String> names = new ArrayList<>(path.subList(2, path.size()));
    names.addAll(position.subList(origin.position().size(), position.size()));
    for (String name : names) {
      // The keys and the values of a map have one position.
      type =
          type.filter(parent -> parent.getKind() != Kind.MAP)
              .flatMap(parent -> findChildType(parent, name));
    }
    return type;
  }

  /** Returns whether a cast from {@code source} to {@code target} is exact or fails. */
  private static boolean excludesRounding(SqlType source, SqlType target) {
    return source.equals(target)
        || isWidening(source, target)
        || (isExact(source) && isExact(target) && getScale(source) <= getScale(target));
  }

  private static int getScale(SqlType type) {
    return type.getKind() == Kind.DECIMAL ? type.getScale() : 0;
  }

  private String formatStruct(String value, SqlType source, SqlType target, List<String> position) {
    StringJoiner fields = new StringJoiner(", ");
    boolean isChecked = false;
    for (SqlType.Field field : source.getChildren()) {
      List<String> fieldPosition = Origin.appendName(position, field.name());
      SqlType fieldTarget = findChildType(target, field.name()).orElse(null);
      if (fieldTarget == null && !field.type().equals(SqlType.NULL)) {
        throw StagewriteException.ofInvalidInput(
            "Column '%s' has no field '%s', so its values would be lost; its type is %s. Add the field with ALTER TABLE ... ADD COLUMN %s, or drop it with CAST(... AS %s) in the statement",
            formatName(position), field.name(), target, formatName(fieldPosition), column.type());
      }
      String part = "struct_extract(%s, %s)".formatted(value, Sql.quoteLiteral(field.name()));
      String converted =
          fieldTarget == null ? part : formatPart(part, field.type(), fieldTarget, fieldPosition);
      isChecked |= !converted.equals(part);
      fields.add(Sql.quoteIdentifier(field.name()) + " := " + converted);
    }
    return isChecked
        ? "CASE WHEN %s IS NOT NULL THEN struct_pack(%s) END".formatted(value, fields)
        : value;
  }

  private String formatTuple(
      String value, List<SqlType> fields, SqlType target, List<String> position) {
    if (fields.size() != target.getChildren().size()) {
      // DuckDB refuses the cast.
      return value;
    }
    StringJoiner parts = new StringJoiner(", ");
    boolean isChecked = false;
    for (int index = 0; index < fields.size(); index++) {
      String part = "struct_extract(%s, %d)".formatted(value, index + 1);
      String converted =
          formatPart(
              part,
              fields.get(index),
              target.getChildren().get(index).type(),
              Origin.appendName(position, TupleFields.formatName(index)));
      isChecked |= !converted.equals(part);
      parts.add(converted);
    }
    return isChecked ? "CASE WHEN %s IS NOT NULL THEN row(%s) END".formatted(value, parts) : value;
  }

  private String formatCollection(
      String value, SqlType source, SqlType target, List<String> position) {
    boolean isMap = source.getKind() == Kind.MAP;
    if (source.getChildren().size() != target.getChildren().size()
        || source.getKind() == Kind.UNION
        || target.getKind() == Kind.STRUCT) {
      return value;
    }
    String element = Let.formatName(position.size() + 1);
    List<String> elementPosition = Origin.appendName(position, Origin.ELEMENT);
    List<String> parts =
        isMap
            ? List.of(
                "struct_extract(" + element + ", 'key')",
                "struct_extract(" + element + ", 'value')")
            : List.of(element);
    List<String> converted = new ArrayList<>();
    for (int index = 0; index < parts.size(); index++) {
      converted.add(
          formatPart(
              parts.get(index),
              source.getChildren().get(index).type(),
              target.getChildren().get(index).type(),
              elementPosition));
    }
    if (converted.equals(parts)) {
      return value;
    }
    return isMap
        ? "map_from_entries(list_transform(map_entries(%s), lambda %s: struct_pack(key := %s, value := %s)))"
            .formatted(value, element, converted.get(0), converted.get(1))
        : "list_transform(%s, lambda %s: %s)".formatted(value, element, converted.get(0));
  }

  private String formatScalar(String value, SqlType source, SqlType target, List<String> position) {
    // A floating-point number counts as its shortest decimal, which is its text.
    boolean isViaText =
        (source.isFloatingPoint() && isExact(target))
            || (isExact(source) && target.isFloatingPoint());
    String operand = isViaText ? value + "::VARCHAR" : value;
    if (source.getKind() == Kind.VARCHAR && target.getKind() == Kind.TIMESTAMPTZ) {
      // No rule edits the body of a Let.
      operand = TypedGuards.OFFSET_TEMPLATE.replace("$1", value);
    }
    String converted = formatTryCast(operand, target);
    String condition;
    if (source.getKind() == Kind.VARCHAR || source.getKind() == Kind.JSON) {
      String text = source.getKind() == Kind.JSON ? "(" + value + "::VARCHAR)" : value;
      condition = converted + " IS NOT NULL" + formatTextCondition(text, converted, target);
    } else if (isViaText || (source.isFloatingPoint() && target.isFloatingPoint())) {
      condition = formatTryCast(converted + "::VARCHAR", source) + " = " + value;
      if (source.getKind() != Kind.DECIMAL && target.isFloatingPoint()) {
        condition += " OR " + formatTryCast(converted, source) + " = " + value;
      }
    } else if (target.getKind() == Kind.TIME && source.getKind().name().startsWith("TIMESTAMP")) {
      condition = "false";
    } else {
      condition = formatTryCast(converted, source) + " = " + value;
    }
    String error =
        "error(%s || %s::VARCHAR || %s)"
            .formatted(
                Sql.quoteLiteral("Column '" + formatName(position) + "' has the value "),
                value,
                Sql.quoteLiteral(
                    ", which the table's type %s cannot store without loss. Correct the value or the column's type, or round it with CAST(... AS %s) in the statement"
                        .formatted(target, column.type())));
    String plainPattern = source.getKind() == Kind.VARCHAR ? formatPlainPattern(target) : "";
    return "CASE %sWHEN %s IS NULL OR %s THEN %s ELSE %s END"
        .formatted(
            plainPattern.isEmpty()
                ? ""
                : "WHEN regexp_full_match(%s, '%s') THEN coalesce(%s, %s) "
                    .formatted(value, plainPattern, converted, error),
            value,
            condition,
            converted,
            error);
  }

  /** Matches numbers that {@code target} cannot round, which need no comparison of their digits. */
  private static String formatPlainPattern(SqlType target) {
    if (isExact(target)) {
      return getScale(target) == 0 ? "-?\\d+" : "-?\\d+(?:\\.\\d{1," + getScale(target) + "})?";
    }
    return target.getKind() == Kind.DOUBLE ? "-?[\\d.]{1," + DOUBLE_DIGIT_COUNT + "}" : "";
  }

  /** DuckDB parses text by rounding its digits, and by dropping a time, a date or an offset. */
  private static String formatTextCondition(String text, String converted, SqlType target) {
    if (isExact(target) || target.isFloatingPoint()) {
      return " AND %s = %s".formatted(formatDigits(text), formatDigits(converted + "::VARCHAR"));
    }
    String pattern =
        switch (target.getKind()) {
          case DATE -> "\\d(\\s+|T)[0:.]*[1-9]|" + OFFSET_PATTERN;
          case TIME -> "\\d-\\d+-\\d|" + SUBMICROSECOND_PATTERN + "|" + OFFSET_PATTERN;
          case TIMESTAMP -> SUBMICROSECOND_PATTERN + "|" + OFFSET_PATTERN;
          case TIMESTAMP_NS -> OFFSET_PATTERN;
          case TIMESTAMPTZ -> SUBMICROSECOND_PATTERN;
          default -> "";
        };
    if (pattern.isEmpty()) {
      return "";
    }
    String condition = " AND NOT " + formatMatch(text, pattern);
    return target.getKind() == Kind.TIMESTAMPTZ
        ? condition
        : "%s AND (NOT %s OR %s)"
            .formatted(
                condition,
                formatMatch(text, SUFFIX_PATTERN),
                formatMatch(text, NEUTRAL_SUFFIX_PATTERN));
  }

  private static String formatMatch(String text, String pattern) {
    return "regexp_matches(%s, %s)".formatted(text, Sql.quoteLiteral(pattern));
  }

  /** Returns the significant digits of the number {@code text}, which any rounding changes. */
  private static String formatDigits(String text) {
    return "trim(translate(split_part(lower(%s), 'e', 1), '+-._\" infinitya', ''), '0')"
        .formatted(text);
  }

  private static String formatTryCast(String value, SqlType type) {
    return "TRY_CAST(%s AS %s)".formatted(value, type);
  }

  private String formatName(List<String> position) {
    StringBuilder text = new StringBuilder(column.name());
    SqlType type = column.type();
    for (String name : position) {
      text.append('.')
          .append(name.equals(Origin.ELEMENT) ? "element" : resolveFieldName(type, name));
      type = findChildType(type, name).orElse(SqlType.NULL);
    }
    return text.toString();
  }

  private static boolean isExact(SqlType type) {
    return type.isInteger() || type.getKind() == Kind.DECIMAL;
  }

  /** Returns whether {@code target} holds every value of {@code source}. */
  private static boolean isWidening(SqlType source, SqlType target) {
    if (source.getKind() == Kind.DECIMAL) {
      return target.getKind() == Kind.DECIMAL
          ? target.getScale() >= source.getScale()
              && target.getPrecision() - target.getScale()
                  >= source.getPrecision() - source.getScale()
          : target.getKind() == Kind.DOUBLE && source.getPrecision() <= DOUBLE_DIGIT_COUNT;
    }
    return switch (source.getKind() + " to " + target.getKind()) {
      case "INTEGER to BIGINT", "INTEGER to DOUBLE", "FLOAT to DOUBLE" -> true;
      // A local time is read in the job's time zone.
      case "DATE to TIMESTAMP", "DATE to TIMESTAMPTZ", "TIMESTAMP to TIMESTAMPTZ" -> true;
      default -> false;
    };
  }
}
