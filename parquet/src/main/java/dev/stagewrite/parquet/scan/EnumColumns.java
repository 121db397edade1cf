package dev.stagewrite.parquet.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.EnumLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The text columns of a file that the scan returns as one ENUM type. DuckDB then joins, filters and
 * copies one or two bytes in place of a string (journal/enum-columns.md).
 *
 * @param labels in the order of their UTF-8 bytes, so that the ENUM sorts like the text
 */
public record EnumColumns(Set<String> names, List<String> labels) {
  /** The most distinct values that one column may add to the labels. */
  public static final int MAXIMUM_VALUE_COUNT = 512;

  /** The most code points of a label. */
  public static final int MAXIMUM_LABEL_LENGTH = 100;

  static final EnumColumns NONE = new EnumColumns(Set.of(), List.of());

  /** DuckDB parses the labels for each batch that has other labels than the one before it. */
  private static final int MAXIMUM_LABEL_COUNT = 2048;

  /** Below these, creating the type and reading the dictionaries twice cost more than they save. */
  private static final long MINIMUM_ROW_COUNT = 50_000;

  private static final int MINIMUM_ROWS_PER_DICTIONARY_VALUE = 50;

  /** Excludes NUL, which SQL text cannot hold, and the replacement for invalid UTF-8. */
  private static final Pattern LABEL_PATTERN =
      Pattern.compile("[^\\x00\\uFFFD]{0," + MAXIMUM_LABEL_LENGTH + "}");

  private static final Comparator<String> LABEL_ORDER =
      Comparator.comparing(label -> label.getBytes(UTF_8), Arrays::compareUnsigned);

  /** Returns whether a column with these distinct values may be an ENUM. */
  public static boolean acceptsValues(Collection<String> values) {
    return values.size() <= MAXIMUM_VALUE_COUNT
        && values.stream().allMatch(LABEL_PATTERN.asMatchPredicate());
  }

  /**
   * Chooses those of {@code candidateNames} whose values are all in small dictionaries.
   *
   * @param otherLabels the values of other inputs' columns that get the same type
   */
  static EnumColumns chooseColumns(
      ScanFile file, Set<String> candidateNames, Collection<String> otherLabels) {
    Set<String> names = new HashSet<>();
    Set<String> labels = new TreeSet<>(LABEL_ORDER);
    labels.addAll(otherLabels);
    try (FileChannel channel = FileChannel.open(file.getPath());
        PageDecompressor decompressor = new PageDecompressor()) {
      for (int index = 0; index < file.getColumns().size(); index++) {
        ScanColumn column = file.getColumns().get(index);
        if (column.isString() && candidateNames.contains(column.getName())) {
          try (ColumnReader reader =
              new ColumnReader(channel, decompressor, file, index, Map.of())) {
            Set<String> values = readValues(reader, file.getPages(index), file.getRowCount());
            if (!values.isEmpty() && labels.size() + values.size() <= MAXIMUM_LABEL_COUNT) {
              names.add(column.getName());
              labels.addAll(values);
            }
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return names.isEmpty() ? NONE : new EnumColumns(names, List.copyOf(labels));
  }

  /** Returns whether {@code file} has enough rows to gain from ENUM columns. */
  public static boolean hasEnoughRows(ScanFile file) {
    return file.getRowCount() >= MINIMUM_ROW_COUNT;
  }

  /** Returns the values of a column's dictionaries, or none if it may not be an ENUM. */
  private static Set<String> readValues(ColumnReader reader, List<Page> pages, long rowCount) {
    if (!pages.stream().allMatch(Page::isDictionaryEncoded)) {
      return Set.of();
    }
    Set<String> values = new HashSet<>();
    long remainingCount = rowCount / MINIMUM_ROWS_PER_DICTIONARY_VALUE;
    for (Page dictionary :
        pages.stream().map(page -> requireNonNull(page.dictionary())).distinct().toList()) {
      int valueCount = dictionary.header().getDictionary_page_header().getNum_values();
      remainingCount -= valueCount;
      if (valueCount > MAXIMUM_VALUE_COUNT || remainingCount < 0) {
        return Set.of();
      }
      try {
        values.addAll(decodeStrings(reader.loadDictionary(dictionary)));
      } catch (IOException e) {
        // The scan reports the failure, if it needs this dictionary.
        return Set.of();
      }
      if (!acceptsValues(values)) {
        return Set.of();
      }
    }
    return values;
  }

  private static List<String> decodeStrings(Values dictionary) {
    return IntStream.range(0, dictionary.getCount())
        .mapToObj(index -> new String(dictionary.getString(index), UTF_8))
        .toList();
  }

  /** Fills {@code target} with the label index of each string of a column's dictionary. */
  void translateDictionary(Values dictionary, Values target) {
    List<String> strings = decodeStrings(dictionary);
    long[] words = target.resetValues(strings.size());
    for (int id = 0; id < strings.size(); id++) {
      words[id] =
          Objects.checkIndex(
              Collections.binarySearch(labels, strings.get(id), LABEL_ORDER), labels.size());
    }
  }

  /** Returns the size of a value in a vector. */
  int getVectorBytes() {
    return EnumLayout.getWidthBytes(labels.size());
  }
}
