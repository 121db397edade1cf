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

  /** Words that a data row has in place of a number or a date. */
  private static final Pattern STATUS_PATTERN =
      Pattern.compile(
          "(?i)pending|open|closed|cancell?ed|void|free|waived|included|exempt|expired|suspended|ongoing"
              + "|un(available|limited|defined|assigned|specified|set)|varies|negotiable|error|invalid|empty"
              + "|yes|no|never|asap|poa|(on|upon)[ _-](request|hold)|not[ _-](set|available|applicable|known|yet)"
              + "|no[ _-](data|charge)|to be \\p{L}+|see \\p{L}+|offen|auf anfrage");

  private CsvHeaderEvidence() {}

  static boolean isHeader(Collection<CsvColumn> columns) {
    List<CsvColumn> typedColumns = columns.stream().filter(CsvColumn::hasOnlyTypedValues).toList();
    long wordCount = typedColumns.stream().filter(CsvColumn::hasWordAsName).count();
    if (typedColumns.stream().anyMatch(CsvHeaderEvidence::hasUsualName)) {
      return true;
    }
    if (wordCount == 0 || columns.stream().anyMatch(CsvColumn::hasNameAmongValues)) {
      return false;
    }
    return columns.stream().anyMatch(CsvHeaderEvidence::hasUsualName)
        || (wordCount > 1
            && wordCount == typedColumns.size()
            && !typedColumns.stream()
                .map(CsvColumn::getName)
                .allMatch(STATUS_PATTERN.asMatchPredicate()));
  }

  private static boolean hasUsualName(CsvColumn column) {
    return COLUMN_NAME_PATTERN.matcher(column.getName()).matches();
  }
}
