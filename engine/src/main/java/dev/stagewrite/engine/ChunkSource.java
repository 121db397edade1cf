package dev.stagewrite.engine;

import dev.stagewrite.engine.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows that are read as DuckDB's native vectors. */
public interface ChunkSource {
  List<SqlType.Field> getColumns();

  /** Passes all rows. It throws if it fails or is cancelled, also after some chunks. */
  void readChunks(ResultStream.ChunkConsumer consumer);

  /** Returns the same rows by column, or null if this source has only vectors. */
  default @Nullable ColumnSource openColumns() {
    return null;
  }
}
