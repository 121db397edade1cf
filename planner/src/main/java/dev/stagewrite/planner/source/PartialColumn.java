package dev.stagewrite.planner.source;

/**
 * A column or struct field that a query reads, and that is NULL in the rows of some files because
 * they do not have it.
 *
 * @param column the column's name, followed by the names of nested fields with dots
 * @param fileCount the number of files that have it
 * @param totalFileCount the number of the input's files that have rows
 */
public record PartialColumn(String input, String column, int fileCount, int totalFileCount) {
  /** Returns a sentence for the user. */
  public String formatWarning() {
    return "Column '%s' of input '%s' is in only %s of %s files, and is NULL in the rows of the others"
        .formatted(column, input, fileCount, totalFileCount);
  }
}
