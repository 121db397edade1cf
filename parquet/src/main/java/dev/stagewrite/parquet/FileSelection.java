package dev.stagewrite.parquet;

import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.SchemaElement;

/**
 * The part of one Parquet object that a query needs.
 *
 * @param rowGroupIndexes the row groups to copy, in ascending order
 * @param generatedColumns the columns to add; there is at least one field or generated column
 */
public record FileSelection(
    ParquetFooter footer,
    List<Integer> rowGroupIndexes,
    List<CopiedField> fields,
    List<GeneratedColumn> generatedColumns) {
  /** A column of the source, and its schema in the copy. */
  public record CopiedField(ParquetField field, List<SchemaElement> elements) {}

  /** Returns the schema of the copy. */
  public List<SchemaElement> getSchema() {
    List<SchemaElement> schema = new ArrayList<>();
    schema.add(
        new SchemaElement("schema").setNum_children(fields.size() + generatedColumns.size()));
    fields.forEach(copy -> schema.addAll(copy.elements()));
    generatedColumns.forEach(column -> schema.add(column.toElement()));
    return schema;
  }
}
