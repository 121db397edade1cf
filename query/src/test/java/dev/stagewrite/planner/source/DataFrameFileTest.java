package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.flatbuffers.FlatBufferBuilder;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Time;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.io.api.Binary;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The files of pyarrow, Polars, pandas and parquet-rs give the values that their writers had. */
class DataFrameFileTest extends InputTestBase {
  @Test
  void arrowTimeHasNoZoneEvenIfItIsMarkedAsUtc() throws IOException {
    Map<String, String> schema =
        encodeArrowSchema(Type.Time, builder -> Time.createTime(builder, TimeUnit.MICROSECOND, 64));
    for (boolean isAdjusted : List.of(true, false)) {
      fixture.writeGroups(
          "in/" + isAdjusted + ".parquet",
          "optional int64 v (TIME(MICROS," + isAdjusted + "));",
          List.of(row -> row.add("v", 27_000_000_000L)),
          writer -> writer.withExtraMetaData(schema));
    }
    fixture.editFooter(
        fixture.writeParquet("in/without-schema.parquet", "SELECT TIMETZ '07:30:00+00' AS v"),
        footer -> footer.setCreated_by("parquet-cpp-arrow version 21.0.0"));
    fixture.writeParquet("duckdb.parquet", "SELECT TIMETZ '07:30:00+00' AS v");

    assertThat(fixture.queryInput("in", "SELECT DATE '2027-01-05' + v FROM t WHERE v < '09:00:00'"))
        .hasSize(3)
        .containsOnly("2027-01-05 07:30:00");
    assertThat(fixture.readRows("duckdb.parquet")).containsExactly("07:30:00+00");
  }

  @ParameterizedTest
  @CsvSource({"true, -2", "false, 340282366920938463463374607431768211454"})
  void readsLittleEndianIntegersOf128Bits(boolean isSigned, String expected) throws IOException {
    fixture.writeGroups(
        "in.parquet",
        "optional fixed_len_byte_array(16) v;",
        List.of(
            row ->
                row.add(
                    "v",
                    Binary.fromConstantByteArray(
                        HexFormat.of().parseHex("0001" + "00".repeat(14)))),
            row -> {},
            row ->
                row.add(
                    "v",
                    Binary.fromConstantByteArray(HexFormat.of().parseHex("fe" + "ff".repeat(15))))),
        writer ->
            writer.withExtraMetaData(
                encodeArrowSchema(Type.Int, builder -> Int.createInt(builder, 128, isSigned))));

    assertThat(fixture.readRows("in.parquet")).containsExactly("256", "NULL", expected);
  }

  @Test
  void rowGroupsGiveTheRowCountOfFooterWithoutTotal() throws IOException {
    fixture.editFooter(
        fixture.writeParquet("in/0.parquet", "FROM range(2)"), footer -> footer.setNum_rows(0));
    fixture.writeParquet("in/1.parquet", "FROM range(2, 3)");

    assertThat(fixture.readRows("in")).containsExactly("0", "1", "2");
  }

  @Test
  void boundsOfUnusedEnumLabelsDoNotContradictDirectory() throws IOException {
    String sql = "SELECT %s::ENUM('booked', 'held', 'sent') AS status";
    fixture.writeParquet("in/status=__HIVE_DEFAULT_PARTITION__/0.parquet", sql.formatted("NULL"));
    fixture.writeParquet("in/status=held/0.parquet", sql.formatted("'held'"));
    assertThat(fixture.readRows("in")).containsExactly("NULL", "held");

    fixture.writeParquet("in/status=sent/0.parquet", sql.formatted("'held'"));
    assertInvalid(() -> fixture.readRows("in"), "has other values", "status=sent");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "9007199254740992; 5::DOUBLE; 9007199254740992.0|5.0",
        "NULL::DOUBLE; 'Oslo'; NULL|Oslo",
        "DATE '2027-01-05'; NULL::DOUBLE; 2027-01-05|NULL",
        "NULL::DOUBLE; ['a']; NULL|[a]",
        "NULL::DOUBLE; NULL::VARCHAR; NULL|NULL"
      })
  void mergesTypesIfStatisticsShowThatNoValueIsLost(String first, String second, String expected)
      throws IOException {
    fixture.writeParquet("in/0.parquet", "SELECT " + first + " AS v");
    fixture.writeParquet("in/1.parquet", "SELECT " + second + " AS v");

    assertThat(String.join("|", fixture.readRows("in"))).isEqualTo(expected);
  }

  /** Returns the metadata of a schema with the column {@code v}. */
  private static Map<String, String> encodeArrowSchema(
      byte typeId, ToIntFunction<FlatBufferBuilder> createType) {
    FlatBufferBuilder builder = new FlatBufferBuilder();
    int field =
        Field.createField(
            builder,
            builder.createString("v"),
            true,
            typeId,
            createType.applyAsInt(builder),
            0,
            0,
            0);
    return InputFixture.encodeArrowSchema(builder, field);
  }
}
