package dev.stagewrite.input.fetch;

import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.text.RowOutput;
import java.io.IOException;
import java.nio.file.Path;

/** Collects checked rows in chunks of bounded size, and writes each as a Parquet file. */
interface ChunkWriter {
  /** Names the file of the following rows. It must be called again after {@link #writeChunk}. */
  void beginFile(InputFile file);

  /** Starts a row, and returns the receiver of its fields. */
  RowOutput beginRow();

  /** Ends the row, and returns whether the chunk is full. */
  boolean endRow() throws IOException;

  /** Writes the chunk, which has at least one row, and starts the next. */
  void writeChunk(Path path) throws IOException;
}
