package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.ParquetChecksums;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.encoder.EncodedFile;
import dev.stagewrite.parquet.encoder.FileOptions;
import dev.stagewrite.parquet.encoder.OutputTypes;
import dev.stagewrite.parquet.encoder.ResultWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** No damaged byte of a data file that Stagewrite wrote changes a result. */
class DataFileChecksumTest extends InputTestBase {
  private static final String SQL =
      "SELECT (hash(range) >> 1)::BIGINT AS id, nullif('s' || range %% 3, 's0') AS status, [range %% 2] AS flags FROM range(%s)";

  private Schema schema;

  @Test
  void everyFlippedBitIsDetectedOrLiesInMagicBytes() throws IOException {
    byte[] content = encodeFile(20);
    PinnedInput input = pinFile(content, null);
    List<String> expected = fixture.readRows(input);
    int footerOffset = findFooterOffset(content);

    for (int offset = 0; offset < content.length; offset++) {
      flipBit(content, offset);
      if (offset < 4 || (offset >= footerOffset - 8 && offset < footerOffset)) {
        assertThat(fixture.readRows(input)).isEqualTo(expected);
      } else {
        assertInvalid(() -> fixture.readRows(input), "0.parquet");
      }
    }
  }

  @Test
  void pagesHaveChecksumsThatAnotherReaderCanVerify() throws IOException {
    byte[] content = removeBlock(encodeFile(1000));
    PinnedInput input = pinFile(content, null);
    assertThat(fixture.readRows(input)).hasSize(1000);

    flipBit(content, 500);
    assertInvalid(
        () -> fixture.readRows(input), "a page of column [id] does not match its checksum");
  }

  @Test
  void blockOfFinishedFileEqualsThatOfTheEncoder() throws IOException {
    byte[] content = encodeFile(1000);

    assertThat(ParquetChecksums.addChecksums(Payload.of(removeBlock(content))).openStream())
        .hasBinaryContent(content);
  }

  @Test
  void fileWithoutBlockIsVerifiedByItsManifestChecksum() throws IOException {
    byte[] content = removeBlock(encodeFile(100_000));
    PinnedInput input = pinFile(content, Payload.of(content).getCrc32c());

    flipBit(content, content.length - 20);
    assertThatThrownBy(() -> fixture.readRows(input)).hasMessageContaining("0.parquet");
    flipBit(content, 500);
    assertThatThrownBy(() -> fixture.readRows(input)).hasMessageContaining("it has crc32c=");
    fixture.writeFile("0.parquet", content);
    assertThat(fixture.readRows(input)).hasSize(100_000);
    // The footer is now cached, with the checksums of the chunks.
    flipBit(content, 500);
    assertInvalid(
        () -> fixture.readRows(input), "a chunk of column [id] does not match its checksum");
  }

  private byte[] encodeFile(int rowCount) throws IOException {
    String sql = SQL.formatted(rowCount);
    PartitionSpec spec =
        SchemaAssigner.assignDefinition(
                OutputTypes.toSchema(fixture.engine, sql),
                List.of(),
                WriteMode.OVERWRITE,
                Optional.empty())
            .parseSpec();
    schema = spec.schema();
    List<EncodedFile> files = new ArrayList<>();
    ResultWriter.encodeResult(fixture.engine, sql, FileOptions.of(spec, 1 << 27), files::add);
    return files.get(0).payload().openStream().readAllBytes();
  }

  private PinnedInput pinFile(byte[] content, @Nullable Integer crc32c) throws IOException {
    Location location = Location.of(fixture.writeFile("0.parquet", content));
    return PinnedInput.ofIceberg(
        "t",
        schema,
        List.of(
            new InputFile(
                location,
                content.length,
                null,
                Map.of(),
                null,
                null,
                List.of(),
                null,
                null,
                crc32c,
                null)));
  }

  private void flipBit(byte[] content, int offset) throws IOException {
    byte[] damaged = content.clone();
    damaged[offset] ^= (byte) (1 << (offset % 8));
    fixture.writeFile("0.parquet", damaged);
  }

  private static int findFooterOffset(byte[] content) {
    return content.length
        - 8
        - ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN).getInt(content.length - 8);
  }

  private static byte[] removeBlock(byte[] content) {
    int footerOffset = findFooterOffset(content);
    int chunkCount =
        ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN).getInt(footerOffset - 12);
    int blockBytes = ParquetChecksums.FIXED_BYTES + Integer.BYTES * chunkCount;
    return ByteBuffer.allocate(content.length - blockBytes)
        .put(content, 0, footerOffset - blockBytes)
        .put(content, footerOffset, content.length - footerOffset)
        .array();
  }
}
