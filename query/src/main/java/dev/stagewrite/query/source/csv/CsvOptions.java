package dev.stagewrite.query.source.csv;

import dev.stagewrite.core.StagewriteException;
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
 * What the user states about one CSV input, in place of what would be inferred.
 *
 * @param options each {@code KEY=VALUE}, as docs/inputs.md lists them
 */
public record CsvOptions(String inputName, List<String> options) {
  private static final Pattern OPTION_PATTERN =
      Pattern.compile(
          "header=(true|false)|null=.*|decimal=(point|comma)|date-order=(ymd|dmy|mdy)|escape=(quote|backslash)"
              + "|delimiter=(comma|semicolon|tab|pipe)|totals=data"
              + "|type\\..+=(?i:VARCHAR|BOOLEAN|INTEGER|BIGINT|DOUBLE|DECIMAL\\(\\d{1,2}, ?\\d{1,2}\\)|DATE|TIME|TIMESTAMP(TZ)?)");

  /** Refuses unknown keys and values. */
  public CsvOptions {
    for (String option : options) {
      if (!OPTION_PATTERN.matcher(option).matches()) {
        throw StagewriteException.ofInvalidInput(
            "CSV option '%s' of input '%s' is invalid: expected header=true|false, null=TEXT, decimal=point|comma, date-order=ymd|dmy|mdy, escape=quote|backslash, delimiter=comma|semicolon|tab|pipe, totals=data, or type.COLUMN=VARCHAR|BOOLEAN|INTEGER|BIGINT|DOUBLE|DECIMAL(P,S)|DATE|TIME|TIMESTAMP|TIMESTAMPTZ",
            option, inputName);
      }
    }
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
                          "CSV option '%s' is invalid: expected INPUT.KEY=VALUE with one of the inputs %s",
                          argument, inputNames));
      groups
          .computeIfAbsent(name, unused -> new ArrayList<>())
          .add(argument.substring(name.length() + 1));
    }
    return groups;
  }

  /** Returns what follows {@code prefix} in each option that starts with it. */
  List<String> listValues(String prefix) {
    return options.stream()
        .filter(option -> option.startsWith(prefix))
        .map(option -> option.substring(prefix.length()))
        .toList();
  }

  /** Returns the value of {@code key}, and refuses two different ones. */
  Optional<String> findValue(String key) {
    return listValues(key + "=").stream()
        .distinct()
        .reduce(
            (first, second) -> {
              throw StagewriteException.ofInvalidInput(
                  "CSV option '%s' of input '%s' has two values: '%s' and '%s'",
                  key, inputName, first, second);
            });
  }

  /** Returns the declared type of a column, in upper case. */
  Optional<String> findType(String columnName) {
    return findValue("type." + columnName).map(type -> type.toUpperCase(Locale.ROOT));
  }

  /** Returns the command-line argument that sets {@code option}, for messages. */
  public String formatArgument(String option) {
    return "--csv-option '" + inputName + "." + option + "'";
  }
}
