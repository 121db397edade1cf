package dev.stagewrite.query.input.csv;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import java.util.Optional;

/**
 * Chooses the type of a CSV column from all of its values. A column stays text unless every value
 * converts without loss.
 */
final class CsvColumn {
  private static final int INT64_PRECISION = 18;
  private static final String SIGN = "[-−]?";
  private static final String TIME =
      "[0-9]{4}-[0-9]{2}-[0-9]{2}([ T][0-9]{2}:[0-9]{2}(:[0-9]{2}(\\.[0-9]{1,6})?)?)";
  private static final String DAY_AND_MONTH = "[0-9]{1,2}[-/.][0-9]{1,2}[-/.][0-9]{4}";

  private final Engine engine;
  private final String table;
  private final String inputName;
  private final String name;
  private final String text;

  CsvColumn(Engine engine, String table, String inputName, String name) {
    this.engine = engine;
    this.table = table;
    this.inputName = inputName;
    this.name = name;
    this.text = Sql.quoteIdentifier(name);
  }

  /**
   * Returns the expression that converts the column. With {@code hasCommaDelimiter}, 1.234 is not
   * ambiguous.
   */
  String formatValue(boolean hasCommaDelimiter) {
    if (findValue("true").isEmpty()) {
      return text;
    }
    return findNumber(hasCommaDelimiter)
        .or(() -> findCast("(?i)true|false", text, "BOOLEAN"))
        .or(
            () ->
                findCast(
                    "-?(0|[1-9][0-9]{0,14})(\\.[0-9]{1,20})?([eE][-+]0?[0-9]{1,2})?",
                    text,
                    "DOUBLE"))
        .or(() -> findCast("[0-9]{4}[-/][0-9]{1,2}[-/][0-9]{1,2}", text, "DATE"))
        .or(() -> findCast(TIME + "?", text, "TIMESTAMP"))
        .or(() -> findCast(TIME + "(Z|[-+][0-9]{2}(:?[0-9]{2})?)", text, "TIMESTAMPTZ"))
        .or(this::findLocalDate)
        .orElse(text);
  }

  private Optional<String> findNumber(boolean hasCommaDelimiter) {
    boolean mayUsePoint =
        matchesAll(SIGN + "(0|[1-9][0-9]*|[1-9][0-9]{0,2}(,[0-9]{3})+)(\\.[0-9]+)?");
    boolean mayUseComma =
        matchesAll(SIGN + "(0|[1-9][0-9]*|[1-9][0-9]{0,2}(\\.[0-9]{3})+)(,[0-9]+)?");
    if (!mayUsePoint && !mayUseComma) {
      return Optional.empty();
    }
    if (mayUsePoint && mayUseComma) {
      refuseAmbiguousValue(
          "regexp_matches(" + text + (hasCommaDelimiter ? ", ',')" : ", '[.,]')"),
          "its separator may mark thousands or decimals. Save the column without thousands separators and with a number of decimals other than three");
    }
    String number =
        "replace("
            + (mayUsePoint
                ? "replace(" + text + ", ',', '')"
                : "replace(replace(" + text + ", '.', ''), ',', '.')")
            + ", '−', '-')";
    return engine
        .query(
            "SELECT max(length(ltrim(split_part("
                + number
                + ", '.', 1), '-'))), max(length(split_part("
                + number
                + ", '.', 2))) FROM "
                + table,
            row -> {
              int scale = row.getInt(2);
              int precision = row.getInt(1) + scale;
              // Longer integers are identifiers.
              return precision > (scale == 0 ? INT64_PRECISION : Column.MAXIMUM_DECIMAL_PRECISION)
                  ? Optional.<String>empty()
                  : Optional.of(
                      scale == 0
                          ? "BIGINT"
                          : "DECIMAL("
                              + (precision > INT64_PRECISION
                                  ? Column.MAXIMUM_DECIMAL_PRECISION
                                  : INT64_PRECISION)
                              + ","
                              + scale
                              + ")");
            })
        .get(0)
        .map(type -> "CAST(" + number + " AS " + type + ")");
  }

  private Optional<String> findLocalDate() {
    String normalized = "regexp_replace(" + text + ", '[-.]', '/', 'g')";
    Optional<String> dayFirst =
        findCast(DAY_AND_MONTH, "try_strptime(" + normalized + ", '%d/%m/%Y')", "DATE");
    Optional<String> monthFirst =
        findCast(DAY_AND_MONTH, "try_strptime(" + normalized + ", '%m/%d/%Y')", "DATE");
    if (dayFirst.isPresent() && monthFirst.isPresent()) {
      refuseAmbiguousValue(
          dayFirst.get() + " <> " + monthFirst.get(),
          "the day or the month may come first. Save the column as YYYY-MM-DD");
    }
    return dayFirst.or(() -> monthFirst);
  }

  private Optional<String> findCast(String pattern, String value, String type) {
    return matchesAll(pattern)
            && findValue("TRY_CAST(" + value + " AS " + type + ") IS NULL").isEmpty()
        ? Optional.of("CAST(" + value + " AS " + type + ")")
        : Optional.empty();
  }

  private void refuseAmbiguousValue(String condition, String explanation) {
    findValue(condition)
        .ifPresent(
            value -> {
              throw StagewriteException.ofInvalidInput(
                  "Value '%s' in column '%s' of CSV input '%s' is ambiguous: %s",
                  value, name, inputName, explanation);
            });
  }

  private boolean matchesAll(String pattern) {
    return findValue("NOT regexp_full_match(" + text + ", " + Sql.quoteLiteral(pattern) + ")")
        .isEmpty();
  }

  private Optional<String> findValue(String condition) {
    return engine
        .query(
            "SELECT "
                + text
                + " FROM "
                + table
                + " WHERE "
                + text
                + " IS NOT NULL AND "
                + condition
                + " LIMIT 1",
            row -> row.getString(1))
        .stream()
        .findFirst();
  }
}
