package dev.stagewrite.query.parquet;

import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.RowGroup;

/**
 * A top-level column of a Parquet file.
 *
 * @param firstLeafIndex the index of its first chunk in each row group
 */
public record ParquetField(FieldNode node, int firstLeafIndex, int leafCount) {
  public String getName() {
    return node.name();
  }

  /** Returns whether the statistics show a time with digits below a microsecond, at any depth. */
  public boolean hasSubmicrosecondBound(List<RowGroup> rowGroups) {
    List<LeafType> leaves = new ArrayList<>();
    node.forEachLeaf(leaves::add);
    return IntStream.range(0, leaves.size())
        .filter(index -> leaves.get(index).hasNanosecondUnit())
        .boxed()
        .flatMap(
            index ->
                rowGroups.stream().map(group -> group.getColumns().get(firstLeafIndex + index)))
        .map(chunk -> chunk.getMeta_data().getStatistics())
        .filter(Objects::nonNull)
        .flatMap(
            statistics ->
                Stream.of(statistics.bufferForMin_value(), statistics.bufferForMax_value()))
        .filter(bound -> bound != null && bound.remaining() == Long.BYTES)
        .anyMatch(bound -> bound.order(ByteOrder.LITTLE_ENDIAN).getLong() % 1000 != 0);
  }
}
