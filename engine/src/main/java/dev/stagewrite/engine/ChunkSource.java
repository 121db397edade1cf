package dev.stagewrite.engine;

import dev.stagewrite.engine.type.SqlType;
import java.util.List;

/** Rows that are read as DuckDB's native vectors. */
public interface ChunkSource {
  List<SqlType.Field> getColumns();

  /** Passes all rows. It throws if it fails or is cancelled, also after some chunks. */
  void readChunks(ResultStream.ChunkConsumer consumer);
}
