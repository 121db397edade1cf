package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.testing.InMemoryObjectStore;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.io.api.Binary;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of a store or a file are reported with the object that shows them. */
class InputEvidenceTest extends InputTestBase {
  /** Denies access outside {@code s3://bucket/t/data}, and answers every HEAD with 404. */
  private static final class GatewayStore extends InterceptingObjectStore {
    private final ObjectStore delegate = new InMemoryObjectStore();

    @Override
    protected <T> T intercept(
        Operation operation, Location location, Function<ObjectStore, T> request) {
      if (!location.uri().startsWith("s3://bucket/t/data")) {
        throw StagewriteException.of(ErrorCode.ACCESS_DENIED, "HTTP 403");
      }
      return request.apply(delegate);
    }

    @Override
    public Optional<ObjectInfo> headObject(Location location) {
      return Optional.empty();
    }
  }

  private static InputLocator.Content locateInput(String file, String input) {
    ObjectStore store = new GatewayStore();
    Location root = Location.parse("s3://bucket/t");
    store.putObject(root.resolve(file), Payload.of(new byte[1]), WriteCondition.NONE);
    return new InputLocator(Environment.of(store).withPlainPrefixes(List.of(root)))
        .locateInput("t", List.of(root.resolve(input)));
  }

  @Test
  void refusesDataFilesOfTableWhoseMetadataIsDenied() {
    assertThat(locateInput("data/part-0.parquet", "data").listing().files()).hasSize(1);
    assertInvalid(
        () ->
            locateInput("data/00000-0-3f2504e0-4f89-41d3-9a0c-0305e82c3301-00001.parquet", "data"),
        "data file of a table");
  }

  @Test
  void confirmsAbsenceOfInputByGet() {
    assertThatThrownBy(() -> locateInput("data/0.parquet", "data/0.parquet"))
        .hasMessageContaining("gateway");
    assertInvalid(() -> locateInput("data/0.parquet", "data/1.parquet"), "no files");
  }

  @Test
  void namesFileOfValueThatCannotBeConverted() throws IOException {
    for (int index = 0; index < 5; index++) {
      fixture.writeParquet(
          "in/" + index + ".parquet", "SELECT " + (index == 2 ? "'x'" : "NULL::VARCHAR") + " AS v");
    }
    for (String type : List.of("INTEGER", "DECIMAL(9,2)", "DATE")) {
      assertThatThrownBy(() -> fixture.queryInput("in", "SELECT v::" + type + " FROM t"))
          .hasMessageContaining("in/2.parquet");
    }
  }

  @Test
  void verifiesReplacedFileWithoutChecksumByItsStatistics() throws IOException {
    Path path =
        fixture.writeParquet(
            "0.parquet",
            "SELECT range::INT AS id, nullif(range, 1) * 0.25 AS fee, repeat('å', 300 * range) AS note, to_timestamp(range) AS seen_at, NULL::DATE AS due_on FROM range(3)");
    assertThat(readVerifiedRows(3)).hasSize(3);
    assertThatThrownBy(() -> readVerifiedRows(4)).hasMessageContaining("rowCount=3; expected 4");
    fixture.editFooter(
        path,
        footer ->
            footer
                .setCreated_by("")
                .getRow_groups()
                .get(0)
                .getColumns()
                .get(0)
                .getMeta_data()
                .getStatistics()
                .setMax_value(new byte[] {1, 0, 0, 0}));
    assertThatThrownBy(() -> readVerifiedRows(3))
        .hasMessageContainingAll("0.parquet", "'id' contradict");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void verifiesNestedFloatingPointAndByteArrayDecimalValues(int leafIndex) throws IOException {
    Path path =
        fixture.writeGroups(
            "0.parquet",
            """
            optional float weight; optional double volume; optional fixed_len_byte_array(2) fee (DECIMAL(4,2));
            optional group box { optional int32 height; repeated int64 codes; }
            optional group rates (MAP) { repeated group key_value { required binary key (STRING); optional int32 value; } }""",
            List.of(row -> addValues(row, -3), row -> {}, row -> addValues(row, 7)));
    assertThat(readVerifiedRows(3)).hasSize(3);
    fixture.editFooter(
        path,
        footer -> {
          Statistics statistics =
              footer
                  .getRow_groups()
                  .get(0)
                  .getColumns()
                  .get(leafIndex)
                  .getMeta_data()
                  .getStatistics();
          statistics.setMax_value(statistics.getMin_value());
        });
    assertThatThrownBy(() -> readVerifiedRows(3))
        .hasMessageContainingAll("0.parquet", "contradict");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void verifiesExtremesThatHaveNoIsoText(int sign) throws IOException {
    for (int leafIndex = 0; leafIndex < 3; leafIndex++) {
      Path path =
          fixture.writeGroups(
              "0.parquet",
              "optional int32 day (DATE); optional int64 time (TIMESTAMP(MICROS,true)); optional double volume;",
              List.of(
                  row -> row.append("day", 1).append("time", 1L).append("volume", 1d),
                  row ->
                      row.append("day", sign << 23)
                          .append("time", (long) sign << 59)
                          .append("volume", sign * Double.POSITIVE_INFINITY)));
      assertThat(readVerifiedRows(2)).hasSize(2);
      int damagedIndex = leafIndex;
      fixture.editFooter(
          path,
          footer -> {
            Statistics statistics =
                footer
                    .getRow_groups()
                    .get(0)
                    .getColumns()
                    .get(damagedIndex)
                    .getMeta_data()
                    .getStatistics();
            byte[] bound = sign > 0 ? statistics.getMin_value() : statistics.getMax_value();
            statistics.setMin_value(bound).setMax_value(bound);
          });
      assertThatThrownBy(() -> readVerifiedRows(2)).hasMessageContaining("contradict");
      Files.delete(path);
    }
  }

  private static void addValues(Group row, int value) {
    row.append("weight", value / 10f)
        .append("volume", value / 10d)
        .append("fee", Binary.fromConstantByteArray(new byte[] {(byte) value, -1}));
    row.addGroup("box").append("height", value).append("codes", (long) value).append("codes", 0L);
    row.addGroup("rates").addGroup("key_value").append("key", "k" + value).append("value", value);
  }

  @Test
  void ignoresBoundsThatNanOrAnOldWriterInvalidated() throws IOException {
    Path path =
        fixture.writeGroups(
            "0.parquet",
            "optional double volume; optional fixed_len_byte_array(8) fee (DECIMAL(18,2));",
            List.of(
                row ->
                    row.append("volume", -1d).append("fee", Binary.fromString("\0\0\0\0\0\0\0a")),
                row -> row.append("volume", Double.NaN)));
    fixture.editFooter(
        path,
        footer ->
            footer
                .setCreated_by("parquet-cpp version 1.5.1-SNAPSHOT")
                .getRow_groups()
                .get(0)
                .getColumns()
                .forEach(
                    chunk ->
                        chunk
                            .getMeta_data()
                            .getStatistics()
                            .setMin_value(new byte[8])
                            .setMax_value(new byte[8])));
    assertThat(readVerifiedRows(2)).hasSize(2);
  }

  @Test
  void namesFileOfNumberThatCannotBeConverted() throws IOException {
    for (int index = 0; index < 5; index++) {
      fixture.writeParquet(
          "in/" + index + ".parquet",
          "SELECT %1$s::BIGINT AS n, %1$s::DECIMAL(18, 2) AS d, %1$s::DOUBLE AS f"
              .formatted(index == 3 ? "3000000000" : "1"));
    }
    for (String expression :
        List.of(
            "n::INTEGER",
            "n::DECIMAL(9,2)",
            "n * n * n",
            "d::DECIMAL(9,2)",
            "d::DECIMAL(9,3)",
            "d::INTEGER",
            "f::INTEGER",
            "f::DECIMAL(9,2)")) {
      assertThatThrownBy(() -> fixture.queryInput("in", "SELECT " + expression + " FROM t"))
          .hasMessageContaining("in/3.parquet");
    }
  }

  private List<String> readVerifiedRows(long rowCount) {
    PinnedInput input = fixture.openInput("0.parquet").pinInput(List.of());
    InputFile file = input.files().get(0).withRowCount(rowCount);
    return fixture.readRows(input.withFiles(List.of(file)));
  }
}
