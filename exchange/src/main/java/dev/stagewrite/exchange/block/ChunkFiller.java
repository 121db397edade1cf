package dev.stagewrite.exchange.block;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;

/** The state of one scan of a {@link BlockScanFunction}. */
interface ChunkFiller {
  /**
   * Fills the {@code vectors} of a chunk with the next rows, and returns their count, which is 0 at
   * the end.
   */
  int fillChunk(IntFunction<ByteBuffer> vectors) throws IOException;

  /**
   * Returns the filler of the same scan for the thread that {@code threadKey} identifies. A scan on
   * one thread has only one.
   */
  default ChunkFiller selectThreadFiller(Object threadKey) {
    return this;
  }
}
