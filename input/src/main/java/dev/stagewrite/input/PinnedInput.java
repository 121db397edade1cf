package dev.stagewrite.input;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.DefaultValue;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.parquet.predicate.InputFilter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.jspecify.annotations.Nullable;

/**
 * One input of a query, fixed at submit.
 *
 * @param name the name that the SQL uses
 * @param columns the schema that every batch sees, whatever its files hold
 * @param filters a conjunction by which row groups are skipped
 * @param fieldMapping matches the files' columns by Iceberg field id; null matches them by name
 * @param credentialSource the catalog table with which a process gets the credentials for the files
 * @param truncatedColumns the columns whose digits below a microsecond the query drops, so that
 *     they do not fail the read; null for none
 * @param textFormat null unless the files are CSV or JSON
 */
public record PinnedInput(
    String name,
    List<Column> columns,
    List<InputFile> files,
    List<InputFilter> filters,
    @Nullable FieldMapping fieldMapping,
    @Nullable Location credentialSource,
    @Nullable List<String> truncatedColumns,
    @Nullable TextFormat textFormat) {
  /** The name under which a check or an inspecting query sees its table. */
  public static final String TABLE_NAME = "t";

  /** The name of a BIGINT column that a read fills with the position of each row in its file. */
  public static final String ROW_INDEX_COLUMN = "stagewrite_row_index";

  /** Describes a Parquet input without truncated columns. */
  public PinnedInput(
      String name,
      List<Column> columns,
      List<InputFile> files,
      List<InputFilter> filters,
      @Nullable FieldMapping fieldMapping,
      @Nullable Location credentialSource) {
    this(name, columns, files, filters, fieldMapping, credentialSource, null, null);
  }

  /** Describes an input that each process reads with its own credentials. */
  public PinnedInput(
      String name,
      List<Column> columns,
      List<InputFile> files,
      List<InputFilter> filters,
      @Nullable FieldMapping fieldMapping) {
    this(name, columns, files, filters, fieldMapping, null);
  }

  /** Returns an unfiltered input whose columns are matched by name. */
  public static PinnedInput ofParquet(String name, List<Column> columns, List<InputFile> files) {
    return new PinnedInput(name, columns, files, List.of(), null);
  }

  /** Returns an unfiltered input of data files that were written for an Iceberg schema. */
  public static PinnedInput ofIceberg(String name, Schema schema, List<InputFile> files) {
    return new PinnedInput(
        name,
        IcebergTypes.toColumns(schema),
        files,
        List.of(),
        FieldMapping.of(schema, Map.of(), Map.of(), Map.of()));
  }

  /** Returns the number of bytes that the files cover. */
  public long sumSizeBytes() {
    return files.stream().mapToLong(InputFile::getReadSizeBytes).sum();
  }

  /** Returns the names of all columns. */
  public Set<String> listColumnNames() {
    return columns.stream().map(Column::name).collect(Collectors.toSet());
  }

  /** Returns the same input under another name. */
  public PinnedInput withName(String otherName) {
    return new PinnedInput(
        otherName,
        columns,
        files,
        filters,
        fieldMapping,
        credentialSource,
        truncatedColumns,
        textFormat);
  }

  /** Returns the same input with other files. */
  public PinnedInput withFiles(List<InputFile> otherFiles) {
    return new PinnedInput(
        name,
        columns,
        otherFiles,
        filters,
        fieldMapping,
        credentialSource,
        truncatedColumns,
        textFormat);
  }

  /** Returns the same input with only {@code otherColumns}. */
  public PinnedInput withColumns(List<Column> otherColumns) {
    return new PinnedInput(
        name,
        otherColumns,
        files,
        filters,
        fieldMapping,
        credentialSource,
        truncatedColumns,
        textFormat);
  }

  /** Returns the same input with another field mapping. */
  public PinnedInput withFieldMapping(FieldMapping mapping) {
    return new PinnedInput(
        name, columns, files, filters, mapping, credentialSource, truncatedColumns, textFormat);
  }

  /** Returns the same input with other filters. */
  public PinnedInput withFilters(List<InputFilter> otherFilters) {
    return new PinnedInput(
        name,
        columns,
        files,
        otherFilters,
        fieldMapping,
        credentialSource,
        truncatedColumns,
        textFormat);
  }

  /** Returns the same input, in which {@code columnNames} are truncated to microseconds. */
  public PinnedInput withTruncatedColumns(List<String> columnNames) {
    return new PinnedInput(
        name, columns, files, filters, fieldMapping, credentialSource, columnNames, textFormat);
  }

  /** Returns whether {@code columnName} is one of {@link #truncatedColumns}. */
  public boolean truncatesColumn(String columnName) {
    return truncatedColumns != null && truncatedColumns.contains(columnName);
  }

  /** Returns the struct of all columns. */
  public SqlType toRowType() {
    return SqlType.ofStruct(
        columns.stream().map(column -> new SqlType.Field(column.name(), column.type())).toList());
  }

  /** Returns the value of a column in the files that lack it. */
  public DefaultValue getDefault(String columnName) {
    DefaultValue defaults = fieldMapping == null ? null : fieldMapping.defaults();
    return defaults == null ? DefaultValue.NULL : defaults.getChild(columnName);
  }
}
