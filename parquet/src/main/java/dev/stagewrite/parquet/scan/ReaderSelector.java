package dev.stagewrite.parquet.scan;

import dev.stagewrite.parquet.predicate.ValueSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.parquet.format.CompressionCodec;

/**
 * Predicts which reader is faster on a large file (journal/reader-choice.md). Both spend most of
 * their time decompressing. The scan function has the faster zstd library, shares a prepared query
 * among batches, and gains on the rows that it drops and on ENUM columns. DuckDB's reader has the
 * faster Snappy library, and evaluates an expression once for each value of a dictionary.
 */
public final class ReaderSelector {
  private static final double MAXIMUM_PASSING_FRACTION = 0.6;
  private static final double MINIMUM_ENUM_FRACTION = 0.25;

  /**
   * DuckDB creates a zstd context for each page, whose CPUID instructions trap in a virtual
   * machine.
   */
  private static final int SMALL_PAGE_ROW_COUNT = 8192;

  private ReaderSelector() {}

  /** The result depends only on the plan and the file's content. */
  public static boolean isFunctionFaster(ScanRequest scan) {
    ScanFile file = scan.file();
    int columnCount = file.getColumns().size();
    if (file.getEnumColumns().names().size() >= MINIMUM_ENUM_FRACTION * columnCount
        || !file.getJsonFilters().isEmpty()
        || hasSmallZstdPages(file)) {
      return true;
    }
    Map<String, ValueSet> filters = new HashMap<>(scan.filters());
    if (IntStream.range(0, columnCount)
        .anyMatch(index -> file.getPages(index).get(0).codec() == CompressionCodec.SNAPPY)) {
      // Only a filter that DuckDB's reader cannot apply itself makes up for the slower library.
      filters.values().removeIf(values -> values.intervals().size() < 2);
    } else if (!hasStringDictionary(file)) {
      return true;
    }
    return estimatePassingFraction(file, filters) <= MAXIMUM_PASSING_FRACTION;
  }

  private static boolean hasStringDictionary(ScanFile file) {
    return IntStream.range(0, file.getColumns().size())
        .anyMatch(
            index ->
                file.getColumns().get(index).isString()
                    && !file.getEnumColumns()
                        .names()
                        .contains(file.getColumns().get(index).getName())
                    && file.getPages(index).get(0).isDictionaryEncoded());
  }

  private static boolean hasSmallZstdPages(ScanFile file) {
    long pageCount =
        IntStream.range(0, file.getColumns().size())
            .mapToObj(file::getPages)
            .filter(pages -> pages.get(0).codec() == CompressionCodec.ZSTD)
            .mapToLong(List::size)
            .sum();
    return file.getRowCount() * file.getColumns().size() < SMALL_PAGE_ROW_COUNT * pageCount;
  }

  /**
   * Takes the columns for independent, and the values of their first dictionaries for equally
   * frequent.
   */
  private static double estimatePassingFraction(ScanFile file, Map<String, ValueSet> filters) {
    double fraction = 1;
    try (FileChannel channel = FileChannel.open(file.getPath());
        PageDecompressor decompressor = new PageDecompressor()) {
      for (int index = 0; index < file.getColumns().size(); index++) {
        try (ColumnReader reader = new ColumnReader(channel, decompressor, file, index, filters)) {
          fraction *= reader.estimatePassingFraction();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return fraction;
  }
}
