package dev.stagewrite.query.encoder;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.iceberg.types.Type;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * Buffers one page of a column, and chooses its encoding. A chunk uses a dictionary until a page
 * has too many new values.
 */
final class ColumnWriter {

  private static final int PAGE_SIZE_BYTES = 1 << 20;
  private static final int DICTIONARY_SIZE_BYTES = 2 << 20;
  private static final int INTEGER_DICTIONARY_COUNT = 4096;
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
        + dictionary.getValues().getSizeBytes();
  }

  long getRetainedBytes() {
    return chunk.getStatistics().getSizeBytes()
        + (long) BUFFER_OVERHEAD_BYTES * chunk.getBuffers().size()
        + values.getCapacityBytes()
        + dictionary.getCapacityBytes()
        + repetitionLevels.getBytes().length
        + definitionLevels.getBytes().length;
  }

  /** Appends the entries of whole rows. {@code reader} is the same in every call. */
  void writeEntries(VectorReader reader, Entries entries) {
    if (enumLabels == null && reader.getEnumLabels() != null) {
      enumLabels = reader.getEnumLabels();
      values = new ValueBuffer(false);
      startChunk();
    }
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

  void releaseBuffers() {
    flushPage();
    values = new ValueBuffer(values.isBinary());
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
    Encoding encoding =
        isDictionaryOpen && writeDictionaryIds(page) ? Encoding.RLE_DICTIONARY : writeValues(page);
    chunk.addDataPage(page.getSize(), entryCount, encoding);
    values.clear();
    entryCount = 0;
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
      long[] numbers = scratch.reserveNumbers(entryCount);
      byte[] bytes = levels.getBytes();
      for (int entry = 0; entry < entryCount; entry++) {
        numbers[entry] = bytes[entry];
      }
      Encodings.writeHybrid(numbers, entryCount, width, page);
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
    int maximumCount =
        switch (column.type().typeId()) {
          case INTEGER, LONG, DECIMAL, DATE, TIME, TIMESTAMP, TIMESTAMP_NANO ->
              (int) Math.min(INTEGER_DICTIONARY_COUNT, seenCount / 4);
          default -> (int) Math.min(Integer.MAX_VALUE, previousCount + values.getCount() * 3L / 4);
        };
    long[] ids = scratch.reserveNumbers(values.getCount());
    if (enumLabels != null) {
      dictionary.encodeIndexes(values, ids, enumLabels.getCount());
    } else if (distinctValues.getSizeBytes() > DICTIONARY_SIZE_BYTES
        || !dictionary.encodeValues(values, ids, maximumCount)) {
      dictionary.freeze(previousCount);
      isDictionaryOpen = false;
      return false;
    }
    int width = Encodings.getBitWidth(Math.max(1, distinctValues.getCount() - 1));
    page.writeNumber(width, 1);
    Encodings.writeHybrid(ids, values.getCount(), width, page);
    return true;
  }

  private Encoding writeValues(ByteSink page) {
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
    finished.addDictionaryPage(
        enumLabels == null
            ? dictionary.getValues()
            : enumLabels.selectValues(dictionary.getValues()));
    startChunk();
    return finished;
  }
}
