package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.parquet.scan.ScanFunction;
import dev.stagewrite.parquet.scan.ScanRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;

/** Tests the scan function on pages that no writer produces. */
class MalformedPageTest extends InputTestBase {
  private static final String FILE_NAME = "flags.parquet";
  private static final int ROWS_PER_PAGE = 3;

  /** One run of three definition levels of 1. */
  private static final String LEVELS_HEX = "0601";

  /** The length of the runs, and one run of three times true. */
  private static final String VALUES_HEX = "020000000601";

  /** Writes a file with equal version 2 pages of run-length encoded booleans. */
  private void writePages(int pageCount, int levelBytes, String bodyHex) throws IOException {
    byte[] magic = "PAR1".getBytes(US_ASCII);
    byte[] body = HexFormat.of().parseHex(bodyHex);
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.writeBytes(magic);
    for (int index = 0; index < pageCount; index++) {
      Util.writePageHeader(
          new PageHeader(PageType.DATA_PAGE_V2, body.length, body.length)
              .setData_page_header_v2(
                  new DataPageHeaderV2(
                      ROWS_PER_PAGE, 0, ROWS_PER_PAGE, Encoding.RLE, levelBytes, 0)),
          file);
      file.writeBytes(body);
    }
    int footerOffset = file.size();
    Util.writeFileMetaData(
        createFooter(pageCount * ROWS_PER_PAGE, magic.length, footerOffset - magic.length), file);
    file.writeBytes(
        ByteBuffer.allocate(Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(file.size() - footerOffset)
            .array());
    file.writeBytes(magic);
    fixture.writeFile(FILE_NAME, file.toByteArray());
  }

  private static FileMetaData createFooter(int rowCount, int chunkOffset, int chunkBytes) {
    ColumnChunk chunk =
        new ColumnChunk(chunkOffset)
            .setMeta_data(
                new ColumnMetaData(
                    Type.BOOLEAN,
                    List.of(Encoding.RLE),
                    List.of("flag"),
                    CompressionCodec.UNCOMPRESSED,
                    rowCount,
                    chunkBytes,
                    chunkBytes,
                    chunkOffset));
    return new FileMetaData(
        2,
        List.of(
            new SchemaElement("row").setNum_children(1),
            new SchemaElement("flag")
                .setType(Type.BOOLEAN)
                .setRepetition_type(FieldRepetitionType.OPTIONAL)),
        rowCount,
        List.of(new RowGroup(List.of(chunk), chunkBytes, rowCount)));
  }

  private List<String> scanRows() {
    PinnedInput input = fixture.openInput(FILE_NAME).pinInput(List.of());
    List<String> rows = new ArrayList<>();
    try (FetchedInput fetched = fixture.fetcher.fetchInput(input, input.listColumnNames());
        ScanFunction function = new ScanFunction(fixture.engine)) {
      ScanRequest scan = ScanRequest.findScan(fetched, List.of()).orElseThrow();
      function.runWithFile(
          scan.file(), scan.filters(), () -> rows.addAll(fixture.queryRows(scan.formatSelect())));
    }
    return rows;
  }

  @Test
  void readsTheIntactPage() throws IOException {
    writePages(1, 2, LEVELS_HEX + VALUES_HEX);
    assertThat(scanRows()).containsExactly("true", "true", "true");
  }

  @Test
  void refusesRunValueAboveItsBitWidth() throws IOException {
    writePages(1, 2, LEVELS_HEX + "020000000602");
    assertInvalid(this::scanRows, FILE_NAME, "'flag'", "the value 2");
  }

  @Test
  void refusesLevelsLongerThanTheirPage() throws IOException {
    writePages(1, Integer.MAX_VALUE, LEVELS_HEX + VALUES_HEX);
    assertInvalid(this::scanRows, FILE_NAME, "'flag'", "2147483647 bytes of definition levels");
  }

  @Test
  void leavesFileWithTooManyPagesToDuckDb() throws IOException {
    writePages(200_001, 2, LEVELS_HEX + VALUES_HEX);
    PinnedInput input = fixture.openInput(FILE_NAME).pinInput(List.of());
    try (FetchedInput fetched = fixture.fetcher.fetchInput(input, input.listColumnNames())) {
      assertThat(ScanRequest.findScan(fetched, List.of())).isEmpty();
    }
  }
}
