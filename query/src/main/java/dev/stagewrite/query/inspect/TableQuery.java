package dev.stagewrite.query.inspect;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.EngineSettings;
import dev.stagewrite.query.engine.ScratchDirectory;
import dev.stagewrite.query.input.FetchedInput;
import dev.stagewrite.query.input.IcebergSource;
import dev.stagewrite.query.input.InputFetcher;
import dev.stagewrite.query.input.InputFile;
import dev.stagewrite.query.input.PinnedInput;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Runs a SELECT over one table version on this machine. The table is visible as {@code t} and under
 * its last path segment.
 */
public final class TableQuery {
  /** The number of rows that a query returns unless another limit is given. */
  public static final int DEFAULT_ROW_LIMIT = 10_000;

  private static final Pattern TRY_PATTERN = Pattern.compile("\\btry\\b");

  private final Environment environment;

  public TableQuery(Environment environment) {
    this.environment = environment;
  }

  /**
   * Returns the first {@link #DEFAULT_ROW_LIMIT} rows. A null {@code version} is the current one.
   */
  public QueryResult runQuery(Location table, @Nullable Long version, String sql) {
    return runQuery(table, version, sql, DEFAULT_ROW_LIMIT);
  }

  /** Returns the first {@code rowLimit} rows. A null {@code version} is the current one. */
  public QueryResult runQuery(Location table, @Nullable Long version, String sql, int rowLimit) {
    if (rowLimit < 0) {
      throw StagewriteException.ofInvalidInput(
          "The row limit must not be negative, but is %d", rowLimit);
    }
    TableHead head = Table.at(environment, table).loadHead();
    PinnedInput input =
        new IcebergSource(
                environment,
                PinnedInput.TABLE_NAME,
                table,
                head.metadata(),
                head.getSnapshot(version))
            .pinInput(List.of());
    try (Engine engine = new Engine(EngineSettings.ofAllCores(ScratchDirectory.getDefaultRoot()))) {
      return queryFiles(engine, table, input, sql, rowLimit);
    }
  }

  /** Runs a query over files that were written for {@code schema}. */
  QueryResult queryFiles(
      Engine engine,
      Location table,
      Schema schema,
      List<InputFile> files,
      String sql,
      int rowLimit) {
    return queryFiles(
        engine, table, PinnedInput.ofIceberg(PinnedInput.TABLE_NAME, schema, files), sql, rowLimit);
  }

  private QueryResult queryFiles(
      Engine engine, Location table, PinnedInput input, String sql, int rowLimit) {
    // Invalid SQL fails here, before anything is fetched.
    queryColumns(engine, table, input.withFiles(List.of()), Set.of(), sql, 0);
    // A guess is safe, because reading a column that was not fetched is an error, except inside
    // TRY.
    String foldedSql = sql.toLowerCase(Locale.ROOT);
    Set<String> namedColumns =
        input.listColumnNames().stream()
            .filter(
                name ->
                    TRY_PATTERN.matcher(foldedSql).find()
                        || foldedSql.contains(name.toLowerCase(Locale.ROOT)))
            .collect(Collectors.toSet());
    try {
      return queryColumns(engine, table, input, namedColumns, sql, rowLimit);
    } catch (StagewriteException e) {
      if (!FetchedInput.isUnfetchedColumnFailure(e)) {
        throw e;
      }
      return queryColumns(engine, table, input, input.listColumnNames(), sql, rowLimit);
    }
  }

  private QueryResult queryColumns(
      Engine engine,
      Location table,
      PinnedInput input,
      Set<String> columnNames,
      String sql,
      int rowLimit) {
    try (FetchedInput fetched =
        new InputFetcher(environment, ScratchDirectory.getDefaultRoot())
            .fetchInput(input, columnNames)) {
      try {
        fetched.attachView(engine, table.getName());
        return QueryResult.read(engine, sql, rowLimit);
      } catch (StagewriteException e) {
        throw fetched.explainFailure(e);
      }
    }
  }
}
