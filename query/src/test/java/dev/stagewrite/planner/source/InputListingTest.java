package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.testing.InMemoryObjectStore;
import dev.stagewrite.engine.Column;
import dev.stagewrite.input.PinnedInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which objects below a prefix are read, and what their directories add. */
class InputListingTest extends InputTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          9;12;-1                                        | BIGINT                   | -1;9;12
          01;1;12                                        | BIGINT                   | 1;12
          7;12;NULL;__HIVE_DEFAULT_PARTITION__           | BIGINT                   | 7;12;NULL
          01;12                                          | VARCHAR                  | 01;12
          007;7;NULL                                     | VARCHAR                  | 007;7;NULL
          1;9223372036854775808                          | VARCHAR                  | 1;9223372036854775808
          2027-1-5;2027-01-05;2027-01-10                 | DATE                     | 2027-01-05;2027-01-10
          2027-02-30                                     | VARCHAR                  | 2027-02-30
          2027-01-05;2027-01-05 00%3A00%3A00.0           | TIMESTAMP                | 2027-01-05 00:00:00
          2027-01-05T00:00Z;2027-01-05 08%3A00%3A00%2B08 | TIMESTAMP WITH TIME ZONE | 2027-01-05 05:30:00+05:30
          """)
  void infersDirectoryTypeFromAllValues(
      String spellings, String expectedType, String expectedValues) throws IOException {
    for (String spelling : spellings.split(";", -1)) {
      fixture.writeParquet("in/k=" + spelling + "/0.parquet", "SELECT 1 AS id");
    }
    PinnedInput input = fixture.openInput("in").pinInput(List.of());
    String[] expected = expectedValues.split(";", -1);
    assertThat(input.columns()).endsWith(new Column("k", expectedType));
    assertThat(fixture.queryInput("in", "SELECT DISTINCT k FROM t ORDER BY k"))
        .containsExactly(expected);
    assertThat(input.files().stream().map(file -> file.partitionValues().get("k")).distinct())
        .hasSameSizeAs(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "metadata/version-hint.text, data, Iceberg",
    "metadata/00001-a.metadata.json, data/day=1, Iceberg",
    "_delta_log/00000000000000000007.json, day=1, Delta",
    ".hoodie/hoodie.properties, 2027/01, Hudi",
    "_spark_metadata/3, day=1, streaming",
    "_temporary/0/task_1/day=1/1.parquet, day=1, not committed"
  })
  void refusesPrefixInsideTableOrUnfinishedWrite(
      String marker, String directory, String expectedText) throws IOException {
    fixture.writeParquet("table/" + directory + "/0.parquet", "SELECT 1 AS id");
    assertThat(fixture.readRows("table/" + directory)).hasSize(1);
    fixture.writeFile("table/" + marker, new byte[1]);
    assertInvalid(() -> fixture.openInput("table/" + directory), expectedText);
    assertThat(fixture.readRows("table/" + directory + "/0.parquet")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lake", "lake/table", "lake/table/data", "lake/table/data/job"})
  void refusesUnfinishedCopy(String prefix) throws IOException {
    fixture.writeParquet("lake/table/data/job/0.parquet", "SELECT 1 AS id");
    fixture.writeFile("lake/table/_states/aborted-job/state", new byte[1]);
    assertThat(fixture.readRows(prefix)).hasSize(1);
    fixture.writeFile("lake/table/_states/stagewrite-inspection-copy/state", new byte[1]);
    assertInvalid(() -> fixture.openInput(prefix), "uncommitted");
  }

  @Test
  void refusesHalfCommittedSparkWrite() throws IOException {
    fixture.writeParquet("in/0.parquet", "SELECT 1 AS id");
    fixture.writeFile("in/_temporary/0/_temporary/attempt_1/1.parquet", new byte[1]);
    assertInvalid(() -> fixture.openInput("in"), "attempt_1", "not committed");
    fixture.writeFile("in/_SUCCESS", new byte[0]);
    assertThat(fixture.readRows("in")).containsExactly("1");
    fixture.writeFile("in/_temporary/0/task_2/2.parquet", new byte[1]);
    assertInvalid(() -> fixture.openInput("in"), "task_2", "not committed");
  }

  @Test
  void refusesUncommittedAndReplacedDatabricksFiles() throws IOException {
    Path first = fixture.writeParquet("in/part-0-tid-1-a.parquet", "SELECT 1 AS id");
    fixture.writeFile("in/_started_1", new byte[0]);
    assertInvalid(() -> fixture.openInput("in"), "tid-1", "never committed");
    fixture.writeFile(
        "in/_committed_1", "{\"added\": [\"part-0-tid-1-a.parquet\"]}".getBytes(UTF_8));
    assertThat(fixture.readRows("in")).containsExactly("1");
    fixture.writeParquet("in/part-0-tid-2-a.parquet", "SELECT 2 AS id");
    fixture.writeFile(
        "in/_committed_2",
        "{\"added\": [\"part-0-tid-2-a.parquet\"], \"removed\": [\"part-0-tid-1-a.parquet\"]}"
            .getBytes(UTF_8));
    assertInvalid(() -> fixture.openInput("in"), "tid-1", "replaced");
    Files.delete(first);
    assertThat(fixture.readRows("in")).containsExactly("2");
  }

  @Test
  void readsNoFileTwice() throws IOException {
    Path file = fixture.writeParquet("in/a/0.parquet", "SELECT 1 AS id");
    Files.copy(file, file.resolveSibling("0.parquet._COPYING_"));
    assertThat(fixture.readRows("in")).containsExactly("1");
    Path link = Files.createSymbolicLink(fixture.root.resolve("in/latest"), Path.of("a"));
    assertInvalid(() -> fixture.openInput("in"), "twice", "latest");
    assertThat(fixture.readRows("in/latest")).containsExactly("1");
    Files.delete(link);
    Files.copy(file, file.resolveSibling("0.parquet.bak"));
    assertInvalid(() -> fixture.openInput("in"), "0.parquet.bak", "copy");
  }

  @Test
  void refusesDanglingLinkUnlessHidden() throws IOException {
    fixture.writeParquet("in/day=1/0.parquet", "SELECT 1 AS id");
    Files.createSymbolicLink(fixture.root.resolve("in/.lock"), Path.of("absent"));
    assertThat(fixture.readRows("in")).containsExactly("1|1");
    Files.createSymbolicLink(fixture.root.resolve("in/day=2"), Path.of("absent"));
    assertInvalid(() -> fixture.openInput("in"), "day=2", "does not exist");
  }

  @Test
  void distinguishesPrefixFromObjectOfItsName() throws IOException {
    ObjectStore store = new InMemoryObjectStore();
    Payload content =
        Payload.of(Files.readAllBytes(fixture.writeParquet("0.parquet", "SELECT 1 AS id")));
    Location object = Location.parse("s3://bucket/events");
    store.putObject(object.resolve("0.parquet"), content, WriteCondition.NONE);
    Function<String, Location> findFile =
        text ->
            new InputResolver(Environment.of(store), fixture.engine)
                .openInput("t", List.of(Location.parseInput(text)))
                .pinInput(List.of())
                .files()
                .get(0)
                .location();
    store.putObject(object, Payload.of(new byte[0]), WriteCondition.NONE);
    assertThat(findFile.apply("s3://bucket/events")).isEqualTo(object.resolve("0.parquet"));
    store.putObject(object, content, WriteCondition.NONE);
    assertThat(findFile.apply("s3://bucket/events")).isEqualTo(object);
    assertThat(findFile.apply("s3://bucket/events/")).isEqualTo(object.resolve("0.parquet"));
  }

  @Test
  void namesSupportedInputsForGlobAndOtherFormat() throws IOException {
    fixture.writeFile("in/0.json", "{\"id\": 1234567890}".getBytes(UTF_8));
    assertInvalid(() -> fixture.openInput("in"), "0.json", "Iceberg table", "CSV");
  }
}
