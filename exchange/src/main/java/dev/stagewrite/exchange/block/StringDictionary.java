package dev.stagewrite.exchange.block;

import static dev.stagewrite.engine.StringLayout.MAXIMUM_INLINE_BYTES;

import dev.stagewrite.engine.NativeMemory;
import java.util.Arrays;

/**
 * Strings in the two words of {@link dev.stagewrite.engine.StringLayout}, with an offset into
 * {@link #heap} in place of a pointer. Equal strings share an entry until there are too many
 * entries.
 */
final class StringDictionary {
  private static final int MAXIMUM_DISTINCT_COUNT = 2048;

  /** After text that did not compress enough, this many times its size is not even tried. */
  private static final int SKIPPED_COMPRESSION_FACTOR = 32;

  private static final int SLOT_BITS = 13;
  private static final int SLOT_COUNT = 1 << SLOT_BITS;

  private final BlockOutput heap = new BlockOutput();
  private long[] words = new long[0];
  private long[] hashes = new long[0];

  /** An open-addressing table of entry indexes plus one. */
  private final short[] slots = new short[SLOT_COUNT];

  private int count;

  /** The text that is stored as it is before compression is tried again. */
  private long uncompressedBytes;

  int getCount() {
    return count;
  }

  long getSizeBytes() {
    return 3L * Long.BYTES * count + heap.getSize();
  }

  long[] getWords() {
    return words;
  }

  long getHash(int entry) {
    return hashes[entry];
  }

  /**
   * Stores from {@code start} the entries of some rows of a vector, whose words follow those of row
   * -1.
   */
  void addStrings(long[] vectorWords, int[] rows, int rowCount, int[] entries, int start) {
    words = ColumnBuffer.ensureCapacity(words, 2 * (count + rowCount));
    hashes = ColumnBuffer.ensureCapacity(hashes, count + rowCount);
    for (int index = 0; index < rowCount; index++) {
      long first = vectorWords[2 * rows[index] + 2];
      long second = vectorWords[2 * rows[index] + 3];
      entries[start + index] =
          (int) first <= MAXIMUM_INLINE_BYTES
              ? addInline(first, second)
              : addExternal(first, second);
    }
  }

  /** Returns the entry of {@code value}. */
  int addString(byte[] value) {
    byte[] prefix = Arrays.copyOf(value, MAXIMUM_INLINE_BYTES);
    long first = value.length | ((long) BlockOutput.LONGS.get(prefix, 0) << 32);
    try (NativeMemory memory = new NativeMemory()) {
      long second =
          value.length <= MAXIMUM_INLINE_BYTES
              ? (long) BlockOutput.LONGS.get(prefix, Integer.BYTES)
              : memory.storeBytes(value, value.length);
      int[] entries = new int[1];
      addStrings(new long[] {0, 0, first, second}, new int[1], 1, entries, 0);
      return entries[0];
    }
  }

  private int addInline(long first, long second) {
    if (count < MAXIMUM_DISTINCT_COUNT) {
      int slot =
          (int)
              (((first + Long.rotateLeft(second, 7)) * 0x9e3779b97f4a7c15L)
                  >>> (Long.SIZE - SLOT_BITS));
      for (; slots[slot] != 0; slot = (slot + 1) & (SLOT_COUNT - 1)) {
        int entry = slots[slot] - 1;
        if (words[2 * entry] == first && words[2 * entry + 1] == second) {
          return entry;
        }
      }
      slots[slot] = (short) (count + 1);
    }
    return addEntry(first, second, second);
  }

  private int addExternal(long first, long address) {
    int length = (int) first;
    long hash = copyToHeap(address, length);
    if (count < MAXIMUM_DISTINCT_COUNT) {
      int slot = (int) hash & (SLOT_COUNT - 1);
      for (; slots[slot] != 0; slot = (slot + 1) & (SLOT_COUNT - 1)) {
        int entry = slots[slot] - 1;
        if (words[2 * entry] == first && equalsCopy(entry, length)) {
          return entry;
        }
      }
      slots[slot] = (short) (count + 1);
    }
    int offset = heap.getSize();
    heap.setSize(offset + length);
    return addEntry(first, offset, hash);
  }

  private int addEntry(long first, long second, long contentHash) {
    words[2 * count] = first;
    words[2 * count + 1] = second;
    hashes[count] = ColumnBuffer.combineHash(0, first) ^ contentHash;
    return count++;
  }

  /** Copies a string to the bytes after the heap's end, and returns its hash. */
  private long copyToHeap(long address, int length) {
    byte[] bytes = heap.reserveBytes(length);
    int lastOffset = heap.getSize() + length - Long.BYTES;
    long source = address - heap.getSize();
    long hash = length;
    for (int offset = heap.getSize(); offset < lastOffset; offset += Long.BYTES) {
      long word = NativeMemory.readWord(source + offset);
      BlockOutput.LONGS.set(bytes, offset, word);
      hash = (hash ^ word) * 0x9e3779b97f4a7c15L;
      hash ^= hash >>> 29;
    }
    long lastWord = NativeMemory.readWord(source + lastOffset);
    BlockOutput.LONGS.set(bytes, lastOffset, lastWord);
    return ColumnBuffer.combineHash(hash, lastWord);
  }

  private boolean equalsCopy(int entry, int length) {
    int offset = (int) words[2 * entry + 1];
    return Arrays.equals(
        heap.getBytes(),
        offset,
        offset + length,
        heap.getBytes(),
        heap.getSize(),
        heap.getSize() + length);
  }

  /**
   * Writes the lengths of the first {@code entryCount} of {@code entries}, and then their bytes.
   */
  void encodeEntries(int[] entries, int entryCount, BlockOutput output, CodecContext context) {
    // A loop without branches lets the processor overlap the cache misses.
    long[] lengths = context.reserveNumbers(2 * entryCount);
    long sizeBytes = 0;
    for (int index = 0; index < entryCount; index++) {
      lengths[index] = words[2 * entries[index]];
      lengths[entryCount + index] = words[2 * entries[index] + 1];
      sizeBytes += (int) lengths[index];
    }
    BlockOutput text = context.reserveText();
    byte[] bytes = text.reserveBytes(Math.toIntExact(sizeBytes));
    int position = 0;
    for (int index = 0; index < entryCount; index++) {
      copyString(lengths[index], lengths[entryCount + index], bytes, position);
      lengths[index] = (int) lengths[index];
      position += (int) lengths[index];
    }
    text.setSize(position);
    output.writeVarint(entryCount);
    output.writeNumbers(lengths, entryCount);
    if (uncompressedBytes >= position || position < CodecContext.MINIMUM_COMPRESSED_BYTES) {
      uncompressedBytes -= position;
      CodecContext.writeUncompressed(text, output);
    } else {
      uncompressedBytes =
          context.writeCompressed(text, output) ? 0 : (long) SKIPPED_COMPRESSION_FACTOR * position;
    }
  }

  /** Copies whole words, so it may overwrite the padding after the string. */
  private void copyString(long first, long second, byte[] target, int position) {
    int length = (int) first;
    if (length <= MAXIMUM_INLINE_BYTES) {
      BlockOutput.INTS.set(target, position, (int) (first >>> 32));
      BlockOutput.LONGS.set(target, position + Integer.BYTES, second);
      return;
    }
    byte[] source = heap.getBytes();
    // A fixed length for most strings, because the exit of a variable loop is often mispredicted.
    System.arraycopy(source, (int) second, target, position, BlockOutput.PADDING_BYTES);
    for (long offset = BlockOutput.PADDING_BYTES; offset < length; offset += Long.BYTES) {
      BlockOutput.LONGS.set(
          target,
          position + (int) offset,
          (long) BlockOutput.LONGS.get(source, (int) (second + offset)));
    }
  }

  /** Appends the entries that {@link #encodeEntries} wrote. */
  void decodeEntries(BlockInput input, CodecContext context) {
    int entryCount = (int) input.readVarint();
    long[] lengths = context.reserveNumbers(entryCount);
    input.readNumbers(lengths, 0, entryCount);
    long sizeBytes = 0;
    for (int index = 0; index < entryCount; index++) {
      sizeBytes += lengths[index];
    }
    int offset = heap.getSize();
    context.readCompressed(input, Math.toIntExact(sizeBytes), heap);
    byte[] bytes = heap.getBytes();
    words = ColumnBuffer.ensureCapacity(words, 2 * (count + entryCount));
    for (int index = 0; index < entryCount; index++) {
      int length = (int) lengths[index];
      long prefix =
          (long) BlockOutput.LONGS.get(bytes, offset) & createByteMask(Math.min(length, 4));
      words[2 * (count + index)] = length | (prefix << 32);
      words[2 * (count + index) + 1] =
          length > MAXIMUM_INLINE_BYTES
              ? offset
              : (long) BlockOutput.LONGS.get(bytes, offset + 4)
                  & createByteMask(Math.max(0, length - 4));
      offset += length;
    }
    count += entryCount;
  }

  /** Shifts twice, because one shift by 64 bits would change nothing. */
  static long createByteMask(int byteCount) {
    return ~((-1L << (4 * byteCount)) << (4 * byteCount));
  }

  /** Copies the heap to native memory, and turns offsets into pointers. */
  void exportHeap(CodecContext context) {
    long address = context.reserveMemory().storeBytes(heap.getBytes(), heap.getSize());
    for (int entry = 0; entry < count; entry++) {
      words[2 * entry + 1] += (int) words[2 * entry] > MAXIMUM_INLINE_BYTES ? address : 0;
    }
  }

  void clear() {
    if (hashes.length > 0) {
      Arrays.fill(slots, (short) 0);
    }
    heap.setSize(0);
    count = 0;
  }
}
