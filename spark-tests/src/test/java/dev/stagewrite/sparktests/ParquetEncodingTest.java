package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.readMetadataTable;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.ParquetChecksums;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads files of several pages and row groups with Iceberg's and Spark's own Parquet readers. */
final class ParquetEncodingTest {
  private static SparkSession spark;
  @TempDir private Path table;

  @BeforeAll
  static void startSpark(@TempDir Path directory) {
    spark = configureSession("local[2]", directory).getOrCreate();
  }

  @AfterAll
  static void stopSpark() {
    spark.stop();
  }

  /** A page has 20,000 rows. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        // Dictionary pages, of which the second holds only nulls.
        "IF(id % 11 = 0 OR id BETWEEN 20000 AND 39999, NULL, id % 50 - 25)",
        // The dictionary overflows in the third page.
        "IF(id % 997 = 0, NULL, IF(id < 45000, id % 50 - 25, hash(id) % 1000000))",
        // Plain pages with disjoint bounds, after one that holds only nulls.
        "IF(id < 20000, NULL, id - 40000)"
      })
  void keepsValuesAndBoundsAcrossPages(String keyExpression) {
    Dataset<Row> rows =
        spark
            .range(0, 65_003, 1, 1)
            .selectExpr("id", keyExpression + " AS key")
            .selectExpr(
                "id",
                "key",
                "INT(key) AS regular",
                "key % 3 = 0 AS flag",
                "FLOAT(key) AS single",
                "key / 4 AS wide",
                "CAST(key AS DECIMAL(9, 2)) AS decimal9",
                "CAST(key AS DECIMAL(18, 2)) AS decimal18",
                "CAST(key AS DECIMAL(38, 10)) AS decimal38",
                "concat(IF(key % 2 = 0, 'é', ''), key) AS text",
                "BINARY(STRING(key)) AS bytes",
                "array_repeat(named_struct('text', STRING(key)), INT(id % 3)) AS records");
    createWriter(rows, "overwrite").save(table.toString());
    Dataset<Row> files = readMetadataTable(spark, table, "files");
    assertThat(computeChecksum(readTable(spark, table))).isEqualTo(computeChecksum(rows));

    // Spark's own reader also skips pages by their bounds.
    Dataset<Row> file = spark.read().parquet(files.select("file_path").first().getString(0));
    for (String filter : List.of("key IS NULL", "text = 'é24' OR regular = -3 OR wide > 5")) {
      assertThat(computeChecksum(file.where(filter)))
          .as(filter)
          .isEqualTo(computeChecksum(rows.where(filter)));
    }

    List<String> columns =
        List.of("key", "regular", "flag", "single", "wide", "decimal9", "decimal38", "text");
    String actual = "array(readable_metrics.%1$s.lower_bound, readable_metrics.%1$s.upper_bound)";
    String expected = "array(min(%1$s), max(%1$s))";
    assertThat(
            files
                .selectExpr(columns.stream().map(actual::formatted).toArray(String[]::new))
                .first())
        .isEqualTo(
            rows.selectExpr(columns.stream().map(expected::formatted).toArray(String[]::new))
                .first());
  }

  @Test
  void startsAnotherRowGroupAfter128Mebibytes() {
    Dataset<Row> rows =
        spark
            .range(0, 1500, 1, 1)
            .selectExpr(
                "id",
                // 100 kB that do not compress.
                "aes_encrypt(repeat('a', 100000), lpad(id, 16), 'CBC', 'DEFAULT', BINARY(lpad(id, 16))) AS bytes");
    createWriter(rows, "overwrite")
        .option("target-file-size-bytes", 1L << 30)
        .save(table.toString());
    // Iceberg hides offsets that it cannot validate against the file size.
    assertThat(
            readMetadataTable(spark, table, "files")
                .select("split_offsets", "file_size_in_bytes")
                .first()
                .getList(0))
        .hasSize(2);
    assertThat(computeChecksum(readTable(spark, table))).isEqualTo(computeChecksum(rows));
  }

  @Test
  void findsNanAboveEveryNumber() {
    createWriter(
            spark
                .sql(
                    "SELECT wide, FLOAT(wide) AS single FROM VALUES (1D), (DOUBLE('NaN')), (2D) AS t(wide)")
                .coalesce(1),
            "overwrite")
        .save(table.toString());
    assertThat(readTable(spark, table).where("wide > 5 AND single > 5F").count()).isEqualTo(1);
  }

  @Test
  void writesAChecksumOfEveryPageEveryChunkAndTheFooter() throws Exception {
    createWriter(spark.range(0, 30_000, 1, 1).selectExpr("id", "id % 3 AS key"), "overwrite")
        .save(table.toString());
    String path = readMetadataTable(spark, table, "files").select("file_path").first().getString(0);
    byte[] file = Files.readAllBytes(Path.of(URI.create(path)));
    ByteBuffer bytes = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN);
    int footerOffset = file.length - 8 - bytes.getInt(file.length - 8);
    assertThat(
            ParquetChecksums.verifyFooter(
                    bytes.slice(footerOffset, file.length - footerOffset),
                    footerOffset,
                    (offset, length) -> bytes.slice(offset.intValue(), length))
                .orElseThrow())
        .hasSize(2);
    long rowGroupSizeBytes =
        Util.readFileMetaData(new ByteArrayInputStream(file, footerOffset, file.length))
            .getRow_groups()
            .get(0)
            .getTotal_compressed_size();
    ByteArrayInputStream pages = new ByteArrayInputStream(file, 4, (int) rowGroupSizeBytes);
    int pageCount = 0;
    for (; pages.available() > 0; pageCount++) {
      PageHeader header = Util.readPageHeader(pages);
      CRC32 expected = new CRC32();
      expected.update(pages.readNBytes(header.getCompressed_page_size()));
      assertThat(header.getCrc()).isEqualTo((int) expected.getValue());
    }
    // Two data pages for each column, and the dictionary of the key.
    assertThat(pageCount).isEqualTo(5);
    TestSessions.runCommand(table, "query", "--sql=SELECT sum(id + key) FROM t");
  }

  private static Row computeChecksum(Dataset<Row> rows) {
    return rows.selectExpr("count(*)", "bit_xor(xxhash64(*))").first();
  }
}
