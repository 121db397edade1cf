package dev.stagewrite.query.input;

import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Sql;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the DuckDB type that holds every value of two other types without loss. */
final class SqlTypes {
  static final String TIMESTAMPTZ = "TIMESTAMP WITH TIME ZONE";
  private static final String NULL_TYPE = "\"NULL\"";
  private static final Pattern DECIMAL_PATTERN = Pattern.compile("DECIMAL\\((\\d+), ?(\\d+)\\)");
  private static final Pattern FIELD_PATTERN =
      Pattern.compile("(?:\"((?:[^\"]|\"\")*+)\"|(\\S+)) (.*)", Pattern.DOTALL);
  private static final Map<String, Integer> INTEGER_DIGITS =
      Map.of(
          "TINYINT",
          3,
          "UTINYINT",
          3,
          "SMALLINT",
          5,
          "USMALLINT",
          5,
          "INTEGER",
          10,
          "UINTEGER",
          10,
          "BIGINT",
          19,
          "UBIGINT",
          20);

  /** Each type with the types that hold all of its values, narrowest first. */
  private static final Map<String, List<String>> WIDER_TYPES =
      Map.ofEntries(
          Map.entry("TINYINT", List.of("SMALLINT", "INTEGER", "BIGINT", "FLOAT", "DOUBLE")),
          Map.entry(
              "UTINYINT",
              List.of(
                  "USMALLINT",
                  "SMALLINT",
                  "UINTEGER",
                  "INTEGER",
                  "UBIGINT",
                  "BIGINT",
                  "FLOAT",
                  "DOUBLE")),
          Map.entry("SMALLINT", List.of("INTEGER", "BIGINT", "FLOAT", "DOUBLE")),
          Map.entry(
              "USMALLINT", List.of("UINTEGER", "INTEGER", "UBIGINT", "BIGINT", "FLOAT", "DOUBLE")),
          Map.entry("INTEGER", List.of("BIGINT", "DOUBLE")),
          Map.entry("UINTEGER", List.of("UBIGINT", "BIGINT", "DOUBLE")),
          Map.entry("FLOAT", List.of("DOUBLE")),
          Map.entry("JSON", List.of("VARCHAR")),
          Map.entry("DATE", List.of("TIMESTAMP", "TIMESTAMP_NS")),
          Map.entry("TIMESTAMP_MS", List.of("TIMESTAMP", "TIMESTAMP_NS")),
          Map.entry("TIMESTAMP", List.of("TIMESTAMP_NS")),
          Map.entry(TIMESTAMPTZ, List.of("TIMESTAMPTZ_NS")));

  private record Digits(int integerCount, int scale) {}

  private SqlTypes() {}

  /**
   * Returns a name in the form in which DuckDB compares identifiers: without the case of ASCII
   * letters.
   */
  static String foldName(String name) {
    char[] characters = name.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] < 128) {
        characters[index] = Character.toLowerCase(characters[index]);
      }
    }
    return new String(characters);
  }

  static String formatStruct(Collection<Column> fields) {
    return fields.stream()
        .map(field -> Sql.quoteIdentifier(field.name()) + " " + field.type())
        .collect(Collectors.joining(", ", "STRUCT(", ")"));
  }

  static boolean isList(String type) {
    return type.endsWith("[]");
  }

  static boolean isStruct(String type) {
    return type.startsWith("STRUCT(") && !isList(type);
  }

  /** Returns a struct's fields, a list's element, or a map's key and value. */
  static List<Column> listChildren(String type) {
    if (isList(type)) {
      return List.of(new Column("element", type.substring(0, type.length() - 2)));
    }
    if (type.startsWith("MAP(")) {
      List<String> types = splitArguments(type);
      return List.of(new Column("key", types.get(0)), new Column("value", types.get(1)));
    }
    return isStruct(type)
        ? splitArguments(type).stream().map(text -> parseField(text).orElseThrow()).toList()
        : List.of();
  }

  /** Returns {@code type} with {@code mapType} applied to the type of each child. */
  static String mapChildren(String type, UnaryOperator<String> mapType) {
    List<Column> children =
        listChildren(type).stream()
            .map(child -> new Column(child.name(), mapType.apply(child.type())))
            .toList();
    if (children.isEmpty()) {
      return type;
    }
    if (isList(type)) {
      return children.get(0).type() + "[]";
    }
    return isStruct(type)
        ? formatStruct(children)
        : "MAP(" + children.get(0).type() + ", " + children.get(1).type() + ")";
  }

  private static Optional<Column> parseField(String text) {
    Matcher matcher = FIELD_PATTERN.matcher(text);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    String name =
        matcher.group(1) != null ? matcher.group(1).replace("\"\"", "\"") : matcher.group(2);
    return Optional.of(new Column(name, matcher.group(3)));
  }

  /**
   * Returns the narrowest common type, or empty if there is none. Struct fields are matched by
   * name.
   */
  static Optional<String> mergeTypes(String left, String right) {
    if (left.equals(right) || right.equals(NULL_TYPE)) {
      return Optional.of(left);
    }
    if (left.equals(NULL_TYPE)) {
      return Optional.of(right);
    }
    if (left.endsWith("[]") || right.endsWith("[]")) {
      return left.endsWith("[]") && right.endsWith("[]")
          ? mergeTypes(left.substring(0, left.length() - 2), right.substring(0, right.length() - 2))
              .map(element -> element + "[]")
          : Optional.empty();
    }
    if (left.startsWith("MAP(") && right.startsWith("MAP(")) {
      List<String> leftTypes = splitArguments(left);
      List<String> rightTypes = splitArguments(right);
      return mergeTypes(leftTypes.get(0), rightTypes.get(0))
          .flatMap(
              key ->
                  mergeTypes(leftTypes.get(1), rightTypes.get(1))
                      .map(value -> "MAP(" + key + ", " + value + ")"));
    }
    if (left.startsWith("STRUCT(") && right.startsWith("STRUCT(")) {
      return mergeStructs(left, right);
    }
    return listHoldingTypes(left).stream()
        .filter(listHoldingTypes(right)::contains)
        .findFirst()
        .or(() -> mergeDecimals(left, right));
  }

  private static List<String> listHoldingTypes(String type) {
    return Stream.concat(Stream.of(type), WIDER_TYPES.getOrDefault(type, List.of()).stream())
        .toList();
  }

  private static Optional<String> mergeDecimals(String left, String right) {
    return findDigits(left)
        .flatMap(
            leftDigits ->
                findDigits(right)
                    .flatMap(
                        rightDigits -> {
                          int scale = Math.max(leftDigits.scale(), rightDigits.scale());
                          int precision =
                              Math.max(leftDigits.integerCount(), rightDigits.integerCount())
                                  + scale;
                          return precision > Column.MAXIMUM_DECIMAL_PRECISION
                              ? Optional.empty()
                              : Optional.of("DECIMAL(" + precision + "," + scale + ")");
                        }));
  }

  private static Optional<Digits> findDigits(String type) {
    Matcher decimal = DECIMAL_PATTERN.matcher(type);
    if (decimal.matches()) {
      int scale = Integer.parseInt(decimal.group(2));
      return Optional.of(new Digits(Integer.parseInt(decimal.group(1)) - scale, scale));
    }
    return Optional.ofNullable(INTEGER_DIGITS.get(type)).map(count -> new Digits(count, 0));
  }

  private static Optional<String> mergeStructs(String left, String right) {
    Map<String, Column> fields = new LinkedHashMap<>();
    for (String text :
        Stream.concat(splitArguments(left).stream(), splitArguments(right).stream()).toList()) {
      Column field = parseField(text).orElse(null);
      if (field == null) {
        return Optional.empty();
      }
      String name = field.name();
      Column known = fields.getOrDefault(foldName(name), new Column(name, NULL_TYPE));
      Optional<String> type = mergeTypes(known.type(), field.type());
      if (type.isEmpty()) {
        return type;
      }
      fields.put(foldName(name), new Column(known.name(), type.get()));
    }
    return Optional.of(formatStruct(fields.values()));
  }

  /** Splits {@code NAME(a, b)} at the commas outside quotes and inner parentheses. */
  private static List<String> splitArguments(String type) {
    List<String> arguments = new ArrayList<>();
    int start = type.indexOf('(') + 1;
    int depth = 0;
    boolean isQuoted = false;
    for (int index = start; index < type.length(); index++) {
      char character = type.charAt(index);
      isQuoted ^= character == '"';
      if (!isQuoted) {
        if (depth == 0 && (character == ',' || character == ')')) {
          arguments.add(type.substring(start, index).strip());
          start = index + 1;
        }
        depth += character == '(' ? 1 : character == ')' ? -1 : 0;
      }
    }
    return arguments;
  }
}
