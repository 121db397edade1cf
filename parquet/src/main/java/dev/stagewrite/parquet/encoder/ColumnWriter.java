package dev.stagewrite.parquet.encoder;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.iceberg.types.Type;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * Buffers one page of a column, and chooses its encoding. A chunk uses a dictionary until a page
 * has too many new values. If that is the first page of an integer column, the pages are deferred
 * and may get one large, sorted dictionary.
 */
final class ColumnWriter {

  private static final int PAGE_SIZE_BYTES = 1 << 20;
  private static final int DICTIONARY_SIZE_BYTES = 2 << 20;
  private static final int INTEGER_DICTIONARY_COUNT = 4096;
  private static final int SAMPLE_COUNT = 2048;

  /** The number of values over which a dictionary's growth is projected: about one row group. */
  private static final int PROJECTED_VALUE_COUNT = 1 << 20;

  /** With fewer new values in a page, the growth rate is mostly noise. */
  private static final int MINIMUM_PROJECTED_COUNT = 3072;

  /** The growth in size that is accepted if zstd then has no PLAIN value to compress. */
  private static final double MAXIMUM_SIZE_GROWTH = 0.1;

  private static final int BUFFER_OVERHEAD_BYTES = 80;

  private final LeafColumn column;
  private final PageScratch scratch;

  private final boolean hasDeltaEncodings;
  private final int pageEntryCount;

  /** If this is set, {@link #values} and {@link #dictionary} hold indexes into it. */
  private @Nullable ValueBuffer enumLabels;

  private ValueBuffer values;
  private ByteSink repetitionLevels = new ByteSink();

  /** Empty until the page has a NULL. */
  private ByteSink definitionLevels = new ByteSink();

  private int entryCount;
  private ColumnChunk chunk;
  private ValueDictionary dictionary;
  private boolean isDictionaryOpen;

  private @Nullable DeferredPages deferredPages;

  ColumnWriter(
      LeafColumn column, PageScratch scratch, boolean hasDeltaEncodings, int pageEntryCount) {
    this.pageEntryCount = pageEntryCount;
    this.hasDeltaEncodings = hasDeltaEncodings;

    this.column = column;
    this.scratch = scratch;
    values = new ValueBuffer(column.isBinary());
    startChunk();
  }

  private void startChunk() {
    chunk = new ColumnChunk(column, scratch);
    dictionary = new ValueDictionary(values.isBinary());
    isDictionaryOpen = column.type().typeId() != Type.TypeID.BOOLEAN;
  }

  /** Returns the size of the chunk so far, counting what is not yet encoded at its raw size. */
  long estimateSizeBytes() {
    return chunk.getStatistics().getSizeBytes()
        + values.getSizeBytes()
        + (deferredPages == null ? 0 : deferredPages.estimateEncodedBytes())
        + dictionary.getValues().getSizeBytes();
  }

  long getRetainedBytes() {
    return chunk.getStatistics().getSizeBytes()
        + (long) BUFFER_OVERHEAD_BYTES * chunk.getBuffers().size()
        + values.getCapacityBytes()
        + (deferredPages == null ? 0 : deferredPages.getRetainedBytes())
        + dictionary.getCapacityBytes()
        + repetitionLevels.getBytes().length
        + definitionLevels.getBytes().length;
  }

  /** Appends the entries of whole rows. {@code reader} is the same in every call. */
  void writeEntries(VectorReader reader, Entries entries) {
    adoptLabels(reader);
    reader.readValues(entries, values);
    if (column.maximumRepetitionLevel() > 0) {
      repetitionLevels.writeBytes(entries.repetitionLevels(), 0, entries.count());
    }
    if (values.getCount() < entryCount + entries.count()) {
      appendDefinitionLevels(entries);
    }
    entryCount += entries.count();
    if (entryCount >= pageEntryCount || values.getSizeBytes() >= PAGE_SIZE_BYTES) {
      flushPage();
    }
  }

  private void adoptLabels(VectorReader reader) {
    if (enumLabels == null && reader.getEnumLabels() != null) {
      enumLabels = reader.getEnumLabels();
      values = new ValueBuffer(false);
      startChunk();
    }
  }

  /**
   * As {@link #writeEntries}, but in a buffer that all columns share. The caller must call {@link
   * #releaseValues} before it writes another column.
   */
  void writeSharedEntries(VectorReader reader, Entries entries) {
    adoptLabels(reader);
    if (entryCount == 0) {
      values = scratch.getSharedValues(values.isBinary());
    }
    writeEntries(reader, entries);
  }

  private void appendDefinitionLevels(Entries entries) {
    int end = entryCount + entries.count();
    byte defined = (byte) column.maximumDefinitionLevel();
    byte[] levels = definitionLevels.reserveBytes(end - definitionLevels.getSize());
    Arrays.fill(levels, definitionLevels.getSize(), entryCount, defined);
    for (int entry = 0; entry < entries.count(); entry++) {
      levels[entryCount + entry] =
          (byte)
              (defined
                  + ((entries.definitionLevels()[entry] - defined)
                      & entries.indexes()[entry] >> 31));
    }
    definitionLevels.setSize(end);
  }

  /** Appends pages to a column for which {@link #writeEntries} is never called. */
  void copyPages(PageCopier.Chunk source, ByteBuffer pages) {
    chunk.copyPages(source, pages);
  }

  void releaseValues() {
    flushPage();
    values = new ValueBuffer(values.isBinary());
  }

  void releaseBuffers() {
    releaseValues();
    repetitionLevels = new ByteSink();
    definitionLevels = new ByteSink();
  }

  void flushPage() {
    if (entryCount == 0) {
      return;
    }
    ByteSink page = scratch.startPage();
    writeLevels(repetitionLevels, column.maximumRepetitionLevel(), page);
    writeLevels(definitionLevels, column.maximumDefinitionLevel(), page);
    chunk.getStatistics().addCounts(entryCount, values);
    if (isDictionaryOpen && writeDictionaryIds(page)) {
      chunk.addDataPage(entryCount, Encoding.RLE_DICTIONARY);
    } else if (deferredPages == null || !deferPage(deferredPages, page)) {
      chunk.addDataPage(entryCount, writeValues(values, page));
    }
    values.clear();
    entryCount = 0;
  }

  /** Returns false if a value is out of range, after writing the earlier pages. */
  private boolean deferPage(DeferredPages deferred, ByteSink page) {
    byte[] levels = Arrays.copyOf(page.getBytes(), page.getSize());
    if (deferred.addPage(entryCount, levels, values)) {
      return true;
    }
    writePlainPages(deferred);
    deferredPages = null;
    startPage(levels);
    return false;
  }

  private ByteSink startPage(byte[] levels) {
    ByteSink page = scratch.startPage();
    page.writeBytes(levels, 0, levels.length);
    return page;
  }

  private void writePlainPages(DeferredPages deferred) {
    ValueBuffer restored = new ValueBuffer(false);
    for (DeferredPages.Page page : deferred.getPages()) {
      deferred.restoreValues(page.positions(), restored);
      chunk.addDataPage(page.entryCount(), writeValues(restored, startPage(page.levels())));
    }
  }

  /** Writes all pages of the chunk, and returns their dictionary, which may be empty. */
  private ValueBuffer writeDeferredPages(DeferredPages deferred) {
    ValueBuffer distinctValues = new ValueBuffer(false);
    RankedBitmap positions = deferred.collectPositions();
    if (positions == null || !isSortedDictionaryBetter(deferred, positions)) {
      writePlainPages(deferred);
      return distinctValues;
    }
    for (DeferredPages.Page page : deferred.getPages()) {
      int count = page.positions().length;
      long[] ids = scratch.reserveNumbers(count);
      positions.findRanks(page.positions(), ids);
      Encodings.writeIds(ids, count, positions.getCount(), startPage(page.levels()));
      chunk.addDataPage(page.entryCount(), Encoding.RLE_DICTIONARY);
    }
    deferred.restoreValues(positions.listMembers(0, positions.getCount()), distinctValues);
    return distinctValues;
  }

  /** zstd takes about as long for a dictionary's entry as for a PLAIN value. */
  private boolean isSortedDictionaryBetter(DeferredPages deferred, RankedBitmap positions) {
    int distinctCount = positions.getCount();
    double distinctFraction = distinctCount / (double) deferred.getValueCount();
    int[] firstPage = deferred.getPages().get(0).positions();
    int sampleCount = Math.min(SAMPLE_COUNT, firstPage.length / 2);
    double spareBits =
        measurePlainBits(deferred, Arrays.copyOf(firstPage, sampleCount))
                * (1 + MAXIMUM_SIZE_GROWTH * (1 - 2 * distinctFraction))
            - Encodings.getBitWidth(distinctCount - 1L);
    // An entry takes at least one literal byte.
    return spareBits > distinctFraction * Byte.SIZE
        && spareBits
            > distinctFraction
                * measurePlainBits(
                    deferred,
                    positions.listMembers(distinctCount / 2, distinctCount / 2 + sampleCount));
  }

  /** Returns the compressed size of a value in a PLAIN page of {@code positions}. */
  private double measurePlainBits(DeferredPages deferred, int[] positions) {
    ValueBuffer sample = new ValueBuffer(false);
    deferred.restoreValues(positions, sample);
    ByteSink page = scratch.startPage();
    Encodings.writePlain(sample, column.getPhysicalType(), page);
    return 8.0
        * scratch.compressPrefix(PageScratch.Effort.ADJACENT_MATCHES, page.getSize())
        / positions.length;
  }

  private void writeLevels(ByteSink levels, int maximumLevel, ByteSink page) {
    if (maximumLevel == 0) {
      return;
    }
    int lengthOffset = page.getSize();
    page.writeNumber(0, 4);
    int width = Encodings.getBitWidth(maximumLevel);
    if (levels.getSize() == 0) {
      Encodings.writeRepeatedRun(maximumLevel, entryCount, width, page);
    } else {
      Encodings.writeLevels(levels, width, page);
      levels.setSize(0);
    }
    ByteBuffer.wrap(page.getBytes())
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(lengthOffset, page.getSize() - lengthOffset - 4);
  }

  /** Returns false, and closes the dictionary, if the page has too many new values. */
  private boolean writeDictionaryIds(ByteSink page) {
    ValueBuffer distinctValues = dictionary.getValues();
    int previousCount = distinctValues.getCount();
    long seenCount = chunk.getStatistics().getEntryCount();
    boolean isInteger =
        switch (column.type().typeId()) {
          case INTEGER, LONG, DECIMAL, DATE, TIME, TIMESTAMP, TIMESTAMP_NANO -> true;
          default -> false;
        };
    int maximumCount =
        isInteger
            ? (int) Math.min(INTEGER_DICTIONARY_COUNT, seenCount / 4)
            : (int) Math.min(Integer.MAX_VALUE, previousCount + values.getCount() * 3L / 4);
    long[] ids = scratch.reserveNumbers(values.getCount());
    if (enumLabels != null) {
      dictionary.encodeIndexes(values, ids, enumLabels.getCount());
    } else {
      int encodedCount = dictionary.encodeValues(values, ids, maximumCount);
      if (encodedCount < values.getCount()) {
        closeDictionary(previousCount);
        // Among n random values of d possible ones, about n^2 / 2d are repeats.
        boolean expectsRepeats =
            (double) maximumCount * maximumCount
                < 2.0 * PROJECTED_VALUE_COUNT * (encodedCount - maximumCount);
        if (isInteger
            && expectsRepeats
            && !values.isBinary()
            && !hasDeltaEncodings
            && chunk.getBuffers().isEmpty()) {
          deferredPages = DeferredPages.createFor(values);
        }
        return false;
      }
      if (!isInteger && projectDictionaryBytes(ids, previousCount) > DICTIONARY_SIZE_BYTES) {
        closeDictionary(distinctValues.getCount());
      }
    }
    Encodings.writeIds(ids, values.getCount(), distinctValues.getCount(), page);
    return true;
  }

  private void closeDictionary(int keptCount) {
    dictionary.freeze(keptCount);
    isDictionaryOpen = false;
  }

  /** Returns the dictionary's final size, if its growth decays as in the page's second half. */
  private double projectDictionaryBytes(long[] ids, int previousCount) {
    int distinctCount = dictionary.getValues().getCount();
    double sizeBytes = (double) dictionary.getValues().getSizeBytes();
    if (distinctCount - previousCount < MINIMUM_PROJECTED_COUNT) {
      return sizeBytes;
    }
    // Ids are assigned in order of first appearance.
    int quarter = values.getCount() / 4;
    long halfCount = 1 + findMaximum(ids, 0, 2 * quarter, previousCount - 1L);
    long laterCount = 1 + findMaximum(ids, 2 * quarter, 3 * quarter, halfCount - 1);
    double newCount = (double) (distinctCount - laterCount);
    double decay = Math.min(1, newCount / (double) (laterCount - halfCount + 1));
    double quarterCount = Math.min(decay / (1 - decay), 4.0 * PROJECTED_VALUE_COUNT / entryCount);
    return sizeBytes * (1 + quarterCount * newCount / distinctCount);
  }

  private static long findMaximum(long[] ids, int start, int end, long initial) {
    long maximum = initial;
    for (int index = start; index < end; index++) {
      maximum = Math.max(maximum, ids[index]);
    }
    return maximum;
  }

  private Encoding writeValues(ValueBuffer values, ByteSink page) {
    chunk.addBounds(values);
    int count = values.getCount();
    org.apache.parquet.format.Type type = column.getPhysicalType();
    if (hasDeltaEncodings
        && count > 0
        && (type == org.apache.parquet.format.Type.INT32
            || type == org.apache.parquet.format.Type.INT64)) {
      Encodings.writeDeltas(
          values.getWords(), count, type == org.apache.parquet.format.Type.INT32, page);
      return Encoding.DELTA_BINARY_PACKED;
    }
    if (hasDeltaEncodings && count > 0 && type == org.apache.parquet.format.Type.BYTE_ARRAY) {
      long[] lengths = scratch.reserveNumbers(count);
      for (int index = 0; index < count; index++) {
        lengths[index] = values.getLength(index);
      }
      Encodings.writeDeltas(lengths, count, true, page);
      Encodings.writeStrings(values, false, page);
      return Encoding.DELTA_LENGTH_BYTE_ARRAY;
    }
    Encodings.writePlain(values, type, page);
    return Encoding.PLAIN;
  }

  /** Returns the finished chunk, and starts the next. */
  ColumnChunk finishChunk() {
    flushPage();
    ColumnChunk finished = chunk;
    ValueBuffer distinctValues =
        deferredPages == null ? dictionary.getValues() : writeDeferredPages(deferredPages);
    deferredPages = null;
    finished.addDictionaryPage(
        enumLabels == null ? distinctValues : enumLabels.selectValues(distinctValues));
    startChunk();
    return finished;
  }
}
