package dev.stagewrite.parquet.encoder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.FileMetrics;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ResultWriterTest {
  private final OutputFixture fixture = new OutputFixture();

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  private static PartitionSpec createSpec(Types.NestedField... fields) {
    return PartitionSpec.builderFor(new Schema(fields)).build();
  }

  private FileMetrics.Column encodeStatistics(String values) {
    return fixture
        .encodeFiles("SELECT unnest(" + values + ") AS v")
        .get(0)
        .metrics()
        .columns()
        .get(0);
  }

  private static <T> T decodeValue(Type type, ByteBuffer value) {
    return Conversions.fromByteBuffer(type, value);
  }

  @Test
  void writesNoFileForAnEmptyResult() {
    assertThat(fixture.encodeFiles("SELECT 1 AS v WHERE false")).isEmpty();
  }

  @Test
  void failsWhenTheQueryFailsAfterItsFirstChunks() {
    String sql =
        "SELECT CASE WHEN i = 1500000 THEN error('late failure') ELSE i END AS v FROM range(2000000) r(i)";
    assertThatThrownBy(() -> fixture.encodeFiles(sql))
        .isInstanceOf(StagewriteException.class)
        .hasMessageContaining("late failure");
    assertThat(fixture.encodeFiles("SELECT 1 AS v")).hasSize(1);
  }

  @Test
  void failsWhenTheQueryIsCancelledAfterItsFirstFile() {
    String sql = "SELECT hash(i)::VARCHAR AS v FROM range(1000000000000) r(i)";
    assertThatThrownBy(
            () ->
                ResultWriter.encodeResult(
                    fixture.engine,
                    sql,
                    FileOptions.of(fixture.startSpec(sql).build(), 100_000),
                    file -> fixture.engine.cancel()))
        .isInstanceOf(StagewriteException.class);
  }

  @Test
  void matchesColumnsByNameWidensThemAndFillsMissingOnes() {
    PartitionSpec spec =
        createSpec(
            optional(7, "missing", Types.ListType.ofOptional(20, Types.StringType.get())),
            required(3, "id", Types.LongType.get()),
            optional(5, "amount", Types.DecimalType.of(30, 1)),
            optional(6, "ratio", Types.DoubleType.get()),
            optional(8, "note", Types.StringType.get()),
            optional(
                9,
                "address",
                Types.StructType.of(
                    optional(11, "city", Types.StringType.get()),
                    optional(10, "code", Types.LongType.get()))));
    List<EncodedFile> files =
        fixture.encodeFiles(
            "SELECT {'code': 4} AS address, NULL AS note, 0.5::FLOAT AS ratio, -1.5 AS amount, -1 AS \"ID\"",
            spec);
    fixture.assertSameRows(
        files,
        "SELECT NULL AS missing, -1 AS id, -1.5 AS amount, 0.5::DOUBLE AS ratio, NULL AS note, {'city': NULL, 'code': 4} AS address");
    assertThat(
            fixture.queryTexts(
                "SELECT field_id FROM parquet_schema("
                    + fixture.saveFiles(files)
                    + ") WHERE field_id > 0"))
        .containsExactly("7", "20", "3", "5", "6", "8", "9", "11", "10");
  }

  @Test
  void refusesAResultThatDoesNotFitTheSchema() {
    PartitionSpec spec =
        createSpec(
            required(1, "id", Types.IntegerType.get()),
            optional(2, "digest", Types.FixedType.ofLength(2)));
    Map.of(
            "NULL::INT AS id",
            "Column 'id' is required",
            "'ab'::BLOB AS digest",
            "Column 'id' is required",
            "1::DOUBLE AS id",
            "Column 'id' has type double",
            "[1] AS id",
            "Column 'id' has type list",
            "1 AS id, 2 AS extra",
            "Column 'extra' is not in the job's schema",
            "1 AS id, 'abc'::BLOB AS digest",
            "Column 'digest' has a value of 3 bytes")
        .forEach(
            (columns, expected) ->
                assertThatThrownBy(() -> fixture.encodeFiles("SELECT " + columns, spec))
                    .hasMessageContaining(expected));
  }

  @Test
  void omitsBoundsWithNanAndWidensZeroBounds() {
    assertThat(encodeStatistics("[1, 'nan'::DOUBLE, NULL, 'nan'::DOUBLE]"))
        .extracting("valueCount", "nullCount", "nanCount", "lowerBound", "upperBound")
        .containsExactly(4L, 1L, 2L, null, null);
    for (String zero : List.of("0.0", "-0.0")) {
      FileMetrics.Column column = encodeStatistics("['" + zero + "'::DOUBLE]");
      assertThat(List.of(column.lowerBound(), column.upperBound()))
          .map(bound -> decodeValue(Types.DoubleType.get(), bound).toString())
          .containsExactly("-0.0", "0.0");
    }
  }

  @Test
  void truncatesStringBoundsOutwards() {
    FileMetrics.Column column = encodeStatistics("[repeat('😀', 40), repeat('é', 40), chr(65533)]");
    assertThat(UTF_8.decode(column.lowerBound()).toString()).isEqualTo("é".repeat(16));
    assertThat(UTF_8.decode(column.upperBound()).toString()).isEqualTo("😀".repeat(15) + "😁");
    assertThat(encodeStatistics("[repeat(chr(1114111), 40)]").upperBound()).isNull();
    assertThat(encodeStatistics("[unhex(repeat('ff', 40))]").upperBound()).isNull();
    assertThat(UTF_8.decode(encodeStatistics("[repeat(chr(55295), 40)]").upperBound()).toString())
        .isEqualTo("\ud7ff".repeat(15) + "\ue000");
  }

  @Test
  void boundsAndPartitionsOfStringsWithLongCommonPrefix() {
    FileMetrics.Column column = encodeStatistics("[repeat('€', 1000) || x FOR x IN ['b', 'a']]");
    assertThat(UTF_8.decode(column.lowerBound()).toString()).isEqualTo("€".repeat(16));
    assertThat(UTF_8.decode(column.upperBound()).toString()).isEqualTo("€".repeat(15) + "₭");
    String sql = "SELECT repeat('x', 2000) || i AS v FROM range(2) r(i)";
    assertThat(fixture.encodeFiles(sql, fixture.startSpec(sql).identity("v").build())).hasSize(2);
  }

  @Test
  void keepsNestedValuesOfChunkWithAdjacentLargeRows() {
    String sql =
        "SELECT i, if(i % 3 = 0, NULL, {'l': if(i % 5 = 0, NULL, [repeat(i::VARCHAR, if(i BETWEEN 70 AND 79, 2000000, 1)), NULL]), 'e': []::VARCHAR[], 'm': MAP {i: 'x'}}) AS v FROM range(300) r(i)";
    fixture.assertSameRows(fixture.encodeFiles(sql), sql);
  }

  @Test
  void finishesFilesAtTheTargetSize() {
    String sql = "SELECT i, md5(i::VARCHAR) AS v FROM range(100000) r(i)";
    List<EncodedFile> files = fixture.encodeFiles(sql, fixture.startSpec(sql).build(), 200_000);
    assertThat(files.subList(0, files.size() - 2))
        .hasSizeGreaterThan(5)
        .allSatisfy(
            file -> assertThat(file.payload().getSizeBytes()).isBetween(150_000L, 250_000L));
    fixture.assertSameRows(files, sql);
  }

  @Test
  void writesNoSmallRemainder() {
    for (int rowCount = 12_000; rowCount < 30_000; rowCount += 1500) {
      String sql = "SELECT md5(i::VARCHAR) AS v FROM range(" + rowCount + ") r(i)";
      assertThat(fixture.encodeFiles(sql, fixture.startSpec(sql).build(), 200_000))
          .allSatisfy(
              file -> assertThat(file.payload().getSizeBytes()).isBetween(90_000L, 250_000L));
    }
  }

  @Test
  void writesValuesLargerThanAPage() {
    String sql = "SELECT i, repeat(md5(i::VARCHAR), 100000) AS v FROM range(6) r(i)";
    fixture.assertSameRows(fixture.encodeFiles(sql), sql);
  }

  @Test
  void reportsTheOffsetOfEachRowGroup() {
    List<EncodedFile> files = fixture.encodeFiles("SELECT i % 7 AS v FROM range(2200000) r(i)");
    assertThat(files.get(0).metrics().splitOffsets())
        .hasSize(3)
        .map(String::valueOf)
        .isEqualTo(
            fixture.queryTexts(
                "SELECT dictionary_page_offset FROM parquet_metadata("
                    + fixture.saveFiles(files)
                    + ")"));
  }

  @Test
  void writesOneFileForEachOfThousandsOfPartitions() {
    String sql =
        "SELECT i, {'name': 'a/b=' || i % 1000} AS s, nullif(i % 3, 0) AS n FROM range(30000) r(i)";
    List<EncodedFile> files =
        fixture.encodeFiles(sql, fixture.startSpec(sql).identity("s.name").identity("n").build());
    assertThat(files).hasSize(3000).map(file -> file.metrics().partition()).doesNotHaveDuplicates();
    assertThat(files)
        .map(EncodedFile::metrics)
        .allSatisfy(
            metrics -> {
              assertThat(metrics.rowCount()).isEqualTo(10);
              List<FileMetrics.Column> sources = metrics.columns().subList(1, 3);
              assertThat(sources)
                  .map(FileMetrics.Column::lowerBound)
                  .isEqualTo(metrics.partition());
              assertThat(sources)
                  .map(FileMetrics.Column::upperBound)
                  .isEqualTo(metrics.partition());
            });
  }

  @Test
  void finishesFilesEarlyAtTheMemoryLimit() {
    String sql = "SELECT i, md5(i::VARCHAR) AS v FROM range(30000) r(i)";
    List<EncodedFile> files = new ArrayList<>();
    ResultWriter.encodeResult(
        fixture.engine,
        sql,
        FileOptions.of(fixture.startSpec(sql).bucket("v", 8).build(), 1 << 30),
        200_000,
        files::add);
    assertThat(files).hasSizeGreaterThan(16);
    fixture.assertSameRows(files, sql);
  }

  @Test
  void assignsTimesBefore1970ToTheirOwnDay() {
    String sql = "SELECT TIMESTAMP '1969-12-31 00:00:00.999999' AS v";
    assertThat(
            fixture
                .encodeFiles(sql, fixture.startSpec(sql).day("v").build())
                .get(0)
                .metrics()
                .partition())
        .containsExactly(Conversions.toByteBuffer(Types.DateType.get(), -1));
  }

  @Test
  void refusesAPartitionValueThatOverflows() {
    for (String sql : List.of("SELECT (-2147483648)::INT AS v", "SELECT -99.99 AS v")) {
      assertThatThrownBy(
              () -> fixture.encodeFiles(sql, fixture.startSpec(sql).truncate("v", 100).build()))
          .hasMessageContaining("Column 'v'")
          .hasMessageContaining("overflows");
    }
  }

  @Test
  void usesDeltaEncodingsOnlyOnRequest() {
    assertThat(listEncodings()).containsExactly("PLAIN", "RLE", "RLE_DICTIONARY");
    fixture.hasDeltaEncodings = true;
    assertThat(listEncodings()).contains("DELTA_BINARY_PACKED", "DELTA_LENGTH_BYTE_ARRAY");
  }

  private List<String> listEncodings() {
    String files =
        fixture.saveFiles(
            fixture.encodeFiles("SELECT i, i % 3 AS r, i::VARCHAR AS v FROM range(999) r(i)"));
    return fixture.queryTexts(
        "SELECT DISTINCT unnest(split(encodings, ', ')) FROM parquet_metadata("
            + files
            + ") ORDER BY 1");
  }
}
