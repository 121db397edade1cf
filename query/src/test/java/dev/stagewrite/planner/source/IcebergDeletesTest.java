package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.engine.Sql;
import dev.stagewrite.input.PinnedInput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.deletes.Deletes;
import org.apache.iceberg.io.CloseableIterable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Position deletes, equality deletes and deletion vectors, with their scopes. */
class IcebergDeletesTest extends IcebergTestBase {
  private static final String FIRST_DAY = "day=2027-01-01";
  private static final String SECOND_DAY = "day=2027-01-02";

  private int fileCount;

  private Path writeFile(String sql, String fieldIds) throws IOException {
    return fixture.writeParquet(
        "table/data/" + fileCount++ + ".parquet",
        sql,
        "FIELD_IDS " + fieldIds,
        "ROW_GROUP_SIZE 2048");
  }

  private Path appendIds(String partition, String idsSql) throws IOException {
    Path path =
        writeFile(
            "SELECT id::INT AS id, 'n' || id AS name FROM unnest(" + idsSql + ") ids(id)",
            "{id: 1, name: 2}");
    appendFile(path, DataFiles.builder(table.spec()).withPartitionPath(partition));
    return path;
  }

  private void addDeletes(Path path, String partition, UnaryOperator<FileMetadata.Builder> describe)
      throws IOException {
    FileMetadata.Builder builder =
        FileMetadata.deleteFileBuilder(table.spec())
            .withPath(path.toString())
            .withFileSizeInBytes(Files.size(path))
            .withRecordCount(1)
            .withPartitionPath(partition);
    table.newRowDelta().addDeletes(describe.apply(builder).build()).commit();
  }

  private List<String> readIds() throws IOException {
    PinnedInput input = exportTable().pinInput(List.of());
    return fixture.readRows(input, Set.of("id"), "SELECT id FROM t");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void appliesPositionsToEachSplitOfTheirFileOnly(int formatVersion) throws IOException {
    createTable(table.spec(), formatVersion);
    Path data = appendIds(FIRST_DAY, "range(5000)");
    appendIds(FIRST_DAY, "[5000]");
    List<Long> positions = List.of(0L, 2047L, 2048L, 4999L);
    if (formatVersion == 2) {
      addDeletes(
          writeFile(
              "SELECT "
                  + Sql.quoteLiteral(data)
                  + " AS file_path, unnest("
                  + positions
                  + ")::BIGINT AS pos",
              "{file_path: 2147483546, pos: 2147483545}"),
          FIRST_DAY,
          FileMetadata.Builder::ofPositionDeletes);
    } else {
      byte[] vector =
          Deletes.toPositionIndex(CloseableIterable.withNoopClose(positions)).serialize().array();
      addDeletes(
          fixture.writeFile(
              "table/data/0.puffin", ByteBuffer.allocate(4 + vector.length).put(4, vector).array()),
          FIRST_DAY,
          builder ->
              builder
                  .ofPositionDeletes()
                  .withRecordCount(positions.size())
                  .withReferencedDataFile(data.toString())
                  .withContentOffset(4)
                  .withContentSizeInBytes(vector.length));
    }
    List<String> expected =
        LongStream.rangeClosed(0, 5000)
            .filter(id -> !positions.contains(id))
            .mapToObj(String::valueOf)
            .toList();
    assertThat(readIds()).isEqualTo(expected);
    PinnedInput input = exportTable().pinInput(List.of());
    assertThat(fixture.readRows(input, Set.of(), "SELECT count(*) FROM t")).containsExactly("4997");
    assertThat(
            fixture.readRows(
                input.withFiles(List.of(input.files().get(0).withRowGroups(1, 2))),
                Set.of("id"),
                "SELECT min(id), max(id) FROM t"))
        .containsExactly("2049|4998");
  }

  @Test
  void appliesEqualityDeletesToOlderRowsOfTheirPartition() throws IOException {
    appendIds(FIRST_DAY, "[1, NULL, 2, 3]");
    appendIds(SECOND_DAY, "[1, 4]");
    addDeletes(
        writeFile("SELECT unnest([1, NULL]) AS id", "{id: 1}"),
        FIRST_DAY,
        builder -> builder.ofEqualityDeletes(1));
    appendIds(FIRST_DAY, "[1, 3]");
    addDeletes(
        writeFile("SELECT 3 AS id", "{id: 1}"), FIRST_DAY, builder -> builder.ofEqualityDeletes(1));
    addDeletes(
        writeFile("SELECT unnest([2, 4]) AS id", "{id: 1}"),
        SECOND_DAY,
        builder -> builder.ofEqualityDeletes(1));
    assertThat(readIds()).containsExactly("2", "1", "1");
  }

  @Test
  void appliesUnpartitionedEqualityDeletesByDroppedColumnToAllPartitions() throws IOException {
    appendIds(FIRST_DAY, "[1, 2]");
    appendIds(SECOND_DAY, "[1, 3]");
    table.updateSpec().removeField("day").commit();
    addDeletes(
        writeFile("SELECT 'n1' AS name", "{name: 2}"), "", builder -> builder.ofEqualityDeletes(2));
    table.updateSchema().deleteColumn("name").commit();
    assertThat(readIds()).containsExactly("2", "3");
  }

  @Test
  void refusesTruncatedDeleteManifest() throws IOException {
    appendIds(FIRST_DAY, "[1]");
    addDeletes(
        writeFile("SELECT 1 AS id", "{id: 1}"), FIRST_DAY, builder -> builder.ofEqualityDeletes(1));
    exportTable();
    Path manifest = Path.of(table.currentSnapshot().deleteManifests(table.io()).get(0).path());
    byte[] content = Files.readAllBytes(manifest);
    Files.write(manifest, Arrays.copyOf(content, content.length - 30));
    assertInvalid(() -> fixture.readRows(METADATA_FILE), manifest.getFileName().toString());
  }
}
