package dev.stagewrite.planner.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.engine.Column;
import dev.stagewrite.input.PinnedInput;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.apache.parquet.io.api.Binary;
import org.junit.jupiter.api.Test;

class VariantInputTest extends InputTestBase {
  @Test
  void keepsTheTypesOfShreddedValues() throws IOException {
    String sql =
        "SELECT {'instant': TIMESTAMPTZ '2027-01-05 23:30:00+00', 'local': TIMESTAMP '2027-01-05 23:30:00', 'items': [TIMESTAMPTZ '2027-01-05 23:30:00+00']}::VARIANT AS v";
    fixture.writeParquet("in.parquet", sql);
    String select = "SELECT v.instant::TIMESTAMPTZ, v.local::TIMESTAMPTZ, v.items::JSON FROM ";
    assertThat(fixture.queryInput("in.parquet", select + "t"))
        .isEqualTo(fixture.queryRows(select + "(" + sql + ")"));
  }

  @Test
  void readsGroupWithoutAnnotationAsTheTablesVariant() throws IOException {
    fixture.writeGroups(
        "in.parquet",
        "optional group v { required binary metadata; required binary value; }",
        List.of(
            row ->
                row.addGroup("v")
                    .append("metadata", parseHex("1101000161"))
                    .append("value", parseHex("02010000051407000000"))));
    PinnedInput input =
        PinnedInput.ofParquet(
            "t",
            List.of(new Column("v", "VARIANT")),
            fixture.openInput("in.parquet").pinInput(List.of()).files());
    assertThat(fixture.readRows(input, input.listColumnNames(), "SELECT v.a::INTEGER FROM t"))
        .containsExactly("7");
  }

  private static Binary parseHex(String text) {
    return Binary.fromConstantByteArray(HexFormat.of().parseHex(text));
  }
}
