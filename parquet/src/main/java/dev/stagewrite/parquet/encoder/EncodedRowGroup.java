package dev.stagewrite.parquet.encoder;

import java.util.List;

/** A finished row group that has no offset in a file yet. */
record EncodedRowGroup(int rowCount, List<ColumnChunk> chunks) {
  long sumSizeBytes() {
    return chunks.stream().mapToLong(chunk -> chunk.getStatistics().getSizeBytes()).sum();
  }
}
