package dev.stagewrite.planner.estimate;

import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Column;
import dev.stagewrite.input.FieldMapping;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.text.TextFile;
import dev.stagewrite.parquet.FooterCache;
import dev.stagewrite.parquet.ParquetField;
import dev.stagewrite.parquet.ParquetFooter;
import dev.stagewrite.parquet.predicate.ValueRange;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;

/** Estimates an input from the footers of a few of its files. */
public final class InputSampler {
  private static final int SAMPLE_FILE_COUNT = 4;

  /** The size of a value in a text file, which has no footer. */
  private static final int TEXT_VALUE_BYTES = 6;

  /** About the compressed size of an entry in a dictionary page. */
  private static final double DICTIONARY_ENTRY_BYTES = 3;

  /** A column with fewer distinct values for each row has the same values in all row groups. */
  private static final double CATEGORY_FRACTION = 0.05;

  /** The greatest part of a clustered column's range that a row group covers on average. */
  private static final double CLUSTERED_SPAN_FRACTION = 1.0 / 3;

  private static final int INLINE_STRING_BYTES = 16;

  /** One column of one row group. */
  private record Chunk(ParquetField field, RowGroup rowGroup) {
    List<ColumnMetaData> listLeaves() {
      return rowGroup
          .getColumns()
          .subList(field.firstLeafIndex(), field.firstLeafIndex() + field.leafCount())
          .stream()
          .map(ColumnChunk::getMeta_data)
          .toList();
    }
  }

  private InputSampler() {}

  /** Returns the estimate of all files of {@code input}, by the input's column names. */
  public static Estimate estimateInput(Environment environment, PinnedInput input) {
    List<InputFile> files = input.files();
    boolean isText = input.textFormat() != null;
    int sampleCount = isText ? 0 : Math.min(SAMPLE_FILE_COUNT, files.size());
    List<InputFile> sample =
        IntStream.range(0, sampleCount)
            .mapToObj(index -> files.get(index * (files.size() - 1) / Math.max(1, sampleCount - 1)))
            .toList();
    List<ParquetFooter> footers =
        environment
            .parallelism()
            .map(
                sample,
                file ->
                    FooterCache.getFooter(
                        environment.store(), file.location(), file.etag(), file.sizeBytes()));
    double rowsPerByte =
        sample.isEmpty()
            ? 1.0 / (TEXT_VALUE_BYTES * input.columns().size())
            : footers.stream()
                    .mapToDouble(footer -> (double) footer.getMetadata().getNum_rows())
                    .sum()
                / (double) sample.stream().mapToLong(InputFile::sizeBytes).sum();
    double rowCount =
        rowsPerByte
            * (double)
                (isText
                    ? files.stream().mapToLong(TextFile::estimateContentBytes).sum()
                    : input.sumSizeBytes());

    Map<String, List<Chunk>> chunks = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    FieldMapping mapping = input.fieldMapping();
    for (ParquetFooter footer : footers) {
      for (ParquetField field : footer.getFields()) {
        String name =
            mapping == null || field.node().id() == null
                ? field.getName()
                : mapping.namesById().getOrDefault(field.node().id(), field.getName());
        footer.getMetadata().getRow_groups().stream()
            .filter(group -> group.getNum_rows() > 0 && field.leafCount() > 0)
            .forEach(
                group ->
                    chunks
                        .computeIfAbsent(name, unused -> new ArrayList<>())
                        .add(new Chunk(field, group)));
      }
    }
    Map<String, ColumnEstimate> columns = new HashMap<>();
    for (Column column : input.columns()) {
      List<Chunk> columnChunks = chunks.get(column.name());
      if (!files.isEmpty() && files.get(0).partitionValues().containsKey(column.name())) {
        long count =
            files.stream()
                .map(file -> file.partitionValues().get(column.name()))
                .distinct()
                .count();
        columns.put(
            column.name(),
            new ColumnEstimate(
                (double) count,
                0,
                0,
                INLINE_STRING_BYTES,
                ColumnEstimate.UNKNOWN.range(),
                /* isClustered= */ true));
      } else if (columnChunks != null) {
        columns.put(column.name(), estimateColumn(column, columnChunks, rowCount));
      }
    }
    return new Estimate(rowCount, rowCount, columns);
  }

  private static ColumnEstimate estimateColumn(Column column, List<Chunk> chunks, double rowCount) {
    double sampledRowCount = 0;
    double storedBytes = 0;
    double plainBytes = 0;
    double distinctSum = 0;
    double weightedSpan = 0;
    double largestDistinctCount = 1;
    ValueRange range = new ValueRange(null, null, false, false);
    for (Chunk chunk : chunks) {
      ValueRange chunkRange = ValueRange.of(chunk.field(), chunk.rowGroup());
      double distinctCount =
          Math.min(countValues(column, chunkRange), countDictionaryEntries(chunk));
      range =
          range.mergeWith(
              chunkRange.lower() instanceof BigDecimal || !chunkRange.mayHaveValue()
                  ? chunkRange
                  : ColumnEstimate.UNKNOWN.range());
      sampledRowCount += (double) chunk.rowGroup().getNum_rows();
      distinctSum += distinctCount;
      weightedSpan +=
          chunkRange.mayHaveValue()
              ? ColumnEstimate.measureSpan(chunkRange) * (double) chunk.rowGroup().getNum_rows()
              : 0;
      largestDistinctCount = Math.max(largestDistinctCount, distinctCount);
      for (ColumnMetaData leaf : chunk.listLeaves()) {
        storedBytes += (double) leaf.getTotal_compressed_size();
        plainBytes +=
            leaf.getType() == org.apache.parquet.format.Type.BYTE_ARRAY
                ? (double)
                    (leaf.getTotal_uncompressed_size() + INLINE_STRING_BYTES * leaf.getNum_values())
                : (double) (Long.BYTES * leaf.getNum_values());
      }
    }
    double localFraction = distinctSum / sampledRowCount;
    double valueCount = countValues(column, range);
    boolean isCategory = localFraction < CATEGORY_FRACTION && Double.isInfinite(valueCount);
    return new ColumnEstimate(
        isCategory
            ? 2 * largestDistinctCount
            : Math.max(1, Math.min(valueCount, localFraction * rowCount)),
        localFraction,
        storedBytes / sampledRowCount,
        plainBytes / sampledRowCount,
        range,
        range.lower() != null
            && weightedSpan / sampledRowCount
                < CLUSTERED_SPAN_FRACTION * ColumnEstimate.measureSpan(range));
  }

  /** Returns the number of integers or dates between the bounds; infinity for other types. */
  private static double countValues(Column column, ValueRange range) {
    double span = ColumnEstimate.measureSpan(range);
    return switch (column.type().getKind()) {
      case BOOLEAN -> 2;
      case TINYINT, SMALLINT, INTEGER, BIGINT -> span + 1;
      case DATE -> span / Estimator.SECONDS_PER_DAY + 1;
      default -> Double.POSITIVE_INFINITY;
    };
  }

  /** Returns the row count if the chunk has no dictionary. */
  private static double countDictionaryEntries(Chunk chunk) {
    ColumnMetaData leaf = chunk.listLeaves().get(0);
    double rowCount = (double) chunk.rowGroup().getNum_rows();
    if (leaf.isSetStatistics() && leaf.getStatistics().getDistinct_count() > 0) {
      return Math.min(rowCount, (double) leaf.getStatistics().getDistinct_count());
    }
    long dictionaryBytes = leaf.getData_page_offset() - leaf.getDictionary_page_offset();
    return leaf.getDictionary_page_offset() > 0 && dictionaryBytes > 0
        ? Math.min(rowCount, (double) dictionaryBytes / DICTIONARY_ENTRY_BYTES)
        : rowCount;
  }
}
