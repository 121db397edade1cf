package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static dev.stagewrite.planner.source.InputFixture.createFilter;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.parquet.ParquetFooter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;

/** Page headers and statistics are checked before a reader relies on them. */
class ParquetPageTest extends InputTestBase {
  @Test
  void readsNanThatTheBoundsOmit() throws IOException {
    byte[] bound = ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).putDouble(1).array();
    Path path = fixture.writeParquet("in.parquet", "SELECT unnest([1, 'nan'::DOUBLE]) AS x");
    FileMetaData metadata = readMetadata(path);
    metadata
        .getRow_groups()
        .get(0)
        .getColumns()
        .get(0)
        .getMeta_data()
        .setStatistics(new Statistics().setMin_value(bound).setMax_value(bound).setNull_count(0));
    InputFixture.writeWithFooter(path, Files.readAllBytes(path), metadata);
    InputSource source = fixture.openInput("in.parquet");
    assertThat(
            fixture.readRows(
                source.pinInput(List.of(createFilter("x", "GT", "5.0"))),
                Set.of("x"),
                "FROM t WHERE x > 5"))
        .containsExactly("nan");
    assertThat(source.pinInput(List.of(createFilter("x", "LT", "0.5"))).files()).isEmpty();
  }

  @Test
  void checksPageChecksums() throws IOException {
    Path path =
        fixture.writeParquet(
            "in.parquet", "SELECT 1000 + range AS x FROM range(100)", "COMPRESSION uncompressed");
    FileMetaData metadata = readMetadata(path);
    ColumnMetaData column = metadata.getRow_groups().get(0).getColumns().get(0).getMeta_data();
    InputStream input = new ByteArrayInputStream(Files.readAllBytes(path));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(input.readNBytes(4));
    PageHeader header = Util.readPageHeader(input);
    byte[] page = input.readNBytes(header.getCompressed_page_size());
    CRC32 checksum = new CRC32();
    checksum.update(page);
    Util.writePageHeader(header.setCrc((int) checksum.getValue()), output);
    output.write(page);
    column.setTotal_compressed_size(output.size() - 4);
    byte[] content = output.toByteArray();
    InputFixture.writeWithFooter(path, content, metadata);
    assertThat(fixture.readRows("in.parquet")).hasSize(100).endsWith("1099");
    content[content.length - 8] ^= 1;
    InputFixture.writeWithFooter(path, content, metadata);
    assertInvalid(() -> fixture.readRows("in.parquet"), "in.parquet", "checksum");
  }

  @Test
  void ignoresDeprecatedBoundsOfChunksAndPages() throws IOException {
    // The lengths cover the header size at which a Thrift length prefix grows.
    for (int length = 115; length < 130; length++) {
      String maximum = "Z".repeat(length);
      Statistics signedBounds =
          new Statistics().setMin("Łódź".getBytes(UTF_8)).setMax(maximum.getBytes(UTF_8));
      writeEditedPage(
          "SELECT unnest(['Łódź', 'Bern', '" + maximum + "']) AS city",
          (header, column) -> {
            header.getData_page_header().setStatistics(signedBounds);
            column.setStatistics(signedBounds);
          });
      assertThat(fixture.queryInput("in.parquet", "FROM t WHERE city = 'Bern'"))
          .containsExactly("Bern");
    }
  }

  @Test
  void refusesPagesThatWouldBeDecodedFromBytesBeyondTheirChunk() throws IOException {
    writeEditedPage(
        "FROM range(100)",
        (header, column) -> header.setCompressed_page_size(header.getCompressed_page_size() + 8));
    assertInvalid(() -> fixture.readRows("in.parquet"), "in.parquet", "past its chunk");
    writeEditedPage(
        "FROM range(100)", (header, column) -> header.getData_page_header().setNum_values(50));
    assertInvalid(() -> fixture.readRows("in.parquet"), "in.parquet", "50 values");
  }

  /** Writes one uncompressed page of {@code sql}, after {@code editor} changed its metadata. */
  private void writeEditedPage(String sql, BiConsumer<PageHeader, ColumnMetaData> editor)
      throws IOException {
    Path path =
        fixture.writeParquet(
            "in.parquet", sql, "COMPRESSION uncompressed", "DICTIONARY_SIZE_LIMIT 0");
    FileMetaData metadata = readMetadata(path);
    ColumnMetaData column = metadata.getRow_groups().get(0).getColumns().get(0).getMeta_data();
    InputStream input = new ByteArrayInputStream(Files.readAllBytes(path));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(input.readNBytes(4));
    PageHeader header = Util.readPageHeader(input);
    byte[] page = input.readNBytes(header.getCompressed_page_size());
    editor.accept(header, column);
    Util.writePageHeader(header, output);
    output.write(page);
    column.setTotal_compressed_size(output.size() - 4);
    InputFixture.writeWithFooter(path, output.toByteArray(), metadata);
  }

  private FileMetaData readMetadata(Path path) throws IOException {
    return ParquetFooter.read(
            fixture.environment.store(), Location.of(path), null, Files.size(path))
        .getMetadata();
  }
}
