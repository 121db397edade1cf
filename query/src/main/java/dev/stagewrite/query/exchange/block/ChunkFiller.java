package dev.stagewrite.query.exchange.block;

import java.io.IOException;
import java.nio.ByteBuffer;

/** The state of one scan of a {@link BlockScanFunction}. */
interface ChunkFiller {
  /** Fills {@code chunk} with the next rows, and returns their count, which is 0 at the end. */
  int fillChunk(ByteBuffer chunk) throws IOException;

  /** Returns the filler of the same scan for the thread that {@code threadKey} identifies. */
  ChunkFiller selectThreadFiller(Object threadKey);
}
