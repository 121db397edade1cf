package dev.stagewrite.exchange.block;

import static dev.stagewrite.exchange.block.KeyTable.NO_ROW;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The join of one pair of {@link BlockFile}s after another, on a key whose equal values have equal
 * bits. The build side is decoded whole, and the probe side in parts. Both stay in columns, which
 * takes a fraction of the time of DuckDB's table of rows (journal/heap-join.md).
 */
public final class JoinedRows extends HeapRows {
  /** A part of the probe side that stays in the CPU cache while it is joined. */
  private static final long CACHED_PART_BYTES = 256 << 10;

  private static final int CHUNK_ROW_COUNT = BlockWriter.MAXIMUM_BLOCK_ROW_COUNT;

  private final Side probe;
  private final Side build;
  private final boolean isClustered;
  private final long limitBytes;
  private final DecodedRows probeRows;
  private final DecodedRows buildRows;
  private final KeyTable table = new KeyTable();
  private final int[] chunkProbeRows = new int[CHUNK_ROW_COUNT];
  private final int[] chunkBuildRows = new int[CHUNK_ROW_COUNT];
  private BlockFile probeFile = BlockFile.EMPTY;
  private List<Column> columns = List.of();
  private @Nullable BlockReader reader;

  /** The first build row that matches each row of the probe side's part. */
  private int[] matches = new int[0];

  /** The rows of that part, or at the end those of the build side, that reach the result. */
  private int[] selectedRows = new int[0];

  private int[] offsets = new int[0];
  private boolean[] isMatched = new boolean[0];

  /** One input, as in {@link dev.stagewrite.plan.HeapJoin.Side}. */
  public record Side(RowType rowType, int keyIndex, boolean keepsMatched, boolean keepsUnmatched) {}

  /** A column of the result. */
  public record Column(boolean isProbe, int index) {}

  /**
   * Creates a join that uses about {@code limitBytes} of the heap for each side.
   *
   * @param isClustered whether the matches of a build row are adjacent within each part
   */
  public JoinedRows(Side probe, Side build, boolean isClustered, long limitBytes) {
    this.probe = probe;
    this.build = build;
    this.isClustered = isClustered;
    this.limitBytes = Math.min(limitBytes, Integer.MAX_VALUE / 4);
    probeRows = new DecodedRows(probe.rowType());
    buildRows = new DecodedRows(build.rowType());
  }

  /** Returns about the heap that a build side needs. Its stored size stands for its strings. */
  public static long estimateHeapBytes(BlockFile buildFile, int columnCount) {
    return DecodedRows.estimateMinimumBytes(buildFile, columnCount) + buildFile.sumSizeBytes();
  }

  /** Replaces the inputs, and returns false if DuckDB must join them, because it can spill. */
  public boolean loadRows(BlockFile newProbeFile, BlockFile buildFile, List<Column> newColumns) {
    if (!DecodedRows.supportsType(probe.rowType())
        || !buildRows.loadFile(build.rowType(), buildFile, limitBytes)) {
      return false;
    }
    table.loadKeys(
        buildRows.getWords(build.keyIndex()),
        buildRows.getRowCount(),
        buildRows.findNullBits(build.keyIndex()));
    probeFile = newProbeFile;
    columns = newColumns;
    return true;
  }

  @Override
  ChunkFiller startScan(RowType rowType, List<Integer> projection, @Nullable AllocationProbe unused)
      throws IOException {
    closeReader();
    reader = new BlockReader(probe.rowType(), probeFile, List.of(), null);
    isMatched = new boolean[needsBuildMatches() ? buildRows.getRowCount() : 0];
    return new Scan(requireNonNull(reader), projection.stream().map(columns::get).toList());
  }

  private boolean returnsPairs() {
    return probe.keepsMatched() && build.keepsMatched();
  }

  /** Returns whether build rows follow the last probe row. */
  private boolean needsBuildMatches() {
    return build.keepsUnmatched() || (build.keepsMatched() && !returnsPairs());
  }

  /** Matches the next part of the probe side, and returns the count of its selected rows. */
  private int matchProbeRows() {
    int rowCount = probeRows.getRowCount();
    matches = ColumnBuffer.ensureCapacity(matches, rowCount);
    selectedRows = ColumnBuffer.ensureCapacity(selectedRows, rowCount);
    table.findRows(
        probeRows.getWords(probe.keyIndex()),
        rowCount,
        probeRows.findNullBits(probe.keyIndex()),
        matches);
    for (int row = 0; needsBuildMatches() && row < rowCount; row++) {
      if (matches[row] != NO_ROW) {
        isMatched[matches[row]] = true;
      }
    }
    if (isClustered && returnsPairs()) {
      return clusterRows(rowCount);
    }
    int matchedIncrement = probe.keepsMatched() ? 1 : 0;
    int unmatchedIncrement = probe.keepsUnmatched() ? 1 : 0;
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      selectedRows[count] = row;
      int unmatchedMask = matches[row] >> (Integer.SIZE - 1);
      count += (unmatchedMask & unmatchedIncrement) | (~unmatchedMask & matchedIncrement);
    }
    return count;
  }

  /** A stable counting sort by the match. The rows without one are last. */
  private int clusterRows(int rowCount) {
    int buildCount = buildRows.getRowCount();
    offsets = ColumnBuffer.ensureCapacity(offsets, buildCount + 2);
    Arrays.fill(offsets, 0, buildCount + 2, 0);
    for (int row = 0; row < rowCount; row++) {
      offsets[(matches[row] == NO_ROW ? buildCount : matches[row]) + 1]++;
    }
    for (int index = 1; index <= buildCount; index++) {
      offsets[index] += offsets[index - 1];
    }
    int matchedCount = offsets[buildCount];
    for (int row = 0; row < rowCount; row++) {
      selectedRows[offsets[matches[row] == NO_ROW ? buildCount : matches[row]]++] = row;
    }
    return probe.keepsUnmatched() ? rowCount : matchedCount;
  }

  /** Returns the count of the build rows that the result has without a probe row. */
  private int selectBuildRows() {
    selectedRows = ColumnBuffer.ensureCapacity(selectedRows, isMatched.length);
    int count = 0;
    for (int row = 0; row < isMatched.length; row++) {
      // Only the first row of a key is marked, and it precedes the others.
      if (isMatched[row] && table.getNextRow(row) != NO_ROW) {
        for (int next = table.getNextRow(row); next != NO_ROW && !isMatched[next]; ) {
          isMatched[next] = true;
          next = table.getNextRow(next);
        }
      }
      selectedRows[count] = row;
      count += isMatched[row] == build.keepsUnmatched() ? 0 : 1;
    }
    return count;
  }

  private final class Scan implements ChunkFiller {
    private final BlockReader blocks;
    private final List<Column> projection;
    private int position;
    private int selectedCount;
    private boolean isProbeFinished;

    /** The next match of the selected row at {@link #position}, after the first. */
    private int pendingRow = NO_ROW;

    Scan(BlockReader blocks, List<Column> projection) {
      this.blocks = blocks;
      this.projection = projection;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public int fillChunk(IntFunction<ByteBuffer> vectors) throws IOException {
      if (blocks != reader) {
        throw new IllegalStateException("A join on the heap has two scans at once");
      }
      while (position == selectedCount && !isProbeFinished) {
        probeRows.loadBlocks(blocks, isClustered ? limitBytes : CACHED_PART_BYTES);
        isProbeFinished = probeRows.getRowCount() == 0;
        selectedCount = isProbeFinished ? selectBuildRows() : matchProbeRows();
        position = 0;
      }
      int count =
          !isProbeFinished && returnsPairs() && table.hasRepeatedKeys() ? takePairs() : takeRows();
      int combinedRows = 0;
      for (int index = 0; index < count; index++) {
        combinedRows |= chunkBuildRows[index];
      }
      for (int index = 0; count > 0 && index < projection.size(); index++) {
        Column column = projection.get(index);
        if (column.isProbe()) {
          probeRows.fillVector(
              column.index(), chunkProbeRows, count, isProbeFinished, vectors.apply(index));
        } else {
          buildRows.fillVector(
              column.index(), chunkBuildRows, count, combinedRows < 0, vectors.apply(index));
        }
      }
      return count;
    }

    /** Takes selected rows of which each gives one row of the result. */
    private int takeRows() {
      int count = Math.min(CHUNK_ROW_COUNT, selectedCount - position);
      System.arraycopy(
          selectedRows, position, isProbeFinished ? chunkBuildRows : chunkProbeRows, 0, count);
      position += count;
      if (isProbeFinished) {
        Arrays.fill(chunkProbeRows, NO_ROW);
        return count;
      }
      for (int index = 0; index < count; index++) {
        chunkBuildRows[index] = matches[chunkProbeRows[index]];
      }
      return count;
    }

    private int takePairs() {
      int count = 0;
      for (; count < CHUNK_ROW_COUNT && position < selectedCount; count++) {
        int buildRow = pendingRow == NO_ROW ? matches[selectedRows[position]] : pendingRow;
        chunkProbeRows[count] = selectedRows[position];
        chunkBuildRows[count] = buildRow;
        pendingRow = buildRow == NO_ROW ? NO_ROW : table.getNextRow(buildRow);
        position += pendingRow == NO_ROW ? 1 : 0;
      }
      return count;
    }
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  @Override
  public void close() {
    closeReader();
    probeRows.close();
    buildRows.close();
  }
}
