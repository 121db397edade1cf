package dev.stagewrite.query.parquet;

/**
 * A top-level column of a Parquet file.
 *
 * @param firstLeafIndex the index of its first chunk in each row group
 */
public record ParquetField(FieldNode node, int firstLeafIndex, int leafCount) {
  public String getName() {
    return node.name();
  }
}
