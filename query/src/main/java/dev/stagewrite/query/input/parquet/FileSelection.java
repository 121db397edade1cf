package dev.stagewrite.query.input.parquet;

import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;

/**
 * The part of one Parquet object that a query needs.
 *
 * @param fields the columns to copy, under the names that they get in the copy
 * @param constants the columns to add; there is at least one field or constant
 */
public record FileSelection(
    ParquetFooter footer,
    List<RowGroup> rowGroups,
    List<ParquetField> fields,
    List<ConstantColumn> constants) {
  /** Returns the schema of the copy. */
  public List<SchemaElement> getSchema() {
    List<SchemaElement> schema = new ArrayList<>();
    schema.add(new SchemaElement("schema").setNum_children(fields.size() + constants.size()));
    fields.forEach(field -> schema.addAll(field.elements()));
    constants.forEach(constant -> schema.add(constant.toElement()));
    return schema;
  }
}
