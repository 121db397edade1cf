package dev.stagewrite.spark.parquet;

import java.io.IOException;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.dictionary.DictionaryValuesWriter;
import org.apache.parquet.column.values.dictionary.DictionaryValuesWriter.PlainBinaryDictionaryValuesWriter;
import org.apache.parquet.column.values.dictionary.DictionaryValuesWriter.PlainIntegerDictionaryValuesWriter;
import org.apache.parquet.column.values.dictionary.DictionaryValuesWriter.PlainLongDictionaryValuesWriter;
import org.jspecify.annotations.Nullable;

/**
 * Writes the pages of one column in one row group. Unlike Parquet's column writer, it computes the
 * statistics and the dictionary for a whole page at a time (journal/spark-connector.md).
 */
final class ColumnChunkWriter {
  /** A small limit makes a high-cardinality column fall back to plain encoding early. */
  private static final int DICTIONARY_LIMIT_BYTES = 32 * 1024;

  private static final int PAGE_LIMIT_BYTES = 1024 * 1024;
  private static final int PAGE_LIMIT_ROWS = 20_000;

  private final PageWriter pages;
  private final ValuesWriter repetitionLevels;
  private final ValuesWriter definitionLevels;
  private final PlainValues values;
  private final @Nullable DictionaryValuesWriter dictionary;
  private final int maximumDefinitionLevel;
  private final boolean isRepeated;
  private boolean hasDictionaryEncodedPage;
  private boolean hasPlainPage;
  private int pageRowCount;
  private int pageValueCount;
  private int pageNullCount;

  /** The last non-null values, which are not in {@code definitionLevels} yet. */
  private int pendingValueCount;

  ColumnChunkWriter(ColumnDescriptor column, PageWriter pages, ParquetProperties properties) {
    this.pages = pages;
    this.repetitionLevels = properties.newRepetitionLevelWriter(column);
    this.definitionLevels = properties.newDefinitionLevelWriter(column);
    this.values = new PlainValues(column.getPrimitiveType());
    this.dictionary = createDictionary(column, properties);
    this.maximumDefinitionLevel = column.getMaxDefinitionLevel();
    this.isRepeated = column.getMaxRepetitionLevel() > 0;
  }

  /**
   * A floating-point value has the plain encoding of its bits, so it uses an integer dictionary.
   */
  private static @Nullable DictionaryValuesWriter createDictionary(
      ColumnDescriptor column, ParquetProperties properties) {
    return switch (column.getPrimitiveType().getPrimitiveTypeName()) {
      case INT32, FLOAT ->
          new PlainIntegerDictionaryValuesWriter(
              DICTIONARY_LIMIT_BYTES,
              Encoding.RLE_DICTIONARY,
              Encoding.PLAIN,
              properties.getAllocator());
      case INT64, DOUBLE ->
          new PlainLongDictionaryValuesWriter(
              DICTIONARY_LIMIT_BYTES,
              Encoding.RLE_DICTIONARY,
              Encoding.PLAIN,
              properties.getAllocator());
      case BINARY ->
          new PlainBinaryDictionaryValuesWriter(
              DICTIONARY_LIMIT_BYTES,
              Encoding.RLE_DICTIONARY,
              Encoding.PLAIN,
              properties.getAllocator());
      case BOOLEAN, FIXED_LEN_BYTE_ARRAY, INT96 -> null;
    };
  }

  /** Records a non-null value, which the caller must append to the returned buffer. */
  PlainValues startValue(int repetitionLevel) {
    if (isRepeated) {
      repetitionLevels.writeInteger(repetitionLevel);
    }
    pendingValueCount++;
    return values;
  }

  void appendNull(int repetitionLevel, int definitionLevel) {
    flushDefinitionLevels();
    repetitionLevels.writeInteger(repetitionLevel);
    definitionLevels.writeInteger(definitionLevel);
    pageNullCount++;
    pageValueCount++;
  }

  private void flushDefinitionLevels() {
    for (int index = 0; index < pendingValueCount; index++) {
      definitionLevels.writeInteger(maximumDefinitionLevel);
    }
    pageValueCount += pendingValueCount;
    pendingValueCount = 0;
  }

  /** Writes the page if it is full. A page never ends inside a row. */
  void endRow() throws IOException {
    // A null counts as one byte, which bounds the value count of a page of long lists of nulls.
    if (++pageRowCount == PAGE_LIMIT_ROWS
        || values.getSizeBytes() >= PAGE_LIMIT_BYTES - pageNullCount) {
      writePage();
    }
  }

  private void writePage() throws IOException {
    flushDefinitionLevels();
    Statistics<?> statistics = values.computeStatistics();
    statistics.incrementNumNulls(pageNullCount);
    BytesInput indexes = encodeDictionaryIndexes();
    hasDictionaryEncodedPage |= indexes != null;
    hasPlainPage |= indexes == null;
    pages.writePage(
        BytesInput.concat(
            repetitionLevels.getBytes(),
            definitionLevels.getBytes(),
            indexes == null ? values.getBytes() : indexes),
        pageValueCount,
        pageRowCount,
        statistics,
        repetitionLevels.getEncoding(),
        definitionLevels.getEncoding(),
        indexes == null ? Encoding.PLAIN : Encoding.RLE_DICTIONARY);
    repetitionLevels.reset();
    definitionLevels.reset();
    values.clear();
    if (dictionary != null) {
      dictionary.reset();
    }
    pageRowCount = 0;
    pageValueCount = 0;
    pageNullCount = 0;
  }

  /** Returns null once the dictionary is full, or if it does not shrink the first page. */
  private @Nullable BytesInput encodeDictionaryIndexes() {
    if (dictionary == null || hasPlainPage || !values.addToDictionary(dictionary)) {
      return null;
    }
    BytesInput indexes = dictionary.getBytes();
    return hasDictionaryEncodedPage
            || dictionary.isCompressionSatisfying(values.getSizeBytes(), indexes.size())
        ? indexes
        : null;
  }

  /** Returns the size of the compressed pages plus that of the current page. */
  long getSizeBytes() {
    return pages.getMemSize()
        + values.getSizeBytes()
        + repetitionLevels.getBufferedSize()
        + definitionLevels.getBufferedSize();
  }

  /** Writes the last page and the dictionary. */
  void finishChunk() throws IOException {
    if (pageRowCount > 0) {
      writePage();
    }
    if (dictionary != null && hasDictionaryEncodedPage) {
      pages.writeDictionaryPage(dictionary.toDictPageAndClose());
    }
  }
}
