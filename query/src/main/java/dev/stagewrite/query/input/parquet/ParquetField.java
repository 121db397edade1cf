package dev.stagewrite.query.input.parquet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.SchemaElement;

/**
 * A top-level column of a Parquet schema.
 *
 * @param elements the column and its descendants, depth first
 * @param firstLeafIndex the index of its first chunk in each row group
 */
public record ParquetField(List<SchemaElement> elements, int firstLeafIndex, int leafCount) {
  /** Returns the top-level columns of a footer's schema, and names those that have no name. */
  static List<ParquetField> listFields(List<SchemaElement> schema) throws IOException {
    List<ParquetField> fields = new ArrayList<>();
    int leafIndex = 0;
    for (int start = 1; start < schema.size(); ) {
      int end = start;
      int leafCount = 0;
      for (long pendingCount = 1; pendingCount > 0; end++) {
        if (end == schema.size() || schema.get(end).getNum_children() < 0) {
          throw new IOException("its schema is malformed");
        }
        pendingCount += schema.get(end).getNum_children() - 1L;
        leafCount += schema.get(end).getNum_children() == 0 ? 1 : 0;
      }
      if (schema.get(start).getName().isEmpty()) {
        // DuckDB gives an unnamed column this name, and columns are matched by name.
        schema.get(start).setName("C" + fields.size());
      }
      fields.add(new ParquetField(schema.subList(start, end), leafIndex, leafCount));
      leafIndex += leafCount;
      start = end;
    }
    return fields;
  }

  /** Returns the element of the column itself. */
  public SchemaElement getRoot() {
    return elements.get(0);
  }
}
