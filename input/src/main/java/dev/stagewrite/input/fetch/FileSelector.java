package dev.stagewrite.input.fetch;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.ConstantColumn;
import dev.stagewrite.parquet.FieldNode;
import dev.stagewrite.parquet.FileSelection;
import dev.stagewrite.parquet.GeneratedColumn;
import dev.stagewrite.parquet.ParquetField;
import dev.stagewrite.parquet.ParquetFooter;
import dev.stagewrite.parquet.SequenceColumn;
import dev.stagewrite.parquet.predicate.RowPredicate;
import dev.stagewrite.parquet.predicate.ValueRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.parquet.format.RowGroup;

/** Matches the columns of each file with those of its input, and selects the row groups to read. */
final class FileSelector {
  /** Carries the row count of a file that has none of the needed columns. */
  private static final ConstantColumn PLACEHOLDER =
      new ConstantColumn("stagewrite_placeholder", null);

  private final PinnedInput input;
  private final boolean hasDeletes;
  private final boolean defersTextValidation;
  private final ColumnConversions conversions;
  private final RowPredicate predicate;

  FileSelector(PinnedInput input, ColumnConversions conversions, boolean defersTextValidation) {
    this.defersTextValidation = defersTextValidation;
    this.input = input;
    hasDeletes = input.files().stream().anyMatch(file -> file.deletes() != null);
    this.conversions = conversions;
    predicate = RowPredicate.parseFilters(input.filters(), input.columns());
  }

  /** Returns empty if no row group is needed. */
  Optional<FileSelection> selectParts(InputFile file, ParquetFooter footer, BitSet deletedRows) {
    Map<String, ParquetField> fieldsByName;
    try {
      fieldsByName = matchFields(file, footer);
    } catch (IOException e) {
      throw ParquetFooter.createCorruptException(file.location(), e);
    }
    List<Integer> rowGroupIndexes = new ArrayList<>();
    for (int index = 0; index < footer.getMetadata().getRow_groupsSize(); index++) {
      RowGroup rowGroup = footer.getMetadata().getRow_groups().get(index);
      if (rowGroup.getNum_rows() > 0
          && file.selectsRowGroup(index, ParquetFooter.getOffset(rowGroup))
          && mayMatch(file, rowGroup, fieldsByName)) {
        rowGroupIndexes.add(index);
      }
    }
    if (rowGroupIndexes.isEmpty()) {
      return Optional.empty();
    }
    List<RowGroup> rowGroups =
        rowGroupIndexes.stream().map(footer.getMetadata().getRow_groups()::get).toList();
    List<FileSelection.CopiedField> fields = new ArrayList<>();
    List<GeneratedColumn> generatedColumns = new ArrayList<>();
    conversions
        .listNames()
        .forEach(
            name -> {
              ParquetField field = fieldsByName.get(SqlTypes.foldName(name));
              if (field != null) {
                fields.add(
                    conversions.addField(
                        name,
                        adaptField(file, field, rowGroups),
                        input.getDefault(name),
                        isTruncated(name, field)));
              } else {
                generateColumn(file, footer, name).ifPresent(generatedColumns::add);
              }
            });
    if (hasDeletes) {
      generatedColumns.add(conversions.addDeletedRows(deletedRows));
    }
    return Optional.of(
        new FileSelection(
            footer,
            rowGroupIndexes,
            fields,
            fields.isEmpty() && generatedColumns.isEmpty()
                ? List.of(PLACEHOLDER)
                : generatedColumns));
  }

  /** INT96 has no unit, so in an Iceberg table it has that of the column's type. */
  private boolean isTruncated(String name, ParquetField field) {
    return input.truncatesColumn(name)
        || (input.fieldMapping() != null && field.node().containsInt96());
  }

  private Optional<GeneratedColumn> generateColumn(
      InputFile file, ParquetFooter footer, String name) {
    if (name.equals(PinnedInput.ROW_INDEX_COLUMN)) {
      return Optional.of(
          conversions.addGeneratedColumn(name, copyName -> new SequenceColumn(copyName, 0, 1)));
    }
    String text = file.partitionValues().getOrDefault(name, input.getDefault(name).text());
    if (text != null || file.partitionValues().containsKey(name)) {
      return Optional.of(
          conversions.addGeneratedColumn(name, copyName -> new ConstantColumn(copyName, text)));
    }
    return footer
        .getWriterMetadata()
        .findRangeIndex()
        .filter(
            index ->
                input.fieldMapping() == null
                    && SqlTypes.foldName(index.name()).equals(SqlTypes.foldName(name)))
        .map(
            index ->
                conversions.addGeneratedColumn(
                    name, copyName -> new SequenceColumn(copyName, index.start(), index.step())));
  }

  private Map<String, ParquetField> matchFields(InputFile file, ParquetFooter footer)
      throws IOException {
    if (input.fieldMapping() != null) {
      input.fieldMapping().checkNestedPartitionFields(file, footer.getMetadata().getSchema());
    }
    Map<String, ParquetField> fieldsByName = new HashMap<>();
    for (ParquetField field : footer.getFields()) {
      String name =
          input.fieldMapping() == null
              ? field.getName()
              : input.fieldMapping().findName(field.node());
      // In Iceberg an identity partition value takes precedence over the name mapping.
      if (name == null
          || (input.fieldMapping() != null
              && field.node().id() == null
              && file.partitionValues().containsKey(name))) {
        continue;
      }
      if (fieldsByName.put(SqlTypes.foldName(name), field) != null) {
        throw new IOException("it has two columns named '" + name + "', ignoring case");
      }
    }
    return fieldsByName;
  }

  private boolean mayMatch(
      InputFile file, RowGroup rowGroup, Map<String, ParquetField> fieldsByName) {
    return predicate.mayMatch(
        column -> {
          ParquetField field = fieldsByName.get(SqlTypes.foldName(column.name()));
          return field == null ? file.getPartitionRange(column) : ValueRange.of(field, rowGroup);
        });
  }

  private ParquetField adaptField(InputFile file, ParquetField field, List<RowGroup> rowGroups) {
    FieldNode node =
        input.fieldMapping() == null
            ? field.node()
            : field.node().renameDescendants(input.fieldMapping()::getNestedName);
    Optional<String> problem = node.findProblem().or(() -> field.findEncodingProblem(rowGroups));
    if (problem.isPresent()) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' of %s %s", field.getName(), file.location(), problem.get());
    }
    return new ParquetField(
        defersTextValidation ? node.deferTextValidation() : node,
        field.firstLeafIndex(),
        field.leafCount());
  }
}
