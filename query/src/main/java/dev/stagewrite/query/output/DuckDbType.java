package dev.stagewrite.query.output;

import java.util.ArrayList;
import java.util.List;

/**
 * A DuckDB type, parsed from its SQL text.
 *
 * @param name the type without parameters, such as {@code DECIMAL}; {@code LIST} and {@code ARRAY}
 *     for the two list types
 * @param parameters the precision and scale of a decimal, or the length of an array
 * @param fields the fields of a struct, the element of a list, or the key and value of a map
 */
record DuckDbType(String name, List<Integer> parameters, List<Field> fields) {
  /** A column or a child of a nested type. */
  record Field(String name, DuckDbType type) {}

  /** Parses a type as {@code DESCRIBE} prints it. */
  static DuckDbType parseType(String text) {
    if (text.endsWith("]")) {
      int start = text.lastIndexOf('[');
      String length = text.substring(start + 1, text.length() - 1);
      List<Field> element = List.of(new Field("element", parseType(text.substring(0, start))));
      return length.isEmpty()
          ? new DuckDbType("LIST", List.of(), element)
          : new DuckDbType("ARRAY", List.of(Integer.valueOf(length)), element);
    }
    int start = text.indexOf('(');
    if (start < 0) {
      return new DuckDbType(
          text.startsWith("VARCHAR") ? "VARCHAR" : text.replace("\"", ""), List.of(), List.of());
    }
    String name = text.substring(0, start);
    List<String> arguments =
        splitOutsideQuotes(text.substring(start + 1, text.lastIndexOf(')')), ',');
    return switch (name) {
      case "DECIMAL" ->
          new DuckDbType(name, arguments.stream().map(Integer::valueOf).toList(), List.of());
      case "MAP" ->
          new DuckDbType(
              name,
              List.of(),
              List.of(
                  new Field("key", parseType(arguments.get(0))),
                  new Field("value", parseType(arguments.get(1)))));
      case "STRUCT" ->
          new DuckDbType(name, List.of(), arguments.stream().map(DuckDbType::parseField).toList());
      default -> new DuckDbType(name, List.of(), List.of());
    };
  }

  private static Field parseField(String text) {
    String name = splitOutsideQuotes(text, ' ').get(0);
    DuckDbType type = parseType(text.substring(name.length()).strip());
    return new Field(
        name.startsWith("\"") ? name.substring(1, name.length() - 1).replace("\"\"", "\"") : name,
        type);
  }

  /** Splits at each {@code separator} that is outside quotes and parentheses. */
  private static List<String> splitOutsideQuotes(String text, char separator) {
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
