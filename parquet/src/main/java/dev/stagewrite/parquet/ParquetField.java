package dev.stagewrite.parquet;

import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Type;

/**
 * A top-level column of a Parquet file.
 *
 * @param firstLeafIndex the index of its first chunk in each row group
 */
public record ParquetField(FieldNode node, int firstLeafIndex, int leafCount) {
  public String getName() {
    return node.name();
  }

  /**
   * Returns why no reader can decode it in one of {@code rowGroups}. A query can read a struct's
   * other fields, so every leaf must be undecodable.
   */
  public Optional<String> findEncodingProblem(List<RowGroup> rowGroups) {
    for (RowGroup rowGroup : rowGroups) {
      if (leafCount > 0
          && rowGroup.getNum_rows() > 0
          && rowGroup.getColumns().subList(firstLeafIndex, firstLeafIndex + leafCount).stream()
              .allMatch(chunk -> isUndecodable(chunk.getMeta_data()))) {
        return Optional.of(
            "has the encoding BYTE_STREAM_SPLIT, which is not supported for the physical type FIXED_LEN_BYTE_ARRAY. Write the column with another encoding");
      }
    }
    return Optional.empty();
  }

  private static boolean isUndecodable(ColumnMetaData chunk) {
    return chunk.getType() == Type.FIXED_LEN_BYTE_ARRAY
        && chunk.getEncodings().contains(Encoding.BYTE_STREAM_SPLIT)
        && (!chunk.isSetStatistics()
            || chunk.getStatistics().getNull_count() < chunk.getNum_values());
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
