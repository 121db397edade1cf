package dev.stagewrite.query.source;

import static dev.stagewrite.query.source.InputFixture.assertInvalid;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.query.engine.Column;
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
}
