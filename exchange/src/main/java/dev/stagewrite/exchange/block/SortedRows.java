package dev.stagewrite.exchange.block;

import dev.stagewrite.engine.ResultStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one {@link BlockFile} after another, decoded and sorted on the heap. Each column is
 * reordered while it is in the CPU cache, which is faster than DuckDB's sort of whole rows
 * (journal/file-layout.md). All files must have the same columns.
 */
public final class SortedRows implements AutoCloseable {
  /** Longer keys are left to DuckDB, so that one chunk of them cannot exhaust the heap. */
  private static final int MAXIMUM_KEY_BYTES = 1024;

  private final long limitBytes;
  private final CodecContext context = new CodecContext();
  private final SortKeys keys = new SortKeys();
  private final RadixSorter sorter = new RadixSorter();
  private final BlockOutput content = new BlockOutput();
  private final List<ColumnBuffer> unsortedColumns = new ArrayList<>();
  private final List<ColumnBuffer> columns = new ArrayList<>();
  private long sizeBytes;

  /** Keeps files of a similar size from repeating a failed attempt. */
  private long maximumRowCount = Long.MAX_VALUE;

  private record Block(BlockInput input, int rowCount) {}

  /** Creates an instance that gives up on rows that need more than about {@code limitBytes}. */
  public SortedRows(long limitBytes) {
    this.limitBytes = Math.min(limitBytes, Integer.MAX_VALUE / 4);
  }

  /**
   * Replaces the rows by those of {@code file}, and returns false if they are too large.
   *
   * @param keyQuery delivers the {@link SortKeys} of the file's rows, in the file's order
   */
  public boolean loadRows(
      RowType rowType, BlockFile file, Consumer<ResultStream.ChunkConsumer> keyQuery) {
    sizeBytes = file.sumSizeBytes() + RadixSorter.ROW_BYTES * file.countRows();
    long expectedBytes = (long) Long.BYTES * rowType.getLayouts().size() * file.countRows();
    if (sizeBytes + expectedBytes > limitBytes || file.countRows() > maximumRowCount) {
      return false;
    }
    if (columns.isEmpty()) {
      createColumns(rowType);
    }
    loadKeys(keyQuery);
    if (keys.getCount() == file.countRows()
        && !hasLongKey()
        && decodeColumns(readBlocks(file), sorter.sortRows(keys))) {
      return true;
    }
    maximumRowCount = file.countRows() * 3 / 4;
    return false;
  }

  private void loadKeys(Consumer<ResultStream.ChunkConsumer> keyQuery) {
    keys.clear();
    keyQuery.accept(
        (vectors, rowCount) -> {
          if (rowCount > 0 && sizeBytes + keys.getSizeBytes() <= limitBytes) {
            keys.appendVector(vectors.apply(0), rowCount, MAXIMUM_KEY_BYTES + 1);
          }
        });
    sizeBytes += keys.getSizeBytes();
  }

  private boolean hasLongKey() {
    for (int row = 0; row < keys.getCount(); row++) {
      if (keys.getLength(row) > MAXIMUM_KEY_BYTES) {
        return true;
      }
    }
    return false;
  }

  private void createColumns(RowType rowType) {
    columns.addAll(rowType.createBuffers());
    Map<VectorLayout, ColumnBuffer> sharedBuffers = new HashMap<>();
    for (VectorLayout layout : rowType.getLayouts()) {
      // Selected strings refer to the dictionary of their source, which therefore is not shared.
      unsortedColumns.add(
          layout.kind() == VectorLayout.Kind.FIXED_WIDTH
              ? sharedBuffers.computeIfAbsent(layout, VectorLayout::createBuffer)
              : layout.createBuffer());
    }
  }

  private List<Block> readBlocks(BlockFile file) {
    int length = Math.toIntExact(file.sumSizeBytes());
    byte[] bytes = content.reserveBytes(length);
    try (DataInputStream stream = file.openStream()) {
      stream.readFully(bytes, 0, length);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the exchanged rows in " + file.getPath(), e);
    }
    List<Block> blocks = new ArrayList<>();
    for (int offset = 0; offset < length; ) {
      blocks.add(
          new Block(
              new BlockInput(bytes, offset + BlockWriter.HEADER_BYTES),
              (int) BlockOutput.INTS.get(bytes, offset + Integer.BYTES)));
      offset += BlockWriter.HEADER_BYTES + (int) BlockOutput.INTS.get(bytes, offset);
    }
    return blocks;
  }

  private boolean decodeColumns(List<Block> blocks, int[] order) {
    context.releaseMemory();
    for (int index = 0; index < columns.size(); index++) {
      ColumnBuffer unsorted = unsortedColumns.get(index);
      unsorted.clear();
      for (Block block : blocks) {
        block.input().readVarint();
        unsorted.decodeRows(block.input(), block.rowCount(), context);
        if (sizeBytes + unsorted.getSizeBytes() > limitBytes) {
          return false;
        }
      }
      columns.get(index).selectRows(unsorted, order, 0, keys.getCount(), context);
      sizeBytes +=
          columns.get(index).getSizeBytes()
              + (unsorted instanceof FixedWidthBuffer ? 0 : unsorted.getSizeBytes());
    }
    return true;
  }

  /** Starts a scan, on one thread, of the columns in {@code projection}. */
  ChunkFiller startScan(
      RowType rowType, List<Integer> projection, @Nullable AllocationProbe probe) {
    context.setProbe(probe);
    return new Scan(rowType.createBuffers(), projection);
  }

  private final class Scan implements ChunkFiller {
    private final List<ColumnBuffer> chunkColumns;
    private final List<Integer> projection;
    private final int[] rows;
    private int nextRow;

    Scan(List<ColumnBuffer> chunkColumns, List<Integer> projection) {
      this.chunkColumns = chunkColumns;
      this.projection = projection;
      rows = new int[BlockWriter.chooseBlockRowCount(keys.getCount(), sizeBytes)];
    }

    @Override
    public int fillChunk(IntFunction<ByteBuffer> vectors) {
      int rowCount = Math.min(rows.length, keys.getCount() - nextRow);
      for (int index = 0; index < rowCount; index++) {
        rows[index] = nextRow + index;
      }
      nextRow += rowCount;
      for (int vectorIndex = 0; vectorIndex < projection.size(); vectorIndex++) {
        int columnIndex = projection.get(vectorIndex);
        ColumnBuffer column = chunkColumns.get(columnIndex);
        column.selectRows(columns.get(columnIndex), rows, 0, rowCount, context);
        column.fillVector(vectors.apply(vectorIndex), rowCount, null, context);
      }
      return rowCount;
    }
  }

  @Override
  public void close() {
    context.close();
  }
}
