package dev.stagewrite.planner.source;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlTypes;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The columns that the {@code name=value} directories of an input's files define. A column's type
 * follows from its values in all files, and each value has one spelling.
 */
public final class DirectoryColumns {
  private static final Pattern INTEGER_PATTERN = Pattern.compile("-?(0|[1-9][0-9]{0,18})");
  private static final Pattern PADDED_DIGIT_PATTERN = Pattern.compile("0[0-9]");
  private static final Pattern TIMESTAMP_PATTERN =
      Pattern.compile(
          "(?<year>[0-9]{4})-(?<month>[0-9]{1,2})-(?<day>[0-9]{1,2})"
              + "([ T](?<time>[0-9]{2}:[0-9]{2}(:[0-9]{2}(\\.[0-9]{1,6}0{0,3})?)?)(?<offset>Z|[+-][0-9:]{2,5})?)?");

  private final List<Location> files;
  private final Set<String> ignoredDirectories;
  private final Map<String, DirectoryColumn> columnsByFoldedName = new LinkedHashMap<>();
  private final Map<String, Map<String, @Nullable String>> valuesByDirectory =
      new LinkedHashMap<>();

  /** {@code values} has the canonical text for each spelling that is not NULL. */
  private record DirectoryColumn(String name, SqlType type, Map<String, String> values) {}

  /** Infers the columns from the paths of all {@code files} of an input. */
  public DirectoryColumns(List<Location> files) {
    this(files, Set.of(), name -> false);
  }

  /**
   * As above, but {@code ignoredDirectories} affect no name or type, and a column whose name
   * satisfies {@code isText} keeps the text of its values.
   */
  private DirectoryColumns(
      List<Location> files, Set<String> ignoredDirectories, Predicate<String> isText) {
    this.files = files;
    this.ignoredDirectories = ignoredDirectories;
    files.forEach(
        file ->
            valuesByDirectory.computeIfAbsent(
                getDirectory(file), unused -> HivePath.parseValues(file)));
    ignoredDirectories.forEach(directory -> valuesByDirectory.put(directory, Map.of()));
    Map<String, String> names = new LinkedHashMap<>();
    Map<String, Set<String>> spellings = new HashMap<>();
    for (Map<String, @Nullable String> values : valuesByDirectory.values()) {
      values.forEach(
          (name, value) -> {
            names.putIfAbsent(SqlTypes.foldName(name), name);
            if (value != null) {
              spellings
                  .computeIfAbsent(SqlTypes.foldName(name), unused -> new HashSet<>())
                  .add(value);
            }
          });
    }
    names.forEach(
        (key, name) ->
            columnsByFoldedName.put(
                key, inferColumn(name, spellings.getOrDefault(key, Set.of()), isText.test(name))));
    valuesByDirectory.replaceAll((directory, values) -> canonicalizeValues(values));
  }

  /**
   * Infers the columns from the paths of the files that have rows. Only the lexical classes of the
   * values decide a type, so {@code isEmpty} is called until each class has one file with rows, and
   * not at all if the classes agree.
   */
  static DirectoryColumns inferWithoutEmptyFiles(
      List<Location> files, Predicate<Location> isEmpty) {
    Map<String, List<String>> classesByDirectory = new HashMap<>();
    Collection<List<Location>> groups =
        files.stream()
            .collect(
                Collectors.groupingBy(
                    file ->
                        classesByDirectory.computeIfAbsent(
                            getDirectory(file), unused -> classifyValues(file))))
            .values();
    if (groups.stream()
            .map(group -> new DirectoryColumns(group.subList(0, 1)).getColumns())
            .distinct()
            .count()
        <= 1) {
      return new DirectoryColumns(files);
    }
    List<List<Location>> emptyGroups =
        groups.stream().filter(group -> group.stream().allMatch(isEmpty)).toList();
    return emptyGroups.size() == groups.size()
        ? new DirectoryColumns(files)
        : new DirectoryColumns(
            files,
            emptyGroups.stream()
                .flatMap(List::stream)
                .map(DirectoryColumns::getDirectory)
                .collect(Collectors.toSet()),
            name -> false);
  }

  /** Returns, for each value in the path of {@code file}, all that {@link #inferColumn} tests. */
  private static List<String> classifyValues(Location file) {
    List<String> classes = new ArrayList<>();
    HivePath.parseValues(file)
        .forEach(
            (name, text) -> {
              classes.add(name);
              if (text == null || isNullText(text)) {
                classes.add("null");
              } else if (PADDED_DIGIT_PATTERN.matcher(text).matches()) {
                classes.add("padded");
              } else {
                classes.add(
                    inferColumn(name, Set.of(text), /* isText= */ false).type()
                        + (text.length() == 1 ? " of one character" : ""));
              }
            });
    return classes;
  }

  /** Returns these columns, of which those that satisfy {@code isText} keep their text. */
  DirectoryColumns withTextColumns(Predicate<String> isText) {
    return getColumns().stream().map(Column::name).noneMatch(isText)
        ? this
        : new DirectoryColumns(files, ignoredDirectories, isText);
  }

  /** Returns the number of files of the input, whether or not they are opened. */
  public int countFiles() {
    return files.size();
  }

  /** Returns the columns, outermost directory first. */
  public List<Column> getColumns() {
    return columnsByFoldedName.values().stream()
        .map(column -> new Column(column.name(), column.type()))
        .toList();
  }

  /**
   * Returns the values in the path of one of the files by column name, as text that DuckDB casts to
   * the column's type. A null value is NULL.
   */
  public Map<String, @Nullable String> getValues(Location file) {
    return requireNonNull(valuesByDirectory.get(getDirectory(file)));
  }

  /** Returns {@link InputSource#getPaddedValues} of the columns {@code names}. */
  Map<String, String> findPaddedValues(List<String> names) {
    Map<String, String> paddedValues = new HashMap<>();
    columnsByFoldedName.forEach(
        (key, column) -> {
          if (names.contains(column.name()) && column.type().isInteger()) {
            column.values().keySet().stream()
                .filter(PADDED_DIGIT_PATTERN.asMatchPredicate())
                .min(String::compareTo)
                .ifPresent(value -> paddedValues.put(key, value));
          }
        });
    return paddedValues;
  }

  static String getDirectory(Location file) {
    return file.uri().substring(0, file.uri().lastIndexOf('/'));
  }

  private Map<String, @Nullable String> canonicalizeValues(
      Map<String, @Nullable String> spellings) {
    Map<String, @Nullable String> values = new TreeMap<>();
    spellings.forEach(
        (name, spelling) -> {
          DirectoryColumn column = requireNonNull(columnsByFoldedName.get(SqlTypes.foldName(name)));
          values.put(column.name(), spelling == null ? null : column.values().get(spelling));
        });
    return values;
  }

  /** Returns whether {@code text} means NULL in a column that is not text. */
  static boolean isNullText(String text) {
    return text.isEmpty() || text.equalsIgnoreCase("NULL");
  }

  private static DirectoryColumn inferColumn(String name, Set<String> spellings, boolean isText) {
    List<String> candidates = spellings.stream().filter(text -> !isNullText(text)).toList();
    // Beside month=2, month=01 is a number. Values that all have two digits sort correctly as text.
    boolean allowsPadding = candidates.stream().anyMatch(text -> text.length() == 1);
    if (!isText && !candidates.isEmpty()) {
      for (SqlType type :
          List.of(SqlType.BIGINT, SqlType.DATE, SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ)) {
        Map<String, String> values = new HashMap<>();
        for (String text : candidates) {
          String value =
              type.isInteger()
                  ? canonicalizeInteger(text, allowsPadding)
                  : canonicalizeTimestamp(text, type);
          if (value == null) {
            break;
          }
          values.put(text, value);
        }
        if (values.size() == candidates.size()) {
          return new DirectoryColumn(name, type, values);
        }
      }
    }
    return new DirectoryColumn(
        name,
        SqlType.VARCHAR,
        spellings.stream().collect(Collectors.toMap(text -> text, text -> text)));
  }

  private static @Nullable String canonicalizeInteger(String text, boolean allowsPadding) {
    if (!INTEGER_PATTERN.matcher(text).matches()
        && !(allowsPadding && PADDED_DIGIT_PATTERN.matcher(text).matches())) {
      return null;
    }
    BigInteger value = new BigInteger(text);
    return value.bitLength() < Long.SIZE ? value.toString() : null;
  }

  private static @Nullable String canonicalizeTimestamp(String text, SqlType type) {
    Matcher matcher = TIMESTAMP_PATTERN.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    String time = matcher.group("time");
    String offset = matcher.group("offset");
    if ((offset != null) != type.equals(SqlType.TIMESTAMPTZ)) {
      return null;
    }
    try {
      LocalDate date =
          LocalDate.of(
              Integer.parseInt(matcher.group("year")),
              Integer.parseInt(matcher.group("month")),
              Integer.parseInt(matcher.group("day")));
      if (type.equals(SqlType.DATE)) {
        return time == null ? date.toString() : null;
      }
      LocalDateTime value = date.atTime(time == null ? LocalTime.MIDNIGHT : LocalTime.parse(time));
      return offset == null
          ? DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(value)
          : value.toInstant(ZoneOffset.of(offset)).toString();
    } catch (DateTimeException e) {
      return null;
    }
  }
}
