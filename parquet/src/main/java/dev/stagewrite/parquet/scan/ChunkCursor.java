package dev.stagewrite.parquet.scan;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;

/** One pass over a file, whose result it stores in DuckDB's vectors. */
interface ChunkCursor extends Closeable {
  /**
   * Fills the vector of each column index, and returns the row count, which is 0 at the end.
   *
   * @param areReused whether the vectors are those of the previous call, and not empty ones
   */
  int readChunk(IntFunction<ByteBuffer> vectors, boolean areReused) throws IOException;
}
