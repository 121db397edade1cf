package dev.stagewrite.query.source.csv;

import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Decides whether the cells of a file alone show that its first row is a header. One word above a
 * column of numbers does not: {@code DE,pending} above {@code FR,12} is data.
 */
final class CsvHeaderEvidence {
  /** Nouns that name columns, as a whole cell or as the last word of an identifier. */
  private static final Pattern COLUMN_NAME_PATTERN =
      Pattern.compile(
          "(?:(?:\\w+_)?|\\p{Ll}+(?=\\p{Lu}\\p{Ll}))(?i:id|key|name|code|number|sku|zip|date|day|month|year|time|timestamp"
              + "|amount|value|price|cost|rate|fee|cents|count|quantity|qty|weight|kg|score"
              + "|customer|carrier|product|item|category|country|region|city|port|zone|lane|currency)"
              + "|\\w+_(?:at|on)");

  private CsvHeaderEvidence() {}

  static boolean isHeader(Collection<CsvColumn> columns) {
    List<CsvColumn> typedColumns = columns.stream().filter(CsvColumn::hasOnlyTypedValues).toList();
    long wordCount = typedColumns.stream().filter(CsvColumn::hasWordAsName).count();
    return (wordCount > 1 && wordCount == typedColumns.size())
        || (wordCount > 0
            && columns.stream()
                .anyMatch(column -> COLUMN_NAME_PATTERN.matcher(column.getName()).matches()));
  }
}
