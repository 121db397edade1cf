package dev.stagewrite.query.input;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.input.parquet.ConstantColumn;
import dev.stagewrite.query.input.parquet.FileSelection;
import dev.stagewrite.query.input.parquet.ParquetField;
import dev.stagewrite.query.input.parquet.ParquetFooter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;

/** Matches the columns of each file with those of its input, and selects the row groups to read. */
final class FileSelector {
  /** Carries the row count of a file that has none of the needed columns. */
  private static final ConstantColumn PLACEHOLDER =
      new ConstantColumn("stagewrite_placeholder", null);

  private final PinnedInput input;
  private final Set<String> columnNames;
  private final List<RangeFilter> filters;

  FileSelector(PinnedInput input, Set<String> columnNames) {
    this.input = input;
    this.columnNames = columnNames;
    this.filters = RangeFilter.parseFilters(input.filters(), input.columns());
  }

  FileSelection selectParts(InputFile file, ParquetFooter footer) {
    Map<String, ParquetField> fieldsByName;
    try {
      fieldsByName = matchFields(file, footer);
    } catch (IOException e) {
      throw ParquetFooter.createCorruptException(file.location(), e);
    }
    List<ParquetField> fields = new ArrayList<>();
    List<ConstantColumn> constants = new ArrayList<>();
    for (Column column : input.columns()) {
      if (columnNames.contains(column.name())) {
        ParquetField field = fieldsByName.get(SqlTypes.foldName(column.name()));
        if (field != null) {
          checkPrecision(file, field);
          fields.add(adaptField(field, column));
        } else if (file.partitionValues().containsKey(column.name())) {
          constants.add(
              new ConstantColumn(column.name(), file.partitionValues().get(column.name())));
        }
      }
    }
    List<RowGroup> rowGroups = new ArrayList<>();
    for (int index = 0; index < footer.getMetadata().getRow_groupsSize(); index++) {
      RowGroup rowGroup = footer.getMetadata().getRow_groups().get(index);
      if (rowGroup.getNum_rows() > 0
          && file.selectsRowGroup(index, ParquetFooter.getOffset(rowGroup))
          && mayMatch(rowGroup, fieldsByName)) {
        rowGroups.add(rowGroup);
      }
    }
    return new FileSelection(
        footer,
        rowGroups,
        fields,
        fields.isEmpty() && constants.isEmpty() ? List.of(PLACEHOLDER) : constants);
  }

  /** DuckDB would round a wider decimal to a DOUBLE. */
  private static void checkPrecision(InputFile file, ParquetField field) {
    for (SchemaElement element : field.elements()) {
      if (element.getPrecision() > Column.MAXIMUM_DECIMAL_PRECISION) {
        throw StagewriteException.ofInvalidInput(
            "Column '%s' of %s is a decimal with precision=%d; at most %d digits can be read without loss",
            field.getRoot().getName(),
            file.location(),
            element.getPrecision(),
            Column.MAXIMUM_DECIMAL_PRECISION);
      }
    }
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
              ? field.getRoot().getName()
              : input.fieldMapping().findName(field.getRoot());
      // In Iceberg an identity partition value takes precedence over the name mapping.
      if (name == null
          || (input.fieldMapping() != null
              && !field.getRoot().isSetField_id()
              && file.partitionValues().containsKey(name))) {
        continue;
      }
      if (fieldsByName.put(SqlTypes.foldName(name), field) != null) {
        throw new IOException("it has two columns named '" + name + "', ignoring case");
      }
    }
    return fieldsByName;
  }

  private boolean mayMatch(RowGroup rowGroup, Map<String, ParquetField> fieldsByName) {
    for (RangeFilter filter : filters) {
      ParquetField field = fieldsByName.get(SqlTypes.foldName(filter.column().name()));
      if (field != null && !filter.mayMatch(ValueRange.of(field, rowGroup))) {
        return false;
      }
    }
    return true;
  }

  private ParquetField adaptField(ParquetField field, Column column) {
    List<SchemaElement> elements = new ArrayList<>();
    for (SchemaElement element : field.elements()) {
      SchemaElement copy = element.deepCopy();
      if (elements.isEmpty()) {
        copy.setName(column.name());
      } else if (input.fieldMapping() != null) {
        copy.setName(input.fieldMapping().getNestedName(element));
      }
      copy.unsetField_id();
      elements.add(copy);
    }
    ParquetField adapted = new ParquetField(elements, field.firstLeafIndex(), field.leafCount());
    if (input.fieldMapping() != null) {
      IcebergAnnotations.annotateLeaves(adapted, column.type());
    }
    return adapted;
  }

  /** Returns, for each needed column of the input, the expression that computes it from a copy. */
  Map<String, String> formatConversions(FileSelection selection) {
    Map<String, String> expressions = new HashMap<>();
    selection
        .constants()
        .forEach(
            constant -> expressions.put(constant.name(), Sql.quoteIdentifier(constant.name())));
    Map<String, ParquetField> fields = new HashMap<>();
    selection.fields().forEach(field -> fields.put(field.getRoot().getName(), field));
    Map<String, String> conversions = new LinkedHashMap<>();
    for (Column column : input.columns()) {
      if (columnNames.contains(column.name())) {
        ParquetField field = fields.get(column.name());
        conversions.put(
            column.name(),
            "CAST("
                + (field == null
                    ? expressions.getOrDefault(column.name(), "NULL")
                    : formatValue(field, column))
                + " AS "
                + column.type()
                + ")");
      }
    }
    return conversions;
  }

  /** A cast of an instant to a timestamp would apply the time zone. */
  private String formatValue(ParquetField field, Column column) {
    if (input.fieldMapping() != null) {
      return IcebergAnnotations.formatValue(field, column);
    }
    SchemaElement element = field.getRoot();
    String value = Sql.quoteIdentifier(column.name());
    boolean isInstant =
        element.isSetLogicalType()
            && element.getLogicalType().isSetTIMESTAMP()
            && element.getLogicalType().getTIMESTAMP().isIsAdjustedToUTC();
    return isInstant && column.type().equals("TIMESTAMP")
        ? "make_timestamp(epoch_us(" + value + "))"
        : value;
  }
}
