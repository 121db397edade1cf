package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import dev.stagewrite.input.PinnedInput;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** JSON lines keep every digit and every key, or fail with the line. */
class JsonInputTest extends TextTestBase {
  private static String toJson(String text) {
    return text.replace('\'', '"');
  }

  private PinnedInput pinLines(String text, String... options) {
    return pinFile("t.jsonl", toJson(text), options);
  }

  /** Asserts the type and the text of a column, whose values are separated by "|". */
  private void assertColumn(String values, String expectedType, String... expectedRows) {
    PinnedInput input = pinLines("{'v': " + values.replace("|", "}\n {'v': ") + " }");
    assertThat(listTypes(input)).as(values).containsExactly(expectedType);
    assertThat(fixture.readRows(input)).as(values).containsExactly(expectedRows);
  }

  @Test
  void keepsEveryDigit() {
    assertColumn("1|-2|null", "BIGINT", "1", "-2", "NULL");
    assertColumn("1234567890123456.78|2", "DECIMAL(18,2)", "1234567890123456.78", "2.00");
    assertColumn("18446744073709551615", "DECIMAL(38,0)", "18446744073709551615");
    assertColumn("0.30000000000000004|1e-300", "DOUBLE", "0.30000000000000004", "1e-300");
    assertColumn(
        "12345678901.12345678|1.2E-7", "DECIMAL(38,8)", "12345678901.12345678", "0.00000012");
    assertColumn("1e999|1.10", "VARCHAR", "1e999", "1.10");
    assertColumn(
        "[1234567890123456.78,null]|[]", "DECIMAL(18,2)[]", "[1234567890123456.78, NULL]", "[]");
    assertColumn(
        "1234567890123456.78|['é']|{'a': [1.10]}|true",
        "JSON",
        "1234567890123456.78",
        "[\"é\"]",
        "{\"a\": [1.10]}",
        "true");
    String mixed = "{'v':{'a':[1234567890123456.78,'x']}}";
    assertInvalid(() -> pinLines(mixed), "both numbers and strings", "t.type.v=STRUCT(");
    PinnedInput input = pinLines(mixed, "type.v=STRUCT(a JSON[])");
    assertThat(
            fixture.readRows(input, Set.of("v"), "SELECT v.a[1] AS first, v.a[2] AS second FROM t"))
        .containsExactly("1234567890123456.78|\"x\"");
  }

  @Test
  void keepsStringsAndTypesOnlyIsoDates() {
    assertColumn(
        "'007'|''|' a,\\'b\\'\\r\\n\\u0000'|'\\ud83d\\ude9a'",
        "VARCHAR",
        "007",
        "",
        " a,\"b\"\r\n\0",
        "🚚");
    assertColumn("'2027-01-13'", "DATE", "2027-01-13");
    assertColumn(
        "'2027-01-13T10:00:00.5Z'|'2027-01-13T10:00:00+13:00'",
        "TIMESTAMP WITH TIME ZONE",
        "2027-01-13 15:30:00.5+05:30",
        "2027-01-13 02:30:00+05:30");
    assertColumn("'2027-01-13T10:00:00.123456789Z'", "VARCHAR", "2027-01-13T10:00:00.123456789Z");
    assertColumn("'01/02/2027'", "VARCHAR", "01/02/2027");
    assertColumn("null", "\"NULL\"", "NULL");
    assertColumn("[]|[null]", "\"NULL\"[]", "[]", "[NULL]");
    assertColumn("{}", "JSON", "{}");
    assertColumn("{'a':1,'A':2}", "JSON", "{\"a\":1,\"A\":2}");
  }

  @Test
  void matchesKeysByNameAtEveryDepth() {
    PinnedInput input =
        pinLines(
            "\uFEFF{'id':1,'stops':[{'port':'HAM','kg':1.5},{'kg':2}]}\r\n\n{'is_late':true,'id':2}",
            "type.fee=DECIMAL(9,2)");
    assertThat(fixture.readRows(input))
        .containsExactly(
            "1|[{'port': HAM, 'kg': 1.5}, {'port': NULL, 'kg': 2.0}]|NULL|NULL",
            "2|NULL|true|NULL");
    assertThat(readUnsampled(input, toJson("{'fee':'12.5'}")))
        .containsExactly("NULL|NULL|NULL|12.50");
    assertThat(
            fixture.readRows(
                pinLines("{'v':{'order':1}}", "type.v=STRUCT(order BIGINT, tags VARCHAR[])")))
        .containsExactly("{'order': 1, 'tags': NULL}");
    assertInvalid(() -> pinLines("{'a':1}\n{'A':2}"), "[a, A]", "case");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':1.5}",
        "{'id':true}",
        "{'id':[1]}",
        "{'id':''}",
        "{'ID':1}",
        "{'other':null}",
        "{'id':1,'id':2}",
        "{'v':{'b':1}}",
        "{'v':{'a':1,'a':1}}",
        "{'v':{'a':1.005}}",
        "{'v':[]}",
        "{'v':1}",
        "{'note':'\\ud83d'}",
        "{'id':",
        "{'id':1}{'id':2}",
        "[1]",
        "null",
        "{'id':NaN}"
      })
  void failsOrKeepsMalformedLine(String line) {
    String sample = "{'id':1,'note':'x','v':{'a':1.25}}\n";
    String text = toJson(sample + line + "\r\n" + sample);
    assertInvalid(() -> readUnsampled(pinLines(sample), text), "later-t.jsonl", "line 2");
    String validRow = "1|x|{'a': 1.25}|NULL";
    assertThat(readUnsampled(pinLines(sample, "error-column=error"), text))
        .containsExactly(validRow, "NULL|NULL|NULL|" + toJson(line), validRow);
  }

  @Test
  void infersNothingFromATruncatedLine() {
    String text = "{'id':1}\n{'id':'x','other':1,";
    assertInvalid(() -> pinLines(text), "line 2");
    assertThat(listTypes(pinLines(text, "error-column=error")))
        .containsExactly("BIGINT", "VARCHAR");
  }

  @Test
  void readsAStringAboveTheDefaultLimitOfTheParser() {
    String text = "x".repeat(20_100_000);
    List<String> rows = fixture.readRows(pinLines("{'note':'" + text + "'}", "error-column=error"));
    assertThat(rows.stream().map(row -> row.equals(text + "|NULL"))).containsExactly(true);
  }

  @Test
  void stopsSamplingAtTheLimitOfColumns() {
    String lines =
        IntStream.rangeClosed(0, 2000)
            .mapToObj(index -> "{'k" + index + "':1}\n")
            .collect(Collectors.joining());
    assertInvalid(() -> pinLines(lines + "malformed"), "expected 1 to 2000 keys");
  }

  @Test
  void readsEveryLineOnceHoweverTheFileIsCut() {
    List<String> ids = IntStream.range(0, 20).mapToObj(String::valueOf).toList();
    PinnedInput input =
        pinLines(ids.stream().map(id -> "{'id':" + id + "}").collect(Collectors.joining("\n")));
    for (int rangeBytes = 1; rangeBytes <= 21; rangeBytes++) {
      assertThat(readInRanges(input, rangeBytes)).as("rangeBytes=%d", rangeBytes).isEqualTo(ids);
    }
  }

  @Test
  void readsCompressedFilesWithTheirDirectoryValues() throws IOException {
    writeFile("in/day=1/a.ndjson.gz", compressGzip("{\"id\":1}"));
    writeFile("in/day=2/b.jsonl.zst", Zstd.compress("{\"id\":2,\"day\":2}".getBytes(UTF_8)));
    assertThat(fixture.readRows("in")).containsExactly("1|1", "2|2");
    writeFile("in/day=3/c.jsonl", "{\"day\":4}");
    assertInvalid(() -> fixture.readRows("in"), "c.jsonl", "line 1", "directory");
    fixture.csvOptions.put("t", List.of("header=true"));
    assertInvalid(() -> fixture.readRows("in"), "has CSV options, but is not CSV");
  }
}
