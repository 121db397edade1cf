package dev.stagewrite.planner.source;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.input.text.DirectoryValue;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads a stored column where statistics do not prove that it equals the directory of its name. */
final class DirectoryValueVerifier {
  private static final int CONCURRENT_DIRECTORY_COUNT = 16;

  private final Environment environment;
  private final String inputName;
  private final Column column;
  private final Map<String, List<InputFile>> filesByCondition = new LinkedHashMap<>();

  DirectoryValueVerifier(Environment environment, String inputName, Column column) {
    this.environment = environment;
    this.inputName = inputName;
    this.column = column;
  }

  /** Adds a file whose directory has the value {@code text}, which is null for NULL. */
  void addFile(InputFile file, @Nullable String text) {
    filesByCondition.computeIfAbsent(formatCondition(text), unused -> new ArrayList<>()).add(file);
  }

  /** Returns the condition that a row agrees with {@code text}. */
  private String formatCondition(@Nullable String text) {
    String value = Sql.quoteIdentifier(column.name());
    if (text == null || DirectoryColumns.isNullText(text)) {
      // Hive and Spark give an empty string the directory of NULL, and pandas gives it to NaN.
      return "%1$s IS NULL OR lower(%1$s::VARCHAR) IN ('', 'null', 'nan')".formatted(value);
    }
    return (DirectoryConflicts.allowsNull(text) ? value + " IS NULL OR " : "")
        + formatEquality(value, text);
  }

  private String formatEquality(String value, String text) {
    String literal = Sql.quoteLiteral(text);
    String equality = "%s = TRY_CAST(%s AS %s)".formatted(value, literal, column.type());
    // A directory such as 202701 or 2027-01-05-10 names a period.
    String periodCondition =
        "starts_with(strftime(%s, '%%Y%%m%%d%%H%%M%%S'), nullif('%s', ''))"
            .formatted(value, text.replaceAll("[^0-9]", ""));
    return switch (SqlTypes.removeNanoseconds(column.type()).getKind()) {
      case DATE -> equality + " OR " + periodCondition;
      // The directory may be in the writer's time zone, which is at most 14 hours from UTC.
      case TIMESTAMP, TIMESTAMPTZ ->
          "%s OR (epoch_us(%s) - epoch_us(TRY_CAST(%s AS TIMESTAMP))) / 3600e6 BETWEEN -14 AND %s"
              .formatted(periodCondition, value, literal, text.contains(":") ? 14 : 24 + 14);
      case FLOAT, DOUBLE -> equality;
      default -> DirectoryValue.mayLoseInformation(text, column.type()) ? "false" : equality;
    };
  }

  /** Returns a file in which a row contradicts its directory. */
  Optional<Location> findConflictingFile() {
    try (Engine engine = new Engine(ScratchDirectory.getDefaultRoot(), 1)) {
      return environment
          .parallelism()
          .limitTo(CONCURRENT_DIRECTORY_COUNT)
          .map(
              List.copyOf(filesByCondition.entrySet()),
              group -> findConflictingFile(engine, group.getKey(), group.getValue()))
          .stream()
          .flatMap(Optional::stream)
          .findFirst();
    }
  }

  private Optional<Location> findConflictingFile(
      Engine engine, String condition, List<InputFile> files) {
    return hasConflict(engine, condition, files)
        ? files.stream()
            .filter(file -> hasConflict(engine, condition, List.of(file)))
            .map(InputFile::location)
            .findFirst()
        : Optional.empty();
  }

  private boolean hasConflict(Engine engine, String condition, List<InputFile> files) {
    PinnedInput input =
        PinnedInput.ofParquet(
                inputName,
                List.of(new Column(column.name(), SqlTypes.removeNanoseconds(column.type()))),
                files)
            .withTruncatedColumns(List.of(column.name()));
    try (FetchedInput fetched =
        new InputFetcher(environment, ScratchDirectory.getDefaultRoot())
            .fetchInput(input, input.listColumnNames())) {
      synchronized (engine) {
        return engine
            .query(
                "SELECT bool_or((%s) IS NOT TRUE) FROM (%s)"
                    .formatted(condition, fetched.getSelectSql()),
                row -> row.getBoolean(1))
            .get(0);
      }
    }
  }
}
