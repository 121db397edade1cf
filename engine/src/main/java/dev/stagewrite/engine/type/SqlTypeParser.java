package dev.stagewrite.engine.type;

import dev.stagewrite.engine.type.SqlType.Field;
import dev.stagewrite.engine.type.SqlType.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Parses the text of a DuckDB type. */
final class SqlTypeParser {
  private static final String TUPLE_PREFIX = "TUPLE(";
  private static final Map<String, Kind> KINDS_BY_NAME = new HashMap<>();

  static {
    for (Kind kind : Kind.values()) {
      KINDS_BY_NAME.put(kind.name(), kind);
    }
    KINDS_BY_NAME.put("\"NULL\"", Kind.NULL);
    KINDS_BY_NAME.put("TIME WITH TIME ZONE", Kind.TIMETZ);
    KINDS_BY_NAME.put("TIMESTAMP WITH TIME ZONE", Kind.TIMESTAMPTZ);
  }

  private SqlTypeParser() {}

  static SqlType parseType(String text) {
    if (text.endsWith("]") && text.substring(text.lastIndexOf('[') + 1).matches("[0-9]{0,9}]")) {
      int start = text.lastIndexOf('[');
      String length = text.substring(start + 1, text.length() - 1);
      SqlType element = parseType(text.substring(0, start));
      return length.isEmpty()
          ? SqlType.ofList(element)
          : SqlType.ofArray(element, Integer.parseInt(length));
    }
    if (text.startsWith("VARCHAR")) {
      return SqlType.ofText(Kind.VARCHAR, text);
    }
    int start = text.indexOf('(');
    Kind kind = KINDS_BY_NAME.getOrDefault(start < 0 ? text : text.substring(0, start), Kind.OTHER);
    if (start < 0) {
      return switch (kind) {
        case DECIMAL, ENUM, LIST, ARRAY, MAP, STRUCT, UNION, OTHER ->
            SqlType.ofText(Kind.OTHER, text);
        default -> SqlType.of(kind);
      };
    }
    if (!text.endsWith(")")) {
      return SqlType.ofText(Kind.OTHER, text);
    }
    List<String> arguments = splitAtTopLevel(text.substring(start + 1, text.lastIndexOf(')')), ',');
    return switch (kind) {
      case DECIMAL ->
          SqlType.ofDecimal(Integer.parseInt(arguments.get(0)), Integer.parseInt(arguments.get(1)));
      case MAP -> SqlType.ofMap(parseType(arguments.get(0)), parseType(arguments.get(1)));
      case STRUCT, UNION -> parseFields(kind, text, arguments);
      case ENUM -> SqlType.ofText(kind, text);
      default -> SqlType.ofText(Kind.OTHER, text);
    };
  }

  static List<SqlType> parseTupleFields(String text) {
    return text.startsWith(TUPLE_PREFIX) && text.endsWith(")")
        ? splitAtTopLevel(text.substring(TUPLE_PREFIX.length(), text.length() - 1), ',').stream()
            .map(SqlTypeParser::parseType)
            .toList()
        : List.of();
  }

  private static SqlType parseFields(Kind kind, String text, List<String> arguments) {
    List<Field> fields = new ArrayList<>();
    for (String argument : arguments) {
      String name = splitAtTopLevel(argument, ' ').get(0);
      if (name.equals(argument)) {
        return SqlType.ofText(Kind.OTHER, text);
      }
      fields.add(
          new Field(
              name.startsWith("\"")
                  ? name.substring(1, name.length() - 1).replace("\"\"", "\"")
                  : name,
              parseType(argument.substring(name.length()).strip())));
    }
    return SqlType.ofFields(kind, fields);
  }

  /** Splits at each {@code separator} that is outside quotes and parentheses. */
  private static List<String> splitAtTopLevel(String text, char separator) {
    List<String> parts = new ArrayList<>();
    int depth = 0;
    int start = 0;
    char quote = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (quote != 0) {
        quote = character == quote ? 0 : quote;
      } else if (character == '"' || character == '\'') {
        quote = character;
      } else if (character == '(' || character == ')') {
        depth += character == '(' ? 1 : -1;
      } else if (character == separator && depth == 0) {
        parts.add(text.substring(start, index).strip());
        start = index + 1;
      }
    }
    parts.add(text.substring(start).strip());
    return parts;
  }
}
