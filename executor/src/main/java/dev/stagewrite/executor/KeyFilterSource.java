package dev.stagewrite.executor;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.Sql;
import dev.stagewrite.exchange.ExchangeWriter;
import dev.stagewrite.exchange.block.KeyFilter;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a join's build side, from which the first batch that needs it builds a filter.
 * Thread-safe.
 */
final class KeyFilterSource implements BatchSource {
  private final ExchangeScan buildRows;
  private @Nullable KeyFilter filter;

  KeyFilterSource(ExchangeScan buildRows) {
    this.buildRows = buildRows;
  }

  /** Returns the filter. No view of {@code engine} may be in use. */
  synchronized KeyFilter buildFilter(BatchEngine engine) {
    if (filter == null) {
      BatchQuery query = new BatchQuery(engine, 0, 1);
      String sql =
          "SELECT "
              + ExchangeWriter.formatHash(buildRows.sink())
              + " FROM "
              + Sql.quoteIdentifier(buildRows.source().viewName());
      buildRows.runWithView(
          query, () -> filter = new KeyFilter(query.prepareQuery(sql), buildRows.countRows()));
      buildRows.close();
    }
    return requireNonNull(filter);
  }

  @Override
  public void runWithView(BatchQuery query, Runnable statements) {
    statements.run();
  }

  @Override
  public long countRows() {
    return 0;
  }

  @Override
  public synchronized void close() {
    if (filter == null) {
      buildRows.close();
    }
  }
}
