package dev.stagewrite.executor;

import dev.stagewrite.engine.BucketFunctions;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.engine.Optimizers;
import dev.stagewrite.engine.PhysicalSettings;
import dev.stagewrite.engine.ResultStream;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.exchange.block.BlockScanFunction;
import dev.stagewrite.exchange.block.RowType;
import dev.stagewrite.parquet.scan.ScanFunction;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An engine that runs one batch of a job after another, of any stage. Consecutive batches whose
 * views read only table functions and shared files also share the prepared query. DuckDB still
 * optimizes it for each batch.
 */
final class BatchEngine implements AutoCloseable {
  private final Engine engine;
  private final EngineSettings settings;
  private final List<BlockScanFunction> exchangeFunctions = new ArrayList<>();
  private final Map<List<ExchangeColumn>, RowType> rowTypes = new HashMap<>();
  private final Set<String> viewNames = new HashSet<>();
  private final Map<String, PhysicalSettings> settingsBySql = new HashMap<>();

  private Set<String> optimizers = Optimizers.ALLOWED;
  private @Nullable ScanFunction scanFunction;
  private boolean hasBucketFunctions;
  private @Nullable Preparation preparation;
  private @Nullable ResultStream query;
  private @Nullable Preparation describedPreparation;
  private Set<Integer> enumIndexes = Set.of();

  /** A query, the SQL of its views by name, and the columns of their table functions. */
  record Preparation(Map<String, String> views, List<Object> signatures, String sql) {}

  BatchEngine(Engine engine, EngineSettings settings) {
    this.engine = engine;
    this.settings = settings;
  }

  Engine getEngine() {
    return engine;
  }

  EngineSettings getSettings() {
    return settings;
  }

  ScanFunction getScanFunction() {
    if (scanFunction == null) {
      scanFunction = new ScanFunction(engine);
    }
    return scanFunction;
  }

  BlockScanFunction getExchangeFunction(int index) {
    while (exchangeFunctions.size() <= index) {
      exchangeFunctions.add(new BlockScanFunction(engine, exchangeFunctions.size()));
    }
    return exchangeFunctions.get(index);
  }

  RowType getRowType(ExchangeSink sink) {
    return rowTypes.computeIfAbsent(sink.columns(), columns -> new RowType(engine, columns));
  }

  /** Selects the allowed optimizers other than {@code disabledOptimizers} for later queries. */
  void configureOptimizers(List<String> disabledOptimizers) {
    Set<String> selected = Optimizers.excludeNames(Optimizers.ALLOWED, disabledOptimizers);
    if (!selected.equals(optimizers)) {
      optimizers = selected;
      engine.enableOnlyOptimizers(selected);
      settingsBySql.clear();
      preparation = null;
    }
  }

  /** Registers the functions that {@code sql} calls. */
  void registerFunctions(String sql) {
    if (!hasBucketFunctions && BucketFunctions.isUsedBy(sql)) {
      BucketFunctions.registerFunctions(engine);
      hasBucketFunctions = true;
    }
  }

  private void createViews(Preparation next) {
    registerFunctions(next.views().values() + next.sql());
    preparation = null;
    viewNames.addAll(next.views().keySet());
    next.views().forEach((name, sql) -> engine.execute(Sql.formatView(name, sql)));
  }

  /** Returns the indexes of a query's ENUM columns. */
  Set<Integer> findEnumColumns(Preparation next) {
    if (!next.equals(describedPreparation)) {
      createViews(next);
      List<Column> columns = engine.describeQuery("FROM (" + next.sql() + "\n)");
      enumIndexes =
          IntStream.range(0, columns.size())
              .filter(index -> columns.get(index).type().getKind() == SqlType.Kind.ENUM)
              .boxed()
              .collect(Collectors.toSet());
      describedPreparation = next;
    }
    return enumIndexes;
  }

  ResultStream prepareQuery(Preparation next) {
    if (query == null || !next.equals(preparation)) {
      closeQuery();
      createViews(next);

      settingsBySql
          .computeIfAbsent(
              next.sql(), sql -> PhysicalSettings.chooseSettings(engine, sql, optimizers))
          .applySettings(engine);
      query = new ResultStream(engine, next.sql());
      preparation = next;
    }
    return query;
  }

  /** Removes the views, the types and the prepared query of the batches that it ran. */
  void clearState() {
    closeQuery();
    viewNames.forEach(name -> engine.execute("DROP VIEW IF EXISTS " + Sql.quoteIdentifier(name)));
    viewNames.clear();

    settingsBySql.clear();
    describedPreparation = null;
    rowTypes.values().forEach(RowType::close);
    rowTypes.clear();
  }

  private void closeQuery() {
    if (query != null) {
      query.close();
      query = null;
    }
  }

  @Override
  public void close() {
    if (scanFunction != null) {
      scanFunction.close();
    }
    rowTypes.values().forEach(RowType::close);
    engine.close();
  }
}
