package dev.stagewrite.input.fetch;

import dev.stagewrite.engine.Column;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.text.TextOptions;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a {@link ChunkWriter}.
 *
 * @param fields what each row appends: the stored columns that are checked, and then the error
 *     column
 * @param results what the Parquet file has. One that is no field has one value in each text file
 */
record ChunkColumns(List<Column> fields, List<Column> results, TextOptions options) {
  List<Column> listFileColumns() {
    Set<String> fieldNames = fields.stream().map(Column::name).collect(Collectors.toSet());
    return results.stream().filter(column -> !fieldNames.contains(column.name())).toList();
  }

  /** Returns the text of one of {@link #listFileColumns} in {@code file}. */
  @Nullable String getFileValue(InputFile file, Column column) {
    return options.findFilenameColumn().filter(column.name()::equals).isPresent()
        ? file.location().uri()
        : file.partitionValues().get(column.name());
  }
}
