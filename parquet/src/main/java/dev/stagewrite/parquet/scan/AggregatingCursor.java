package dev.stagewrite.parquet.scan;

import dev.stagewrite.engine.NativeFunction;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** Returns the groups of a {@link ScanAggregation} over one file. */
final class AggregatingCursor implements ChunkCursor {
  private final ScanFile file;
  private final BlockCursor blocks;
  private final int chunkCapacity = (int) NativeFunction.VECTOR_SIZE.callForLong();
  private final long[] passingFlags;

  /** Each term follows its operands. */
  private final Map<ScanTerm, TermVector> vectors = new LinkedHashMap<>();

  private final List<TermVector> conditions;
  private final GroupTable table;
  private final List<VectorWriter> writers;

  /** Whether the current block has selected rows that the table has not accepted yet. */
  private boolean hasPendingBlock;

  AggregatingCursor(AggregationRequest request, PageDecompressor decompressor) throws IOException {
    ScanAggregation aggregation = request.aggregation();
    file = request.scan().file();
    blocks = new BlockCursor(file, request.scan().filters(), decompressor);
    passingFlags = new long[(int) Math.min(BlockCursor.BLOCK_ROW_COUNT, file.getRowCount())];
    conditions = aggregation.conditions().stream().map(this::addVector).toList();
    table =
        new GroupTable(
            blocks,
            aggregation.keys().stream()
                .map(key -> new GroupKey(addVector(key.term()), blocks))
                .toList(),
            aggregation.measures().stream()
                .map(measure -> new Accumulator(measure, addVector(measure.term())))
                .toList(),
            GroupTable.computeSlotLimit(aggregation));
    writers =
        request.getSignature().columns().stream()
            .map(
                column ->
                    new VectorWriter(column.getVectorBytes(), column.isString(), chunkCapacity))
            .toList();
  }

  private TermVector addVector(ScanTerm term) {
    TermVector vector = vectors.get(term);
    if (vector == null) {
      String column = term.column();
      vector =
          new TermVector(
              term,
              term.operands().stream().map(this::addVector).toList(),
              blocks,
              column == null ? null : blocks.getReaders().get(file.findColumnIndex(column)),
              passingFlags.length);
      vectors.put(term, vector);
    }
    return vector;
  }

  @Override
  public int readChunk(IntFunction<ByteBuffer> chunk, boolean areReused) throws IOException {
    int count = blocks.runAction(this::collectGroups);
    for (int index = 0; count > 0 && index < writers.size(); index++) {
      writers.get(index).flushRows(chunk.apply(index), areReused);
    }
    return count;
  }

  private int collectGroups() throws IOException {
    if (table.isEmpty()) {
      fillTable();
    }
    return table.isEmpty() ? 0 : table.takeGroups(writers, chunkCapacity);
  }

  /** Adds blocks until the file ends or the groups must be taken. */
  private void fillTable() throws IOException {
    while (true) {
      if (hasPendingBlock && !table.tryAddBlock()) {
        if (table.isEmpty()) {
          throw new IllegalStateException("An empty GroupTable refused a block");
        }
        return;
      }
      hasPendingBlock = false;
      if (!blocks.hasNextBlock() || (!table.isEmpty() && table.dependsOnBlock())) {
        return;
      }
      blocks.loadBlock();
      hasPendingBlock = blocks.getSelectedCount() > 0 && applyConditions();
    }
  }

  /** Narrows the selected rows of a new block, and returns whether any remain. */
  private boolean applyConditions() throws IOException {
    for (TermVector vector : vectors.values()) {
      vector.startBlock();
    }
    for (TermVector condition : conditions) {
      if (condition.getMaximum() == 0) {
        return false;
      }
      if (!condition.isConstant()) {
        int count = blocks.getSelectedCount();
        WordLoops.findTrueRows(condition.getValues(), condition.getNulls(), passingFlags, count);
        blocks.narrowRows(passingFlags);
        if (blocks.getSelectedCount() == 0) {
          return false;
        }
        if (blocks.getSelectedCount() < count) {
          vectors.values().forEach(TermVector::discardValues);
        }
      }
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    writers.forEach(VectorWriter::close);
    blocks.close();
  }
}
