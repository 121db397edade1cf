package dev.stagewrite.core.job;

import dev.stagewrite.core.storage.Payload;
import io.airlift.compress.Decompressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.snappy.SnappyDecompressor;
import io.airlift.compress.zstd.ZstdDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** Finds the definition levels that occur in one Parquet column, which show its NULLs by depth. */
final class DefinitionLevelReader {
  private final Payload file;
  private final int bitWidth;
  private final boolean hasRepetitionLevels;
  private final BitSet levels = new BitSet();

  DefinitionLevelReader(Payload file, int maximumLevel, boolean hasRepetitionLevels) {
    this.file = file;
    this.bitWidth = Integer.SIZE - Integer.numberOfLeadingZeros(maximumLevel);
    this.hasRepetitionLevels = hasRepetitionLevels;
  }

  /** Returns whether a chunk that was read has a value of this level. */
  boolean hasLevel(int level) {
    return levels.get(level);
  }

  /**
   * Reads the chunk whose first page is at {@code offset}. Malformed bytes may throw any exception.
   */
  void readChunk(ColumnMetaData chunk, long offset) throws IOException {
    InputStream pages = file.slice(offset, chunk.total_compressed_size).openStream();
    long remainingCount = chunk.num_values;
    while (remainingCount > 0) {
      PageHeader header = Util.readPageHeader(pages);
      byte[] body = pages.readNBytes(header.compressed_page_size);
      if (header.isSetData_page_header_v2()) {
        DataPageHeaderV2 page = header.data_page_header_v2;
        readLevels(
            ByteBuffer.wrap(
                body, page.repetition_levels_byte_length, page.definition_levels_byte_length),
            page.num_values);
        remainingCount -= page.num_values;
      } else if (header.isSetData_page_header()) {
        DataPageHeader page = header.data_page_header;
        ByteBuffer content =
            ByteBuffer.wrap(decompressPage(chunk.codec, body, header.uncompressed_page_size));
        if (hasRepetitionLevels) {
          sliceLevels(content, page.repetition_level_encoding);
        }
        readLevels(sliceLevels(content, page.definition_level_encoding), page.num_values);
        remainingCount -= page.num_values;
      }
    }
  }

  /** Returns the next levels of a version 1 page, and moves {@code content} past them. */
  private static ByteBuffer sliceLevels(ByteBuffer content, Encoding encoding) throws IOException {
    if (encoding != Encoding.RLE) {
      throw new IOException("levels with encoding=" + encoding + " are not supported");
    }
    int length = content.order(ByteOrder.LITTLE_ENDIAN).getInt();
    ByteBuffer runs = content.slice(content.position(), length);
    content.position(content.position() + length);
    return runs;
  }

  /** Decodes repeated and bit-packed runs. The last one may be padded beyond {@code valueCount}. */
  private void readLevels(ByteBuffer runs, int valueCount) {
    long remainingCount = valueCount;
    while (remainingCount > 0) {
      long header = readVarint(runs);
      boolean isPacked = (header & 1) == 1;
      long count = Math.min(remainingCount, (header >>> 1) * (isPacked ? Byte.SIZE : 1));
      // A repeated run stores one value, padded to whole bytes.
      long storedCount = isPacked ? count : 1;
      int bits = 0;
      int bitCount = 0;
      for (long index = 0; index < storedCount; index++) {
        for (; bitCount < bitWidth; bitCount += Byte.SIZE) {
          bits |= Byte.toUnsignedInt(runs.get()) << bitCount;
        }
        if (count > 0) {
          levels.set(bits & ((1 << bitWidth) - 1));
        }
        bits >>>= bitWidth;
        bitCount -= bitWidth;
      }
      remainingCount -= count;
    }
  }

  private static long readVarint(ByteBuffer input) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = input.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private static byte[] decompressPage(CompressionCodec codec, byte[] body, int sizeBytes)
      throws IOException {
    return switch (codec) {
      case UNCOMPRESSED -> body;
      case SNAPPY -> decompressBytes(new SnappyDecompressor(), body, sizeBytes);
      case ZSTD -> decompressBytes(new ZstdDecompressor(), body, sizeBytes);
      case LZ4_RAW -> decompressBytes(new Lz4Decompressor(), body, sizeBytes);
      case GZIP -> {
        try (InputStream content = new GZIPInputStream(new ByteArrayInputStream(body))) {
          yield content.readNBytes(sizeBytes);
        }
      }
      default -> throw new IOException("codec=" + codec + " is not supported");
    };
  }

  private static byte[] decompressBytes(Decompressor decompressor, byte[] body, int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    decompressor.decompress(body, 0, body.length, content, 0, sizeBytes);
    return content;
  }
}
