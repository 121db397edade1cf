package dev.stagewrite.executor;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.parquet.scan.EnumColumns;
import dev.stagewrite.plan.BatchInput;
import dev.stagewrite.plan.ScanSource;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The files of a WHOLE scan. Thread-safe, because the batches of a process share it. */
final class WholeScan implements BatchSource {
  /** Listing the distinct values of a column is one more scan of it. */
  private static final long MAXIMUM_ENUM_INPUT_BYTES = 16_000_000;

  private final ScanSource source;
  private final PinnedInput input;
  private final FetchedInput files;
  private final Set<String> enumColumns = new TreeSet<>();
  private @Nullable Set<String> labels;

  WholeScan(InputFetcher fetcher, PinnedInput input, ScanSource source) {
    this.source = source;
    this.input = input;
    this.files = InputViews.fetchColumns(fetcher, input, source, source.files());
  }

  /** Returns the values of the columns that may be ENUMs, which the first call queries. */
  synchronized Set<String> listLabels(Engine engine) {
    if (labels == null) {
      Set<String> allValues = new HashSet<>();
      boolean isSmall = BatchInput.of(source.files()).sumSizeBytes() <= MAXIMUM_ENUM_INPUT_BYTES;
      for (String column : isSmall ? source.enumCandidates() : Set.<String>of()) {
        List<String> values = listValues(engine, column);
        if (EnumColumns.acceptsValues(values)) {
          allValues.addAll(values);
          enumColumns.add(column);
        }
      }
      labels = allValues;
    }
    return labels;
  }

  private List<String> listValues(Engine engine, String column) {
    return engine.query(
        "SELECT DISTINCT left(%1$s, %2$s) FROM (%3$s) WHERE %1$s IS NOT NULL LIMIT %4$s"
            .formatted(
                Sql.quoteIdentifier(column),
                EnumColumns.MAXIMUM_LABEL_LENGTH + 1,
                files.getSelectSql(),
                EnumColumns.MAXIMUM_VALUE_COUNT + 1),
        row -> row.getString(1));
  }

  @Override
  public void runWithView(BatchQuery query, Runnable statements) {
    query.addView(
        source.viewName(),
        InputViews.formatSelect(
            query.selectViewColumns(input, source),
            source.columns(),
            formatRows(query.getEnumType())));
    statements.run();
  }

  /** DuckDB joins ENUMs without a cast only if they have one type. */
  private synchronized String formatRows(@Nullable String enumType) {
    return enumType == null || enumColumns.isEmpty()
        ? files.getSelectSql()
        : enumColumns.stream()
            .map(Sql::quoteIdentifier)
            .map(column -> "CAST(" + column + " AS " + enumType + ") AS " + column)
            .collect(
                Collectors.joining(
                    ", ", "SELECT * REPLACE (", ") FROM (" + files.getSelectSql() + ")"));
  }

  @Override
  public StagewriteException explainFailure(StagewriteException failure) {
    return files.explainFailure(failure);
  }

  @Override
  public void deferTextValidation() {
    files.deferTextValidation();
  }

  @Override
  public long countRows() {
    return InputViews.countRows(files);
  }

  @Override
  public void close() {
    files.close();
  }
}
