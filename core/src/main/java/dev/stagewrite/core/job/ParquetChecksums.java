package dev.stagewrite.core.job;

import dev.stagewrite.core.storage.Payload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.zip.CRC32C;

/**
 * The checksums of a Parquet file's column chunks and footer. Parquet's own page checksums cover
 * neither the page headers nor the footer.
 *
 * <p>They form a block between the last chunk and the footer, which other readers ignore: the
 * CRC32C of each chunk in the footer's order, the CRC32C of those values and the footer, the chunk
 * count, and {@link #MAGIC}. All integers are little-endian.
 */
public final class ParquetChecksums {
  /** The size of the block of a file without chunks. */
  public static final int FIXED_BYTES = 2 * Integer.BYTES + Long.BYTES;

  /** The ASCII text {@code SWCRC32C}. */
  private static final long MAGIC = 0x4332334352435753L;

  /** The footer's length and Parquet's magic bytes. */
  private static final int TRAILER_BYTES = 8;

  private ParquetChecksums() {}

  /** Returns a finished Parquet file with its block. No offset in the footer changes. */
  public static Payload addChecksums(Payload file) {
    List<Integer> chunkChecksums =
        FooterReader.readFooter(file.getSizeBytes(), file::slice).getRow_groups().stream()
            .flatMap(rowGroup -> rowGroup.getColumns().stream())
            .map(chunk -> chunk.getMeta_data())
            .map(
                chunk ->
                    file.slice(
                            chunk.isSetDictionary_page_offset()
                                ? chunk.getDictionary_page_offset()
                                : chunk.getData_page_offset(),
                            chunk.getTotal_compressed_size())
                        .getCrc32c())
            .toList();
    long trailerOffset = file.getSizeBytes() - TRAILER_BYTES;
    long footerOffset = trailerOffset - readSuffix(file, trailerOffset).getInt();
    ByteBuffer footer = readSuffix(file, footerOffset);
    List<ByteBuffer> buffers = new ArrayList<>(file.slice(0, footerOffset).getBuffers());
    buffers.add(encodeBlock(chunkChecksums, footer));
    buffers.add(footer);
    return Payload.of(buffers);
  }

  private static ByteBuffer readSuffix(Payload file, long offset) {
    ByteBuffer suffix = ByteBuffer.allocate(Math.toIntExact(file.getSizeBytes() - offset));
    file.slice(offset, suffix.capacity()).getBuffers().forEach(suffix::put);
    return suffix.flip().order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns the block that precedes {@code footer}, which extends to the end of the file. */
  public static ByteBuffer encodeBlock(List<Integer> chunkChecksums, ByteBuffer footer) {
    ByteBuffer block =
        ByteBuffer.allocate(Integer.BYTES * chunkChecksums.size() + FIXED_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    chunkChecksums.forEach(block::putInt);
    return block
        .putInt(computeFooterChecksum(block.slice(0, block.position()), footer))
        .putInt(chunkChecksums.size())
        .putLong(MAGIC)
        .flip();
  }

  /**
   * Verifies {@code footer}, which extends from {@code footerOffset} to the end of the file.
   *
   * @param rangeReader returns the bytes of the file for an offset and a length
   * @return the checksum of each chunk, or empty if the file has no block
   */
  public static Optional<int[]> verifyFooter(
      ByteBuffer footer, long footerOffset, BiFunction<Long, Integer, ByteBuffer> rangeReader)
      throws IOException {
    long fixedOffset = footerOffset - FIXED_BYTES;
    if (fixedOffset < 0) {
      return Optional.empty();
    }
    ByteBuffer fixed = rangeReader.apply(fixedOffset, FIXED_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    int expectedChecksum = fixed.getInt();
    int chunkCount = fixed.getInt();
    if (fixed.getLong() != MAGIC) {
      return Optional.empty();
    }
    if (chunkCount < 0 || chunkCount > Math.min(fixedOffset, footer.remaining()) / Integer.BYTES) {
      throw new IOException("its checksum block has the invalid chunkCount=" + chunkCount);
    }
    int length = Integer.BYTES * chunkCount;
    ByteBuffer values = rangeReader.apply(fixedOffset - length, length);
    if (computeFooterChecksum(values, footer) != expectedChecksum) {
      throw new IOException("its footer does not match its checksum");
    }
    int[] chunkChecksums = new int[chunkCount];
    values.order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().get(chunkChecksums);
    return Optional.of(chunkChecksums);
  }

  private static int computeFooterChecksum(ByteBuffer chunkChecksums, ByteBuffer footer) {
    CRC32C checksum = new CRC32C();
    checksum.update(chunkChecksums.duplicate());
    checksum.update(footer.duplicate());
    return (int) checksum.getValue();
  }
}
