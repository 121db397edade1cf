package dev.stagewrite.input.fetch;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchFile;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.CopiedRowGroup;
import dev.stagewrite.parquet.LocalFile;
import dev.stagewrite.parquet.ParquetFooter;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.predicate.RowPredicate;
import dev.stagewrite.parquet.scan.ScanInput;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** Local copies of an input's files. Several engines may read them at once, until it is closed. */
public final class FetchedInput implements ScanInput, AutoCloseable {
  private static final String UNFETCHED_MESSAGE = "The query read a column that was not fetched";

  private static final Pattern UNCONVERTED_TEXT_PATTERN =
      Pattern.compile(
          "(?:Could not (?:convert|parse) string|field format:|out of range:) (['\"])(.*?)\\1(?:[ ,]|$)",
          Pattern.MULTILINE);

  private static final Pattern UNCONVERTED_NUMBER_PATTERN =
      Pattern.compile("Conversion Error: [^\n]*? value \"?(-?[0-9][-+.e0-9]*)\"? (?:to|can't) ");

  private static final Pattern OVERFLOW_PATTERN =
      Pattern.compile("Overflow in [^\n]*\\((-?\\d+) [-+*] (-?\\d+)\\)");

  /** A shorter operand of an overflow is probably a constant, or occurs in many files. */
  private static final int MINIMUM_OPERAND_LENGTH = 5;

  /** The errors of both readers. */
  private static final Pattern INVALID_TEXT_PATTERN = Pattern.compile("is not valid UTF-?8");

  private final InputFetcher fetcher;
  private final PinnedInput input;
  private final Set<String> columnNames;
  private final ColumnConversions conversions;
  private final List<LocalFile> localFiles = new ArrayList<>();
  private final List<ScratchFile> files = new ArrayList<>();
  private volatile boolean isClosed;

  /** The copy that replaces this one after {@link #deferTextValidation}. */
  private volatile @Nullable FetchedInput unvalidatedCopy;

  FetchedInput(InputFetcher fetcher, PinnedInput input, Set<String> columnNames) {
    this.fetcher = fetcher;
    this.input = input;
    this.columnNames = columnNames;
    conversions =
        new ColumnConversions(
            input.columns().stream()
                .filter(column -> columnNames.contains(column.name()))
                .toList());
  }

  ColumnConversions getConversions() {
    return conversions;
  }

  void addFile(List<SchemaElement> schema, List<CopiedRowGroup> rowGroups, ScratchFile file) {
    files.add(file);
    localFiles.add(new LocalFile(file.getPath(), file.getMapping(), schema, rowGroups));
  }

  /** Replaces several small files of one schema by one, which the scan function can read. */
  void joinFiles() {
    LocalFileJoiner.joinFiles(localFiles)
        .ifPresent(
            joined -> {
              List<SchemaElement> schema = localFiles.get(0).schema();
              files.forEach(ScratchFile::close);
              files.clear();
              localFiles.clear();
              addFile(schema, joined.rowGroups(), joined.file());
            });
  }

  @Override
  public Optional<LocalFile> findOnlyFile() {
    return localFiles.size() == 1 ? Optional.of(localFiles.get(0)) : Optional.empty();
  }

  @Override
  public String formatSelectFrom(String functionSql, Set<String> unconvertedColumns) {
    return addPlaceholders(conversions.formatSelect(functionSql, unconvertedColumns));
  }

  @Override
  public RowPredicate createPredicate(List<InputFilter> addedFilters) {
    return RowPredicate.parseFilters(
        Stream.concat(input.filters().stream(), addedFilters.stream()).toList(), input.columns());
  }

  @Override
  public boolean isUnconverted(String columnName, SqlType storedType) {
    return conversions.isUnconverted(columnName, storedType);
  }

  /**
   * Returns a SELECT of all columns of the input. Reading one that was not fetched is an error,
   * which only {@code TRY(...)} can hide.
   */
  public String getSelectSql() {
    if (isClosed) {
      throw new IllegalStateException("Input '" + input.name() + "' is closed");
    }
    FetchedInput copy = unvalidatedCopy;
    if (copy != null) {
      return copy.getSelectSql();
    }
    if (localFiles.isEmpty()) {
      return formatSelect(column -> "NULL::" + column.type()) + " WHERE false";
    }
    return addPlaceholders(formatScans());
  }

  private String addPlaceholders(String fetchedSql) {
    return input.columns().stream().allMatch(column -> columnNames.contains(column.name()))
        ? fetchedSql
        : formatSelect(
                column ->
                    columnNames.contains(column.name())
                        ? Sql.quoteIdentifier(column.name())
                        : formatPlaceholder(column))
            + " FROM ("
            + fetchedSql
            + ")";
  }

  /**
   * A cast that fails when it is evaluated. Unlike {@code error()} it is not volatile, so DuckDB
   * still pushes filters down.
   */
  public static String formatPlaceholder(Column column) {
    return Sql.quoteLiteral(UNFETCHED_MESSAGE + ": " + column.name())
        + "::INTEGER::VARCHAR::"
        + column.type();
  }

  private String formatSelect(Function<Column, String> formatValue) {
    return input.columns().stream()
        .map(column -> formatValue.apply(column) + " AS " + Sql.quoteIdentifier(column.name()))
        .collect(Collectors.joining(", ", "SELECT ", ""));
  }

  private String formatScans() {
    boolean hasSeveralSchemas =
        localFiles.stream().anyMatch(file -> !file.schema().equals(localFiles.get(0).schema()));
    return conversions.formatSelect(
        "read_parquet(%s, hive_partitioning = false, union_by_name = %s)"
            .formatted(
                Sql.quoteList(localFiles.stream().map(LocalFile::path).toList()),
                hasSeveralSchemas),
        Set.of());
  }

  /**
   * Creates or replaces the view that has the input's name. It must not be read after {@link
   * #close}.
   */
  public void attachView(Engine engine) {
    engine.execute(Sql.formatView(input.name(), getSelectSql()));
  }

  /** Returns whether a reader failed on text that is not UTF-8, which a filter may exclude. */
  public static boolean isInvalidTextFailure(StagewriteException failure) {
    return INVALID_TEXT_PATTERN.matcher(String.valueOf(failure.getMessage())).find();
  }

  /**
   * Makes {@link #getSelectSql} validate text after the query's filters. The readers validate whole
   * pages, which is faster, so this fetches the input again.
   */
  public synchronized void deferTextValidation() {
    if (unvalidatedCopy == null && !isClosed && input.textFormat() == null) {
      unvalidatedCopy = fetcher.fetchUnvalidatedText(input, columnNames);
    }
  }

  /** Returns whether a query failed because it read a column that was not fetched. */
  public static boolean isUnfetchedColumnFailure(StagewriteException failure) {
    return String.valueOf(failure.getMessage())
        .contains("Could not convert string '" + UNFETCHED_MESSAGE);
  }

  /**
   * Returns an error that names the object if a query failed because one of the files is corrupt,
   * and otherwise {@code failure}. It may read the input again.
   */
  public StagewriteException explainFailure(StagewriteException failure) {
    String message = String.valueOf(failure.getMessage());
    if (!(failure.getCause() instanceof SQLException)
        || isUnfetchedColumnFailure(failure)
        || localFiles.isEmpty()
        || message.matches("(?is)(Interrupt|Out of Memory|Binder|Parser|Catalog) Error.*")) {
      return failure;
    }
    List<StagewriteException> scanFailures = new ArrayList<>();
    Predicate<FetchedInput> isCorrupt =
        part -> scanFailures.addAll(part.findScanFailure().stream().toList());
    if (!isCorrupt.test(this)) {
      return addFileOfValue(failure);
    }
    InputFile file = findFirstFile(isCorrupt);
    return ParquetFooter.createCorruptException(
        file.location(), scanFailures.get(scanFailures.size() - 1));
  }

  /**
   * Names the first file that stores the text or number whose conversion or overflow caused {@code
   * failure}.
   */
  private StagewriteException addFileOfValue(StagewriteException failure) {
    if (input.files().size() < 2) {
      return failure;
    }
    String message = String.valueOf(failure.getMessage());
    Matcher text = UNCONVERTED_TEXT_PATTERN.matcher(message);
    Matcher number = UNCONVERTED_NUMBER_PATTERN.matcher(message);
    Matcher overflow = OVERFLOW_PATTERN.matcher(message);
    boolean isText = text.find();
    List<String> values = new ArrayList<>();
    if (isText || number.find()) {
      values.add(isText ? text.group(2) : number.group(1));
    } else if (overflow.find()) {
      values.addAll(List.of(overflow.group(1), overflow.group(2)));
      values.removeIf(operand -> operand.length() < MINIMUM_OPERAND_LENGTH);
    }
    for (String value : values) {
      String literal = Sql.quoteLiteral(value);
      Optional<InputFile> file = findFileOfValue(literal, isText);
      if (file.isPresent()) {
        return new StagewriteException(
            failure.getCode(),
            "%s\nThe value %s occurs in %s".formatted(message, literal, file.get().location()),
            failure.getCause());
      }
    }
    return failure;
  }

  private Optional<InputFile> findFileOfValue(String literal, boolean isText) {
    // A cast to the column's type may round, and one to DOUBLE may equate two values.
    String conditionFormat =
        isText
            ? "%1$s = %2$s"
            : "(%1$s = TRY_CAST(%2$s AS %3$s) AND %1$s::DOUBLE = TRY_CAST(%2$s AS DOUBLE))";
    List<String> conditions =
        input.columns().stream()
            .filter(column -> columnNames.contains(column.name()))
            .filter(
                column -> isText ? column.type().equals(SqlType.VARCHAR) : isNumber(column.type()))
            .map(
                column ->
                    conditionFormat.formatted(
                        Sql.quoteIdentifier(column.name()), literal, column.type()))
            .toList();
    if (conditions.isEmpty()) {
      return Optional.empty();
    }
    try (Engine engine = new Engine(fetcher.getScratchRoot(), 1)) {
      Predicate<FetchedInput> hasValue =
          part ->
              !engine
                  .query(
                      "SELECT 1 FROM (%s) WHERE %s LIMIT 1"
                          .formatted(part.getSelectSql(), String.join(" OR ", conditions)),
                      row -> true)
                  .isEmpty();
      return hasValue.test(this) ? Optional.of(findFirstFile(hasValue)) : Optional.empty();
    }
  }

  private static boolean isNumber(SqlType type) {
    return switch (type.getKind()) {
      case DECIMAL, FLOAT, DOUBLE -> true;
      default -> type.isInteger();
    };
  }

  /** Bisects the files by a {@code condition} that holds for all of them together. */
  private InputFile findFirstFile(Predicate<FetchedInput> condition) {
    List<InputFile> suspects = input.files();
    while (suspects.size() > 1) {
      List<InputFile> firstHalf = suspects.subList(0, suspects.size() / 2);
      try (FetchedInput half = fetcher.fetchInput(input.withFiles(firstHalf), columnNames)) {
        suspects =
            condition.test(half) ? firstHalf : suspects.subList(firstHalf.size(), suspects.size());
      }
    }
    return suspects.get(0);
  }

  private Optional<StagewriteException> findScanFailure() {
    if (localFiles.isEmpty()) {
      return Optional.empty();
    }
    // A new engine, because some corrupt content invalidates the one that read it.
    try (Engine engine = new Engine(fetcher.getScratchRoot(), 1)) {
      try {
        engine.query("SELECT max(hash(COLUMNS(*))) FROM (" + formatScans() + ")", row -> true);
        return Optional.empty();
      } catch (StagewriteException e) {
        return Optional.of(e);
      }
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (unvalidatedCopy != null) {
      unvalidatedCopy.close();
    }
    files.forEach(ScratchFile::close);
    files.clear();
  }

  @Override
  public Optional<String> findDeletedColumn() {
    return conversions.findDeletedColumn();
  }
}
