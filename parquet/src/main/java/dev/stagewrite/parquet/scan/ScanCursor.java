package dev.stagewrite.parquet.scan;

import dev.stagewrite.engine.NativeFunction;
import dev.stagewrite.parquet.predicate.ValueSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** Copies the rows of a file that pass its filters into full vectors. */
final class ScanCursor implements ChunkCursor {
  /** A chunk takes no further block once its strings have this size. */
  private static final long CHUNK_STRING_BYTES = 4 << 20;

  private final BlockCursor blocks;
  private final int chunkCapacity;
  private final List<VectorWriter> writers = new ArrayList<>();
  private int copiedCount;

  ScanCursor(ScanFile file, Map<String, ValueSet> filters, PageDecompressor decompressor)
      throws IOException {
    blocks = new BlockCursor(file, filters, decompressor);
    chunkCapacity = (int) Math.min(NativeFunction.VECTOR_SIZE.callForLong(), file.getRowCount());
    for (ColumnReader reader : blocks.getReaders()) {
      writers.add(
          new VectorWriter(reader.getVectorBytes(), reader.returnsStrings(), chunkCapacity));
    }
  }

  /** Restricts the scan to the rows whose index is in {@code rows}. */
  void setKeptRows(BitSet rows) {
    blocks.setKeptRows(rows);
  }

  @Override
  public int readChunk(IntFunction<ByteBuffer> vectors, boolean areReused) throws IOException {
    int count = blocks.runAction(this::collectRows);
    for (int index = 0; count > 0 && index < writers.size(); index++) {
      writers.get(index).flushRows(vectors.apply(index), areReused);
    }
    return count;
  }

  private int collectRows() throws IOException {
    int chunkRowCount = 0;
    long stringBytes = 0;
    while (chunkRowCount < chunkCapacity && stringBytes < CHUNK_STRING_BYTES && findRows()) {
      int count = Math.min(chunkCapacity - chunkRowCount, blocks.getSelectedCount() - copiedCount);
      stringBytes = 0;
      for (int index = 0; index < writers.size(); index++) {
        ColumnReader reader = blocks.getReaders().get(index);
        blocks.decodeIndexes(reader);
        writers.get(index).appendRows(reader, blocks.getSelectedRows(), copiedCount, count);
        stringBytes += writers.get(index).getStringSizeBytes();
      }
      copiedCount += count;
      chunkRowCount += count;
    }
    return chunkRowCount;
  }

  /** Loads blocks until one has selected rows left. Returns false at the end of the file. */
  private boolean findRows() throws IOException {
    while (copiedCount == blocks.getSelectedCount()) {
      if (!blocks.hasNextBlock()) {
        return false;
      }
      blocks.loadBlock();
      copiedCount = 0;
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    writers.forEach(VectorWriter::close);
    blocks.close();
  }
}
