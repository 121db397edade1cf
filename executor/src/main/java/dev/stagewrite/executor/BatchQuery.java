package dev.stagewrite.executor;

import dev.stagewrite.engine.ResultStream;
import dev.stagewrite.exchange.block.BlockScanFunction;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.plan.QueryReplacements;
import dev.stagewrite.plan.ScanSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Collects the views of one batch's sources, and prepares a query of them. */
final class BatchQuery {
  private final BatchEngine engine;
  private final Pass pass;
  private final Map<String, String> views = new LinkedHashMap<>();
  private final List<Object> signatures = new ArrayList<>();
  private @Nullable String enumType;
  private @Nullable DirectView directView;
  private @Nullable DirectRows directRows;
  private UnaryOperator<String> sqlResolver = UnaryOperator.identity();
  private int exchangeCount;
  private boolean hasUnreadColumns = true;

  BatchQuery(BatchEngine engine, int pass, int passCount) {
    this.pass = new Pass(pass, passCount);
    this.engine = engine;
  }

  BatchEngine getEngine() {
    return engine;
  }

  /** Runs {@code action} while the views of all {@code sources} can be read. */
  void runWithViews(List<BatchSource> sources, Runnable action) {
    if (sources.isEmpty()) {
      action.run();
    } else {
      sources
          .get(0)
          .runWithView(this, () -> runWithViews(sources.subList(1, sources.size()), action));
    }
  }

  Pass getPass() {
    return pass;
  }

  void addView(String name, String sql) {
    views.put(name, sql);
  }

  /** Restricts the views of scans to the columns that they read. */
  void omitUnreadColumns() {
    hasUnreadColumns = false;
  }

  /**
   * Returns {@code input} with the columns of the view of {@code scan}. Beside a recursive CTE,
   * DuckDB evaluates even the unused columns of a view, and the placeholder of an unread one fails.
   */
  PinnedInput selectViewColumns(PinnedInput input, ScanSource scan) {
    return hasUnreadColumns
        ? input
        : input.withColumns(
            input.columns().stream()
                .filter(column -> scan.columns().contains(column.name()))
                .toList());
  }

  /** Makes the stage's queries read the views of {@code hint}. */
  void setReplacements(QueryReplacements hint) {
    sqlResolver = hint::replaceQuery;
  }

  /** Makes the query that wraps {@code stageSql} wrap {@code otherSql}. */
  void replaceStageSql(String stageSql, String otherSql) {
    sqlResolver =
        sql -> {
          if (!sql.contains(stageSql)) {
            throw new IllegalStateException("The batch's views do not fit the query " + sql);
          }
          return sql.replace(stageSql, otherSql);
        };
  }

  /** Returns the SQL that runs for {@code sql}. */
  String resolveSql(String sql) {
    return sqlResolver.apply(sql);
  }

  void setDirectView(DirectView view) {
    directView = view;
  }

  @Nullable DirectView getDirectView() {
    return directView;
  }

  /** Offers the rows of the stage's SQL to a sink that need not run it. */
  void setDirectRows(@Nullable DirectRows rows) {
    directRows = rows;
  }

  @Nullable DirectRows getDirectRows() {
    return directRows;
  }

  /** Records the columns of a table function, without which a prepared query cannot be reused. */
  void addSignature(Object signature) {
    signatures.add(signature);
  }

  /** Returns a table function that no other view of the batch uses. */
  BlockScanFunction reserveExchangeFunction() {
    return engine.getExchangeFunction(exchangeCount++);
  }

  /** Returns the ENUM type that an earlier view gave its candidate columns, if any. */
  @Nullable String getEnumType() {
    return enumType;
  }

  void setEnumType(String enumType) {
    this.enumType = enumType;
  }

  /** Returns the indexes of the ENUM columns of {@code sql}; none unless a scan returns ENUMs. */
  Set<Integer> findEnumColumns(String sql) {
    return enumType == null
        ? Set.of()
        : engine.findEnumColumns(new BatchEngine.Preparation(views, signatures, resolveSql(sql)));
  }

  /** Creates the views and prepares {@code sql}, unless the engine's last batch had the same. */
  ResultStream prepareQuery(String sql) {
    return engine.prepareQuery(new BatchEngine.Preparation(views, signatures, resolveSql(sql)));
  }
}
