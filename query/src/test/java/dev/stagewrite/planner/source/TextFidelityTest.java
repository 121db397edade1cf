package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.input.PinnedInput;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A text file gives its own values and rows, or is refused with the option that resolves it. */
class TextFidelityTest extends TextTestBase {
  private List<String> readCsv(String text, String... options) {
    return fixture.readRows(pinFile("t.csv", text, options));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          v,price~1.200,"1.234,75" | decimal=comma  | 1200
          v,id~27/01/13,1          | date-order=ymd | 2027-01-13
          v,id~27/01/13,1          | date-order=dmy | 2013-01-27
          v,id~"2024.1.2",1        | type.v=VARCHAR | 2024.1.2
          v,id~+10,1~-9,2          | type.v=BIGINT  | 10
          """)
  void refusesValueWithTwoReadings(String lines, String option, String expectedValue) {
    String text = lines.replace('~', '\n');

    assertInvalid(() -> readCsv(text), "'v'", "ambiguous");
    assertThat(readCsv(text, option).get(0)).contains(expectedValue);
  }

  @Test
  void decimalCommaOfOneColumnAppliesToDeclaredAndUnsampledColumns() {
    String text = "v,price\n12.000,\"0,99\"\n";

    assertInvalid(() -> readCsv(text, "type.v=BIGINT"), "decimal=");
    assertInvalid(() -> readCsv(text + "1,2\n".repeat(70_000), "type.v=BIGINT"), "decimal=");
    assertInvalid(() -> readUnsampled(pinFile("t.csv", "v,price\n1,0.55\n"), text), "decimal=");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"id,quantity", "\"id\",\"quantity\"", "Quantity,ID"})
  void refusesRepeatedHeaderInAnySpelling(String header) {
    assertInvalid(
        () -> readCsv("\uFEFFid,quantity\r\n1,9\r\n\uFEFF" + header + "\r\n3,100\r\n"),
        "line 3",
        "repeats the header");
  }

  @Test
  void removesByteOrderMarkOfConcatenatedFile() {
    assertThat(readCsv("\uFEFFDE,1\n\uFEFFDE,1\n", "header=false").stream().distinct()).hasSize(1);
  }

  @Test
  void readsThreeDigitExponentAsDouble() {
    assertThat(listTypes(pinFile("t.csv", "p,code\n0.5,1E100\n1.5e-120,2E200\n")))
        .containsExactly("DOUBLE", "VARCHAR");
  }

  @ParameterizedTest
  @CsvSource({"25:00 AM", "13:00 AM", "24:00 PM"})
  void refusesHourBeyondHalfOfDay(String time) {
    assertInvalid(() -> readCsv("id,v\n1," + time, "type.v=TIME"), time);
  }

  @Test
  void keepsQuotedEmptyRowsOfSingleColumn() {
    PinnedInput input = pinFile("t.csv", "email\r\n\"\"\r\na@example.com\r\n\r\n\"\"\r\n");

    assertThat(fixture.readRows(input)).hasSize(3);
    assertThat(readInRanges(input, 5)).hasSize(3);
    assertThat(readCsv("a,b\n1,2\n\"\"\n")).hasSize(1);
  }

  @Test
  void keepsSpacesOfQuotedTextButNotOfNumbers() {
    writeFile("t.csv", "code,n\n\" A1\",\" 1 \"\n \"A\"\"1\t\" ,2\n\" \",4\n  A1 ,3\n");

    assertThat(
            fixture.queryInput("t.csv", "SELECT '<' || code || '>' || coalesce(n + 1, 0) FROM t"))
        .zipSatisfy(
            List.of("< A1>2", "<A\"1\t>3", "< >5", "<A1>4"),
            (row, expected) -> assertThat(row).contains(expected));
  }

  @Test
  void refusesQuotesThatMayJoinRows() {
    String text = "id\tkind\tkg\n1\tpallet\t3\n2\t\"\t6\n3\tbox\t9\n4\t\"\t12\n";

    assertInvalid(() -> readCsv(text), "line 3", "escape=none");
    assertThat(readInRanges(pinFile("t.csv", text, "escape=none"), 7)).hasSize(4);
    assertThat(readCsv(text, "escape=quote")).hasSize(2);
    assertThat(readCsv("id,address,kg\n1,\"Main St, 5\nHull, UK\",3\n")).hasSize(1);
  }

  @Test
  void firstIsoDateDoesNotRejectDeclaredOrder() {
    assertThat(
            readCsv(
                "id,v\n1,2027-01-05\n2,13.01.2027\n",
                "type.v=DATE",
                "date-order=dmy",
                "error-column=e"))
        .last()
        .asString()
        .contains("2027-01-13");
  }

  @Test
  void refusesEncodingThatTheFileContradicts() {
    assertInvalid(() -> readCsv("\uFEFFid,v\n1,ä\n", "encoding=windows-1252"), "byte order mark");
    writeFile("t.csv", "id,v\n1,a\n".getBytes(UTF_16LE));
    fixture.csvOptions.put("t", List.of("encoding=UTF-16", "header=true"));
    assertInvalid(() -> fixture.openInput("t.csv"), "encoding=UTF-16LE");
  }

  @Test
  void acceptsStoredValueThatEqualsItsDirectory() {
    writeFile("csv/month=01/a.csv", "month,id\n01,1\n");
    writeFile("csv/month=2/a.csv", "month,id\n2,1\n");
    writeFile("json/rate=1.5/a.jsonl", "{\"rate\": 1.5}");
    writeFile("json/rate=1.25/a.jsonl", "{\"rate\": 1.25}");

    assertThat(fixture.readRows("csv")).hasSize(2);
    assertThat(fixture.readRows("json")).hasSize(2);
  }

  @Test
  void refusesJsonStringThatMayBeAnotherNumber() {
    assertInvalid(
        () -> readUnsampled(pinFile("t.jsonl", "{\"v\": 1}"), "{\"v\": \"007\"}"), "007", "type.v");
    assertInvalid(
        () -> fixture.readRows(pinFile("t.jsonl", "{\"v\": \"12,500\"}", "type.v=DECIMAL(18,3)")),
        "12,500");
  }

  @Test
  void malformedJsonRowsReachErrorColumn() {
    String text =
        "{\"id\": 1, \"post\": {\"a\": \"\\\\ud83d \\ud83d\\ude00\"}}\n{\"ID\": 2}\n{\"post\": {\"a\": \"\\ud83d\"}}\n";
    PinnedInput input =
        pinFile("t.jsonl", text, "type.id=BIGINT", "type.post=JSON", "error-column=e");

    assertThat(fixture.readRows(input, input.listColumnNames(), "FROM t WHERE e IS NOT NULL"))
        .hasSize(2);
    assertInvalid(() -> readUnsampled(input, "{\"id\": 1}\r{\"id\": 2}\r"), "carriage return");
  }

  @Test
  void mapOfMapsStaysJson() {
    String text =
        IntStream.range(0, 2500)
            .mapToObj(
                index -> "{\"stock\": {\"s%d\": {\"k%d\": 1}}}\n".formatted(index / 50, index % 50))
            .collect(Collectors.joining());

    assertThat(listTypes(pinFile("t.jsonl", text))).containsExactly("JSON");
  }
}
