package dev.stagewrite.exchange.block;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import dev.stagewrite.engine.NativeMemory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The temporary arrays and compression contexts that the columns of one thread share. */
final class CodecContext implements AutoCloseable {
  /** Below this size, building an entropy table costs more than it saves. */
  static final int MINIMUM_COMPRESSED_BYTES = 512;

  private final BlockOutput text = new BlockOutput();
  private final List<NativeMemory> stringHeaps = new ArrayList<>();
  private @Nullable AllocationProbe probe;
  private int usedHeapCount;
  private double minimumCompressionRatio = 1;
  private long[] numbers = new long[0];
  private @Nullable ZstdCompressCtx compressor;
  private @Nullable ZstdDecompressCtx decompressor;

  /** Returns an array of at least {@code count} elements, which is valid until the next call. */
  long[] reserveNumbers(int count) {
    numbers = ColumnBuffer.ensureCapacity(numbers, count);
    return numbers;
  }

  /** Returns an empty buffer, which is valid until the next call. */
  BlockOutput reserveText() {
    text.setSize(0);
    return text;
  }

  /** Returns native memory that is valid until {@link #releaseMemory}. */
  NativeMemory reserveMemory() {
    if (usedHeapCount == stringHeaps.size()) {
      stringHeaps.add(new NativeMemory());
    }
    return stringHeaps.get(usedHeapCount++);
  }

  void releaseMemory() {
    usedHeapCount = 0;
  }

  /** {@code probe} is null if the engine's memory limit does not cover the vectors. */
  void setProbe(@Nullable AllocationProbe probe) {
    this.probe = probe;
  }

  void checkAllocation(long sizeBytes) {
    if (probe != null) {
      probe.checkAllocation(sizeBytes);
    }
  }

  void setMinimumCompressionRatio(double ratio) {
    minimumCompressionRatio = ratio;
  }

  static void writeUncompressed(BlockOutput source, BlockOutput output) {
    output.writeVarint(0);
    output.writeBytes(source.getBytes(), 0, source.getSize());
  }

  /**
   * Appends the compressed size and the frame. If that misses the minimum ratio, it appends 0 and
   * the original bytes, and returns false.
   */
  boolean writeCompressed(BlockOutput source, BlockOutput output) {
    if (compressor == null) {
      compressor = new ZstdCompressCtx().setLevel(1);
    }
    int size = source.getSize();
    int bound = Math.toIntExact(Zstd.compressBound(size));
    byte[] bytes = source.reserveBytes(bound);
    int compressedSize = compressor.compressByteArray(bytes, size, bound, bytes, 0, size);
    if (minimumCompressionRatio * compressedSize >= size) {
      writeUncompressed(source, output);
      return false;
    }
    output.writeVarint(compressedSize);
    output.writeBytes(bytes, size, compressedSize);
    return true;
  }

  /** Appends to {@code target} the {@code size} bytes that {@link #writeCompressed} was given. */
  void readCompressed(BlockInput input, int size, BlockOutput target) {
    int compressedSize = (int) input.readVarint();
    if (compressedSize == 0) {
      target.writeBytes(input.getBytes(), input.skipBytes(size), size);
      return;
    }
    if (decompressor == null) {
      decompressor = new ZstdDecompressCtx();
    }
    decompressor.decompressByteArray(
        target.reserveBytes(size),
        target.getSize(),
        size,
        input.getBytes(),
        input.skipBytes(compressedSize),
        compressedSize);
    target.setSize(target.getSize() + size);
  }

  @Override
  public void close() {
    stringHeaps.forEach(NativeMemory::close);
    if (compressor != null) {
      compressor.close();
    }
    if (decompressor != null) {
      decompressor.close();
    }
  }
}
