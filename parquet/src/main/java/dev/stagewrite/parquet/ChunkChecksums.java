package dev.stagewrite.parquet;

import dev.stagewrite.core.storage.RangeSink;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.parquet.format.FileMetaData;

/** Derives the checksums of the chunks of a file that has only a checksum of all of its bytes. */
final class ChunkChecksums implements RangeSink {
  private final CRC32C fileChecksum = new CRC32C();
  private final List<Chunk> chunks;

  /** The chunks that end after {@link #nextOffset}, ordered by offset. */
  private final Deque<Chunk> pendingChunks;

  private long nextOffset;

  private record Chunk(long offset, long endOffset, CRC32C checksum) {}

  ChunkChecksums(FileMetaData metadata) {
    chunks =
        metadata.getRow_groups().stream()
            .flatMap(rowGroup -> rowGroup.getColumns().stream())
            .map(
                chunk -> {
                  long offset = ParquetFooter.getOffset(chunk.getMeta_data());
                  return new Chunk(
                      offset,
                      offset + chunk.getMeta_data().getTotal_compressed_size(),
                      new CRC32C());
                })
            .toList();
    pendingChunks =
        new ArrayDeque<>(chunks.stream().sorted(Comparator.comparingLong(Chunk::offset)).toList());
  }

  /** Takes the file's bytes in order. A retry delivers some of them again. */
  @Override
  public void write(long offset, ByteBuffer data) {
    long endOffset = offset + data.remaining();
    data.position(data.position() + (int) Math.min(data.remaining(), nextOffset - offset));
    for (Chunk chunk : pendingChunks) {
      if (chunk.offset() >= endOffset) {
        break;
      }
      long start = Math.max(chunk.offset(), nextOffset);
      long end = Math.min(chunk.endOffset(), endOffset);
      if (start < end) {
        chunk
            .checksum()
            .update(data.slice(data.position() + (int) (start - nextOffset), (int) (end - start)));
      }
    }
    nextOffset += data.remaining();
    fileChecksum.update(data);
    while (!pendingChunks.isEmpty() && pendingChunks.getFirst().endOffset() <= nextOffset) {
      pendingChunks.removeFirst();
    }
  }

  int getFileChecksum() {
    return (int) fileChecksum.getValue();
  }

  /** Returns the CRC32C of each chunk, in the footer's order. */
  int[] toArray() {
    return chunks.stream().mapToInt(chunk -> (int) chunk.checksum().getValue()).toArray();
  }
}
