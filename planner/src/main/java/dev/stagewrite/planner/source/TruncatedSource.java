package dev.stagewrite.planner.source;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.InputFilter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Parquet files of which some nanosecond columns are truncated to microseconds when read. */
public final class TruncatedSource extends RetypedSource {
  private final ParquetSource source;
  private final List<String> truncatedNames;

  private TruncatedSource(ParquetSource source, List<String> truncatedNames) {
    super(source);
    this.source = source;
    this.truncatedNames = truncatedNames;
  }

  /**
   * Replaces each of {@code sources} that has a column whose nanoseconds the query drops. {@code
   * dropsAllNanoseconds} tells that for schemas in which only that column has a nanosecond type.
   */
  public static void truncateColumns(
      Map<String, InputSource> sources, Predicate<Map<String, List<Column>>> dropsAllNanoseconds) {
    Map<String, List<Column>> microsecondSchemas = new TreeMap<>();
    sources.forEach(
        (name, source) ->
            microsecondSchemas.put(name, removeNanoseconds(source.getColumns(), column -> true)));
    sources.replaceAll(
        (name, source) -> {
          if (!(source instanceof ParquetSource parquet)) {
            return source;
          }
          List<String> truncatedNames =
              parquet.listNanosecondColumns().stream()
                  .filter(
                      column ->
                          dropsAllNanoseconds.test(replaceColumn(microsecondSchemas, name, column)))
                  .map(Column::name)
                  .toList();
          return truncatedNames.isEmpty() ? source : new TruncatedSource(parquet, truncatedNames);
        });
  }

  private static Map<String, List<Column>> replaceColumn(
      Map<String, List<Column>> schemas, String inputName, Column replacement) {
    Map<String, List<Column>> result = new TreeMap<>(schemas);
    result.computeIfPresent(
        inputName,
        (unused, columns) ->
            columns.stream()
                .map(column -> column.name().equals(replacement.name()) ? replacement : column)
                .toList());
    return result;
  }

  private static List<Column> removeNanoseconds(List<Column> columns, Predicate<String> filter) {
    return columns.stream()
        .map(
            column ->
                filter.test(column.name())
                    ? new Column(column.name(), SqlTypes.removeNanoseconds(column.type()))
                    : column)
        .toList();
  }

  @Override
  public List<Column> getColumns() {
    return removeNanoseconds(source.getColumns(), truncatedNames::contains);
  }

  @Override
  public PinnedInput pinInput(List<InputFilter> filters) {
    return source.pinInput(filters, getColumns()).withTruncatedColumns(truncatedNames);
  }
}
