package dev.stagewrite.planner.correction;

import static java.util.Objects.requireNonNull;
import static org.apache.iceberg.MetadataColumns.LAST_UPDATED_SEQUENCE_NUMBER;
import static org.apache.iceberg.MetadataColumns.ROW_ID;

import dev.stagewrite.engine.Column;
import dev.stagewrite.input.FieldMapping;
import dev.stagewrite.input.PinnedInput;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;

/**
 * Keeps the row id and the last sequence number of each row that a job copies, as Iceberg's format
 * version 3 requires. A file either stores them, or inherits them from its manifest entry.
 */
final class RowLineage {
  // A condition is refused if its COLUMNS pattern matches one of these, so they contain no common
  // word.
  private static final String STORED_ROW_ID = "stagewrite_lineage_0";
  private static final String STORED_SEQUENCE_NUMBER = "stagewrite_lineage_1";
  private static final String FIRST_ROW_ID = "stagewrite_lineage_2";
  private static final String FILE_SEQUENCE_NUMBER = "stagewrite_lineage_3";

  private static final List<String> INPUT_COLUMNS =
      List.of(STORED_ROW_ID, STORED_SEQUENCE_NUMBER, FIRST_ROW_ID, FILE_SEQUENCE_NUMBER);

  private RowLineage() {}

  /** Returns {@code base} with the columns that {@link #formatSelectItems} reads. */
  static PinnedInput addColumns(PinnedInput base) {
    FieldMapping mapping = requireNonNull(base.fieldMapping());
    return base.withColumns(appendColumns(base.columns()))
        .withFieldMapping(
            mapping.withAddedNames(
                Map.of(
                    ROW_ID.fieldId(),
                    STORED_ROW_ID,
                    LAST_UPDATED_SEQUENCE_NUMBER.fieldId(),
                    STORED_SEQUENCE_NUMBER)));
  }

  static List<Column> appendColumns(List<Column> columns) {
    return Stream.concat(
            columns.stream(), INPUT_COLUMNS.stream().map(name -> new Column(name, "BIGINT")))
        .toList();
  }

  /** Returns the values that the rows of {@code entry} inherit; none before they have row ids. */
  static Map<String, String> getInheritedValues(DataFile entry) {
    return entry.firstRowId() == null
        ? Map.of()
        : Map.of(
            FIRST_ROW_ID,
            entry.firstRowId().toString(),
            FILE_SEQUENCE_NUMBER,
            entry.dataSequenceNumber().toString());
  }

  /** Returns the items that follow a select list over {@code base}; none if it has no lineage. */
  static String formatSelectItems(PinnedInput base) {
    return isInInput(base)
        ? ", %s AS %s, coalesce(%s, %s) AS %s"
            .formatted(
                formatRowId(""),
                ROW_ID.name(),
                STORED_SEQUENCE_NUMBER,
                FILE_SEQUENCE_NUMBER,
                LAST_UPDATED_SEQUENCE_NUMBER.name())
        : "";
  }

  /**
   * Returns the id of a row of the base version, whose columns have the prefix {@code qualifier}.
   */
  static String formatRowId(String qualifier) {
    return "coalesce(%1$s%2$s, %1$s%3$s + %1$s%4$s)"
        .formatted(qualifier, STORED_ROW_ID, FIRST_ROW_ID, PinnedInput.ROW_INDEX_COLUMN);
  }

  static boolean isInInput(PinnedInput base) {
    return isInColumns(base.columns());
  }

  static boolean isInColumns(List<Column> columns) {
    return columns.stream().map(Column::name).anyMatch(STORED_ROW_ID::equals);
  }
}
