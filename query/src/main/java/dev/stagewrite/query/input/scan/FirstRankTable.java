package dev.stagewrite.query.input.scan;

import static dev.stagewrite.query.input.scan.RankEntries.FIRST_KEY_WORD;
import static dev.stagewrite.query.input.scan.RankEntries.ORDER_WORD;
import static dev.stagewrite.query.input.scan.RankEntries.ROW_WORD;

import java.nio.ByteOrder;
import java.nio.LongBuffer;

/**
 * A hash table, in native memory, of the best entry of each key so far. It may evict any key, which
 * only leaves more rows to the query.
 */
final class FirstRankTable implements AutoCloseable {
  private static final int MAXIMUM_SIZE_BYTES = 128 << 20;
  private static final int INITIAL_SLOT_COUNT = 4 * ScanCursor.BLOCK_ROW_COUNT;
  private static final int MAXIMUM_PROBE_COUNT = 16;

  /** Few enough that their pages stay in the TLB. */
  private static final int PREFETCH_ENTRY_COUNT = 64;

  private static final long[] ZEROS = new long[INITIAL_SLOT_COUNT];

  private final int wordsPerEntry;
  private final long[] outrankedRows;
  private final int[] firstSlots = new int[PREFETCH_ENTRY_COUNT];
  private NativeBuffer memory;
  private LongBuffer slots;
  private int slotCount;
  private int keyCount;
  private long matchCount;

  /** The largest number of rows between two entries that had the same key. */
  private long maximumMatchDistance;

  /** Keeps the JIT compiler from removing the reads that prefetch a block's slots. */
  @SuppressWarnings("unused")
  private long prefetchedSum;

  /** {@code outrankedRows} has one bit for each row. */
  FirstRankTable(int wordsPerEntry, long[] outrankedRows) {
    this.wordsPerEntry = wordsPerEntry;
    this.outrankedRows = outrankedRows;
    allocateSlots(INITIAL_SLOT_COUNT);
  }

  private void allocateSlots(int newSlotCount) {
    memory = NativeBuffer.allocateBuffer(Long.BYTES * wordsPerEntry * newSlotCount);
    slots = memory.bytes().order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    slotCount = newSlotCount;
    keyCount = 0;
    for (int offset = 0; offset < wordsPerEntry * slotCount; offset += ZEROS.length) {
      slots.put(offset, ZEROS);
    }
  }

  /** Adds the entries of one block, and marks each row that another one is found to outrank. */
  void addEntries(long[] entries, int count) {
    if (count > 0
        && keyCount > slotCount / 8 * 5
        && 2L * Long.BYTES * wordsPerEntry * slotCount <= MAXIMUM_SIZE_BYTES) {
      rebuildTable((int) entries[ROW_WORD]);
    }
    for (int start = 0; start < count; start += PREFETCH_ENTRY_COUNT) {
      insertEntries(entries, start * wordsPerEntry, Math.min(PREFETCH_ENTRY_COUNT, count - start));
    }
  }

  /**
   * Where the rows of a key lie close together, evicting the old keys keeps the table in the CPU
   * cache.
   */
  private void rebuildTable(int currentRow) {
    long lastEvictedRow =
        matchCount > currentRow / 4 ? Math.max(0, currentRow - maximumMatchDistance * 5 / 4) : 0;
    int retainedCount = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      retainedCount += (int) slots.get(slot * wordsPerEntry + ROW_WORD) > lastEvictedRow ? 1 : 0;
    }
    NativeBuffer oldMemory = memory;
    LongBuffer oldSlots = slots;
    int oldWordCount = wordsPerEntry * slotCount;
    allocateSlots(retainedCount > slotCount / 4 ? 2 * slotCount : slotCount);
    try {
      long[] entries = new long[wordsPerEntry * firstSlots.length];
      for (int start = 0; start < oldWordCount; start += entries.length) {
        oldSlots.get(start, entries);
        for (int offset = 0; offset < entries.length; offset += wordsPerEntry) {
          if ((int) entries[offset + ROW_WORD] > lastEvictedRow) {
            insertEntry(entries, offset, findFirstSlot(entries, offset));
          }
        }
      }
    } finally {
      oldMemory.freeMemory();
    }
  }

  private void insertEntries(long[] entries, int offset, int count) {
    for (int entry = 0; entry < count; entry++) {
      firstSlots[entry] = findFirstSlot(entries, offset + entry * wordsPerEntry);
    }
    // Without branches, the cache misses of many entries overlap.
    long sum = 0;
    for (int entry = 0; entry < count; entry++) {
      sum += slots.get(firstSlots[entry] * wordsPerEntry);
    }
    prefetchedSum = sum;
    for (int entry = 0; entry < count; entry++) {
      insertEntry(entries, offset + entry * wordsPerEntry, firstSlots[entry]);
    }
  }

  private int findFirstSlot(long[] entries, int offset) {
    return (int) (((entries[offset + ROW_WORD] >>> 32) * slotCount) >>> 32);
  }

  private void insertEntry(long[] entries, int offset, int firstSlot) {
    for (int probe = 0; probe < MAXIMUM_PROBE_COUNT; probe++) {
      int start = ((firstSlot + probe) & (slotCount - 1)) * wordsPerEntry;
      long rowWord = slots.get(start + ROW_WORD);
      if (rowWord == 0) {
        keyCount++;
        storeEntry(entries, offset, start);
        return;
      }
      if ((rowWord ^ entries[offset + ROW_WORD]) >>> 32 == 0 && hasKey(entries, offset, start)) {
        matchCount++;
        maximumMatchDistance = Math.max(maximumMatchDistance, entries[offset + ROW_WORD] - rowWord);
        long order = entries[offset + ORDER_WORD];
        long bestOrder = slots.get(start + ORDER_WORD);
        if (order < bestOrder) {
          markRow(rowWord);
          slots.put(start + ROW_WORD, entries[offset + ROW_WORD]).put(start + ORDER_WORD, order);
        } else if (order > bestOrder) {
          markRow(entries[offset + ROW_WORD]);
        }
        return;
      }
    }
    storeEntry(entries, offset, firstSlot * wordsPerEntry);
  }

  private void markRow(long rowWord) {
    int row = (int) rowWord - 1;
    outrankedRows[row >>> 6] |= 1L << row;
  }

  /**
   * Compares the first and last key word outside the loop, because starting a loop costs more than
   * a short key.
   */
  private boolean hasKey(long[] entries, int offset, int start) {
    int lastWord = wordsPerEntry - 1;
    long difference =
        (slots.get(start + FIRST_KEY_WORD) ^ entries[offset + FIRST_KEY_WORD])
            | (slots.get(start + lastWord) ^ entries[offset + lastWord]);
    for (int word = FIRST_KEY_WORD + 1; word < lastWord; word++) {
      difference |= slots.get(start + word) ^ entries[offset + word];
    }
    return difference == 0;
  }

  private void storeEntry(long[] entries, int offset, int start) {
    slots.put(start, entries, offset, wordsPerEntry);
  }

  @Override
  public void close() {
    memory.freeMemory();
  }
}
