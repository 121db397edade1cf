package dev.stagewrite.query.inspect;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import java.util.List;

/** Receives a result of any size, in one or more parts. */
public interface RowSink {
  /** Announces the engine that computes the rows, so that the sink can cancel it. */
  void registerEngine(Engine engine);

  /** Reads the next part: the rows of {@code sql}, which has {@code columns} or their text. */
  void writeRows(Engine engine, String sql, List<Column> columns);

  /** Returns the number of rows so far. */
  long getRowCount();
}
