package dev.stagewrite.input.text;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.TextFormat;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * What the user states about one text input, in place of what would be inferred.
 *
 * @param options each {@code KEY=VALUE}, as docs/text-inputs.md lists them
 */
public record TextOptions(TextFormat.Kind kind, String inputName, List<String> options) {
  private static final String TYPE_USAGE =
      "VARCHAR|BOOLEAN|INTEGER|BIGINT|DOUBLE|DECIMAL(P,S)|DATE|TIME|TIMESTAMP|TIMESTAMPTZ";
  private static final Pattern COMMON_PATTERN =
      Pattern.compile("(encoding|filename-column|error-column|type\\..+)=[^=]+");
  private static final Pattern CSV_PATTERN =
      Pattern.compile(
          "header=(true|false)|null=.*|decimal=(point|comma)|date-order=(ymd|dmy|mdy)|escape=(quote|backslash|none)"
              + "|delimiter=(comma|semicolon|tab|pipe)|totals=data");
  private static final String CSV_USAGE =
      "header=true|false, null=TEXT, decimal=point|comma, date-order=ymd|dmy|mdy, escape=quote|backslash|none, delimiter=comma|semicolon|tab|pipe, totals=data, ";

  /** Refuses unknown keys and values. */
  public TextOptions {
    boolean isCsv = kind == TextFormat.Kind.CSV;
    for (String option : options) {
      boolean isKnown =
          COMMON_PATTERN.matcher(option).matches()
              || (isCsv && CSV_PATTERN.matcher(option).matches());
      if (!isKnown
          || (option.startsWith("type.")
              && !isSupportedType(option.substring(option.lastIndexOf('=') + 1), isCsv))) {
        throw StagewriteException.ofInvalidInput(
            "%s option '%s' of input '%s' is invalid: expected %sencoding=NAME, filename-column=NAME, error-column=NAME, or type.COLUMN=%s%s",
            kind,
            option,
            inputName,
            isCsv ? CSV_USAGE : "",
            TYPE_USAGE,
            isCsv ? "" : "|JSON, or a list or STRUCT of these");
      }
    }
  }

  /** Returns whether a column can be read as the type {@code text}. */
  public static boolean isSupportedType(String text, boolean isCsv) {
    try {
      return !parseType(text)
          .containsType(
              type ->
                  switch (type.getKind()) {
                    case VARCHAR -> !type.equals(SqlType.VARCHAR);
                    case DECIMAL ->
                        type.getScale() < 0
                            || type.getPrecision() < Math.max(1, type.getScale())
                            || type.getPrecision() > SqlType.MAXIMUM_DECIMAL_PRECISION;
                    case BOOLEAN, INTEGER, BIGINT, DOUBLE, DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
                        false;
                    case JSON, LIST, STRUCT -> isCsv;
                    default -> true;
                  });
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      return false;
    }
  }

  /** Ignores case, except in a struct, whose field names must equal JSON keys. */
  private static SqlType parseType(String text) {
    String upperCaseText = text.toUpperCase(Locale.ROOT);
    return respellType(SqlType.parse(upperCaseText.contains("STRUCT") ? text : upperCaseText));
  }

  /** Quotes field names, so that none of the user's text becomes SQL. */
  private static SqlType respellType(SqlType type) {
    return type.getChildren().isEmpty()
        ? type
        : type.withChildren(
            type.getChildren().stream()
                .map(field -> new SqlType.Field(field.name(), respellType(field.type())))
                .toList());
  }

  /** Groups arguments of the form {@code INPUT.KEY=VALUE} by input, and removes that prefix. */
  public static Map<String, List<String>> groupByInput(
      List<String> arguments, Set<String> inputNames) {
    Map<String, List<String>> groups = new TreeMap<>();
    for (String argument : arguments) {
      String name =
          inputNames.stream()
              .filter(candidate -> argument.startsWith(candidate + "."))
              .max(Comparator.comparingInt(String::length))
              .orElseThrow(
                  () ->
                      StagewriteException.ofInvalidInput(
                          "Option '%s' is invalid: expected INPUT.KEY=VALUE with one of the inputs %s",
                          argument, inputNames));
      groups
          .computeIfAbsent(name, unused -> new ArrayList<>())
          .add(argument.substring(name.length() + 1));
    }
    return groups;
  }

  /** Returns what follows {@code prefix} in each option that starts with it. */
  public List<String> listValues(String prefix) {
    return options.stream()
        .filter(option -> option.startsWith(prefix))
        .map(option -> option.substring(prefix.length()))
        .toList();
  }

  /** Returns the value of {@code key}, and refuses two different ones. */
  public Optional<String> findValue(String key) {
    return listValues(key + "=").stream()
        .distinct()
        .reduce(
            (first, second) -> {
              throw StagewriteException.ofInvalidInput(
                  "%s option '%s' of input '%s' has two values: '%s' and '%s'",
                  kind, key, inputName, first, second);
            });
  }

  /** Returns the declared type of a column. */
  public Optional<SqlType> findType(String columnName) {
    return findValue("type." + columnName).map(TextOptions::parseType);
  }

  /** Returns the names of the columns that have a declared type. */
  public List<String> listDeclaredColumns() {
    return listValues("type.").stream()
        .map(option -> option.substring(0, option.lastIndexOf('=')))
        .toList();
  }

  /** Returns the name of the column with each row's file. */
  public Optional<String> findFilenameColumn() {
    return findValue("filename-column");
  }

  /** Returns the name of the column with the text of a malformed row. */
  public Optional<String> findErrorColumn() {
    return findValue("error-column");
  }

  Charset getEncoding() {
    String name = findValue("encoding").orElse("UTF-8");
    try {
      return Charset.forName(name);
    } catch (IllegalArgumentException e) {
      throw StagewriteException.ofInvalidInput(
          "Encoding '%s' of input '%s' is unknown: expected a name such as UTF-8, UTF-16, ISO-8859-1 or windows-1252",
          name, inputName);
    }
  }

  /** Returns the command-line argument that sets {@code option}, for messages. */
  public String formatArgument(String option) {
    return "--%s-option '%s.%s'".formatted(kind.name().toLowerCase(Locale.ROOT), inputName, option);
  }

  /** Returns the command-line argument that declares the type of a column, for messages. */
  public String formatTypeArgument(String columnName, Object type) {
    return formatArgument("type." + columnName + "=" + type);
  }
}
