package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.engine.Column;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The directories, links and empty files of an input change no value silently. */
class DirectoryValueTest extends InputTestBase {
  @ParameterizedTest
  @CsvSource({
    "DATE '2027-01-01', 2027-01-05, 2027-01-05 10%3A30%3A00",
    "1::INTEGER, 2, 1.5",
    "1.25::DECIMAL(9;2), 1.50, 1.505",
    "1::FLOAT, 0.1, 16777217",
    "TIMESTAMP '2027-01-01', 2027-01-05, 2027-01-05 10%3A30%3A00+02"
  })
  void refusesValueThatTheStoredTypeWouldRound(String stored, String exact, String lossy)
      throws IOException {
    fixture.writeParquet("in/0.parquet", "SELECT 1 AS id, " + stored.replace(';', ',') + " AS v");
    fixture.writeParquet("in/v=" + exact + "/0.parquet", "SELECT 2 AS id");
    assertThat(fixture.readRows("in").get(1)).startsWith("2|" + exact);
    fixture.writeParquet("in/v=" + lossy + "/0.parquet", "SELECT 3 AS id");
    assertInvalid(() -> fixture.readRows("in"), "'v'", "cannot hold");
    assertThat(fixture.openInput("in").checkColumns(Set.of("id"))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "7, 07, 8",
    "DATE '2027-01-05', 2027-01-05, 2027-01-06",
    "chr(97), a, ab",
    "NULL::INT, NULL, 1"
  })
  void refusesStoredColumnThatContradictsItsDirectory(String stored, String equal, String other)
      throws IOException {
    fixture.writeParquet("in/v=" + equal + "/0.parquet", "SELECT " + stored + " AS v");
    assertThat(fixture.readRows("in")).hasSize(1);
    fixture.writeParquet("in/v=" + other + "/0.parquet", "SELECT " + stored + " AS v");
    assertInvalid(() -> fixture.readRows("in"), "'v'", "v=" + other, "other values");
  }

  @Test
  void refusesCsvColumnThatContradictsItsDirectory() throws IOException {
    fixture.writeFile("in/month=01/0.csv", "id,month\n1,1\n".getBytes(UTF_8));
    assertThat(fixture.readRows("in")).containsExactly("1|1");
    fixture.writeFile("in/month=02/0.csv", "id,month\n2,3\n".getBytes(UTF_8));
    assertInvalid(() -> fixture.readRows("in"), "'month'", "month=02", "other values");
  }

  @Test
  void ignoresTheTypesAndDirectoriesOfFileWithoutRows() throws IOException {
    fixture.writeParquet("in/n=1/0.parquet", "SELECT 1::BIGINT AS id, 1 AS pieces");
    fixture.writeParquet("in/n=none/0.parquet", "SELECT 1e0 AS id, 1e0 AS pieces LIMIT 0");
    assertThat(fixture.openInput("in").getColumns())
        .isEqualTo(
            List.of(
                new Column("id", "BIGINT"),
                new Column("pieces", "INTEGER"),
                new Column("n", "BIGINT")));
  }

  @Test
  void refusesLinkBelowThePrefixIntoATable() throws IOException {
    fixture.writeFile("table/metadata/version-hint.text", "1".getBytes(UTF_8));
    fixture.writeParquet("table/data/0.parquet", "SELECT 1 AS id");
    Path directory = Files.createDirectories(fixture.root.resolve("in/selected"));
    Files.createSymbolicLink(directory.resolve("rates"), fixture.root.resolve("table/data"));
    assertInvalid(() -> fixture.openInput("in"), "selected/rates", "inside the Iceberg table");
  }

  @Test
  void failsOnUnreadableMetadataAboveALocalPrefix() throws IOException {
    fixture.writeParquet("table/data/0.parquet", "SELECT 1 AS id");
    // A link to itself is unreadable even for root.
    Files.createSymbolicLink(fixture.root.resolve("table/metadata"), Path.of("metadata"));
    assertThatThrownBy(() -> fixture.openInput("table/data"))
        .hasMessageContaining("table/metadata");
  }

  @ParameterizedTest
  @CsvSource({
    "7, 07, 8",
    "2, 2, 1.5",
    "7, 7, north",
    "true, True, false",
    "chr(97), a, b",
    "0.1::FLOAT, 0.1, 0.2",
    "NULL::INT, __HIVE_DEFAULT_PARTITION__, 1",
    "1, 1, __HIVE_DEFAULT_PARTITION__",
    "DATE '2027-01-05', 20270105, 2027-02",
    "TIMESTAMPTZ '2027-01-05 10:00:00+00', 2027-01-05 11%3A00%3A00, 2027-01-06 10%3A00%3A00"
  })
  void comparesValuesOfColumnWithoutStatistics(String stored, String equal, String other)
      throws IOException {
    writeWithoutStatistics("equal/v=" + equal, stored);
    assertThat(fixture.readRows("equal")).hasSize(1);
    writeWithoutStatistics("other/v=" + other, stored);
    assertInvalid(() -> fixture.readRows("other"), "'v'", "v=" + other, "other values");
  }

  private void writeWithoutStatistics(String directory, String value) throws IOException {
    fixture.editFooter(
        fixture.writeParquet(directory + "/0.parquet", "SELECT " + value + " AS v"),
        footer ->
            footer.getRow_groups().get(0).getColumns().get(0).getMeta_data().unsetStatistics());
  }

  @ParameterizedTest
  @CsvSource({
    "None, chr(97)",
    "None, 1",
    "nan, chr(97)",
    "nan, 1e0",
    "NaT, DATE '2027-01-05'",
    "<NA>, 1"
  })
  void readsNullBelowADirectoryWithAPythonNullText(String text, String value) throws IOException {
    String nullSql = "nullif(%1$s, %1$s)".formatted(value);
    fixture.writeParquet("in/v=" + text + "/1.parquet", "SELECT " + nullSql + " AS v");
    writeWithoutStatistics("in/v=" + text, nullSql);
    assertThat(fixture.readRows("in")).containsExactly("NULL", "NULL");
    writeWithoutStatistics("other/v=" + text, value);
    assertInvalid(() -> fixture.readRows("other"), "other values");
  }

  @Test
  void refusesNullBelowADirectoryWithAValue() throws IOException {
    fixture.writeParquet("in/v=1/0.parquet", "SELECT unnest([1, NULL]) AS v");
    assertInvalid(() -> fixture.readRows("in"), "other values");
    fixture.writeFile("csv/v=1/0.csv", "id,v\n1,1\n2,\n".getBytes(UTF_8));
    assertInvalid(() -> fixture.readRows("csv"), "other values");
  }

  @Test
  void readsStoredColumnThatDiffersFromADirectoryAboveThePrefix() throws IOException {
    fixture.writeParquet("v=1/orders/0.parquet", "SELECT 2 AS v");
    assertThat(fixture.readRows("v=1/orders")).containsExactly("2");
    assertInvalid(() -> fixture.readRows("v=1"), "other values");
    fixture.writeFile("v=1/rates/0.csv", "id,v\n1,2\n".getBytes(UTF_8));
    assertThat(fixture.readRows("v=1/rates")).containsExactly("1|2");
  }

  @Test
  void keepsColumnThatOnlyAFileWithoutRowsHas() throws IOException {
    fixture.writeParquet("in/0.parquet", "SELECT 1 AS id");
    fixture.writeParquet("in/1.parquet", "SELECT 1e0 AS id, 2 AS fee LIMIT 0");
    assertThat(fixture.readRows("in")).containsExactly("1|NULL");
  }

  @ParameterizedTest
  @CsvSource({
    "metadata/version-hint.text, data/job/0.parquet, Iceberg",
    "_delta_log/0.json, 0.parquet, Delta"
  })
  void refusesLinkToADataFileOfATable(String marker, String file, String format)
      throws IOException {
    Files.createSymbolicLink(
        Files.createDirectories(fixture.root.resolve("in")).resolve("0.parquet"),
        fixture.writeParquet("table/" + file, "SELECT 1 AS id"));
    assertThat(fixture.readRows("in")).containsExactly("1");
    fixture.writeFile("table/" + marker, "1".getBytes(UTF_8));
    assertInvalid(() -> fixture.openInput("in"), "in/0.parquet", "inside the " + format);
    assertThat(fixture.readRows("in/0.parquet")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({
    "1.parquet._COPYING_",
    "day=1/.1.parquet.a8Xk2Q",
    ".hive-staging_hive_1/-ext-10000/000000_0",
    "_impala_insert_staging/a/1.parq"
  })
  void refusesPrefixThatIsStillBeingWritten(String path) throws IOException {
    fixture.writeParquet("in/0.parquet", "SELECT 1 AS id");
    fixture.writeParquet("in/" + path, "SELECT 2 AS id");
    assertInvalid(() -> fixture.openInput("in"), path, "may lack rows");
  }
}
