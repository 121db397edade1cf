package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/** Inspects the data files of a table. */
final class LayoutAssertions {
  private LayoutAssertions() {}

  static void assertClusteredByK(Table table) {
    int fieldId = loadMetadata(table).schema().findField("k").fieldId();
    Function<Map<Integer, ByteBuffer>, Long> decode =
        bounds -> Conversions.fromByteBuffer(Types.LongType.get(), bounds.get(fieldId));
    assertThat(listFiles(table)).hasSizeGreaterThan(3);
    for (List<DataFile> files : groupByPartition(listFiles(table)).values()) {
      assertThat(
              files.stream()
                  .map(
                      file ->
                          List.of(
                              decode.apply(file.lowerBounds()), decode.apply(file.upperBounds())))
                  .sorted(Comparator.comparingLong(range -> range.get(0) + range.get(1)))
                  .flatMap(List::stream))
          .isSorted();
    }
  }

  static Map<String, List<DataFile>> groupByPartition(List<DataFile> files) {
    return files.stream().collect(Collectors.groupingBy(file -> file.partition().toString()));
  }

  static TableMetadata loadMetadata(Table table) {
    return table.loadHead().metadata();
  }

  static List<DataFile> listFiles(Table table) {
    TableMetadata metadata = loadMetadata(table);
    return SnapshotFiles.mapDataFiles(
        table.getEnvironment(), metadata, metadata.currentSnapshot(), DataFile::copy);
  }
}
