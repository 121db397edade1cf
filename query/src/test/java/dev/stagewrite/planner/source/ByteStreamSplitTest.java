package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** BYTE_STREAM_SPLIT is read for numbers, and refused for fixed-length byte arrays. */
class ByteStreamSplitTest extends InputTestBase {
  private InputSource createInput() throws IOException {
    fixture.writeGroups(
        "split.parquet",
        """
        required int64 id;
        required double weight;
        required fixed_len_byte_array(2) tax (DECIMAL(4,2));
        required fixed_len_byte_array(2) Price (DECIMAL(4,2));
        required group item { required int32 quantity; required fixed_len_byte_array(2) code; }
        required group label { required fixed_len_byte_array(2) code; }
        optional fixed_len_byte_array(2) discount (DECIMAL(4,2));
        """,
        List.of(
            row -> {
              row.addGroup("label").append("code", "cd");
              row.append("id", -7L)
                  .append("weight", 1.5)
                  .append("tax", "\0\1")
                  .append("Price", "\1\2")
                  .addGroup("item")
                  .append("quantity", 3)
                  .append("code", "ab");
            }),
        builder -> {
          List.of("id", "weight", "Price", "item.code", "label.code", "discount")
              .forEach(path -> builder.withByteStreamSplitEncoding(path, true));
          return builder.withDictionaryEncoding(false);
        });
    return fixture.openInput("split.parquet");
  }

  @Test
  void refusesFixedLengthColumnAtSubmit() throws IOException {
    InputSource source = createInput();
    for (String name : List.of("Price", "label")) {
      assertInvalid(
          () -> source.checkColumns(Set.of(name)),
          "'" + name + "'",
          "BYTE_STREAM_SPLIT",
          "split.parquet");
    }
  }

  @Test
  void refusesFixedLengthColumnAtFetch() throws IOException {
    InputSource source = createInput();
    assertInvalid(
        () -> fixture.readRows(source.pinInput(List.of()), Set.of("Price"), "FROM t"),
        "'Price'",
        "BYTE_STREAM_SPLIT",
        "split.parquet");
  }

  @Test
  void readsOtherColumns() throws IOException {
    InputSource source = createInput();
    Set<String> names = Set.of("id", "weight", "tax");
    source.checkColumns(names);
    assertThat(fixture.readRows(source.pinInput(List.of()), names, "SELECT id, weight, tax FROM t"))
        .containsExactly("-7|1.5|0.01");
  }

  @Test
  void readsOtherFieldOfStruct() throws IOException {
    InputSource source = createInput();
    source.checkColumns(Set.of("item"));
    assertThat(
            fixture.readRows(
                source.pinInput(List.of()), Set.of("item"), "SELECT item.quantity FROM t"))
        .containsExactly("3");
  }

  @Test
  void readsColumnOfNulls() throws IOException {
    InputSource source = createInput();
    source.checkColumns(Set.of("discount"));
    assertThat(
            fixture.readRows(
                source.pinInput(List.of()), Set.of("discount"), "SELECT count(discount) FROM t"))
        .containsExactly("0");
  }

  /** Expected to fail: submit does not know which fields of a struct the query reads. */
  @Test
  void knownIssueUndecodableStructFieldFailsAfterSubmit() throws IOException {
    InputSource source = createInput();
    assertThatThrownBy(
            () -> assertInvalid(() -> source.checkColumns(Set.of("item")), "BYTE_STREAM_SPLIT"))
        .isInstanceOf(AssertionError.class);
    assertThatThrownBy(
            () ->
                fixture.readRows(
                    source.pinInput(List.of()), Set.of("item"), "SELECT item.code FROM t"))
        .hasMessageContaining("BYTE_STREAM_SPLIT");
  }
}
