package dev.stagewrite.query.execution;

import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.input.FetchedInput;
import dev.stagewrite.query.input.InputFetcher;
import dev.stagewrite.query.input.PinnedInput;
import dev.stagewrite.query.input.scan.EnumColumns;
import dev.stagewrite.query.plan.QueryPlanV1;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The inputs that every batch of a job reads whole. Thread-safe. */
final class SmallInputs implements AutoCloseable {
  /** Listing the distinct values of a column is one more scan of it. */
  private static final long MAXIMUM_ENUM_INPUT_BYTES = 16_000_000;

  private final QueryPlanV1 plan;
  private final InputFetcher fetcher;
  private final List<FetchedInput> fetchedInputs = new ArrayList<>();
  private Map<String, List<String>> enumColumnsByInput = Map.of();
  private @Nullable Set<String> labels;

  SmallInputs(QueryPlanV1 plan, InputFetcher fetcher) {
    this.plan = plan;
    this.fetcher = fetcher;
  }

  /** Returns the local copies, which the first call fetches. */
  synchronized List<FetchedInput> fetchInputs() {
    while (fetchedInputs.size() < plan.smallInputs().size()) {
      PinnedInput input = plan.smallInputs().get(fetchedInputs.size());
      fetchedInputs.add(InputViews.fetchColumns(fetcher, input, plan.getColumnsRead(input)));
    }
    return fetchedInputs;
  }

  /** Returns the values of the columns that may be ENUMs, which the first call queries. */
  synchronized Set<String> listLabels(Engine engine) {
    if (labels == null) {
      Set<String> allValues = new HashSet<>();
      Map<String, List<String>> columnsByInput = new HashMap<>();
      for (int index = 0; index < plan.smallInputs().size(); index++) {
        PinnedInput input = plan.smallInputs().get(index);
        if (input.sumSizeBytes() > MAXIMUM_ENUM_INPUT_BYTES) {
          continue;
        }
        for (String column : plan.getEnumCandidates(input)) {
          List<String> values = listValues(engine, fetchInputs().get(index), column);
          if (EnumColumns.acceptsValues(values)) {
            allValues.addAll(values);
            columnsByInput.computeIfAbsent(input.name(), name -> new ArrayList<>()).add(column);
          }
        }
      }
      enumColumnsByInput = columnsByInput;
      labels = allValues;
    }
    return labels;
  }

  private static List<String> listValues(Engine engine, FetchedInput input, String column) {
    return engine.query(
        "SELECT DISTINCT left(%1$s, %2$s) FROM (%3$s) WHERE %1$s IS NOT NULL LIMIT %4$s"
            .formatted(
                Sql.quoteIdentifier(column),
                EnumColumns.MAXIMUM_LABEL_LENGTH + 1,
                input.getSelectSql(),
                EnumColumns.MAXIMUM_VALUE_COUNT + 1),
        row -> row.getString(1));
  }

  /**
   * Returns the statements that create or replace the views. The columns of {@link #listLabels} get
   * {@code enumType}, if there is one.
   */
  synchronized List<String> formatViews(@Nullable String enumType) {
    List<String> statements = new ArrayList<>();
    for (PinnedInput input : plan.smallInputs()) {
      String rowsSql = fetchInputs().get(statements.size()).getSelectSql();
      List<String> columns = enumColumnsByInput.get(input.name());
      if (enumType != null && columns != null) {
        rowsSql =
            columns.stream()
                .map(Sql::quoteIdentifier)
                .map(column -> "CAST(" + column + " AS " + enumType + ") AS " + column)
                .collect(
                    Collectors.joining(", ", "SELECT * REPLACE (", ") FROM (" + rowsSql + ")"));
      }
      statements.add(InputViews.formatView(input, plan.getColumnsRead(input), rowsSql));
    }
    return statements;
  }

  @Override
  public synchronized void close() {
    fetchedInputs.forEach(FetchedInput::close);
  }
}
