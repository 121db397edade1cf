package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.input.PinnedInput;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Neither an error column nor the limits of the sample hide an ambiguous value. */
class TextAmbiguityTest extends TextTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DATE | 03/04/2027 01/02/2027 | date-order=mdy | 2027-01-02",
        "DATE | 13/01/2027 01/02/2027 01/14/2027 | date-order=mdy | 2027-01-02",
        "DECIMAL(18,3) | 1,5 1.234 12.50 | decimal=point | 1.234"
      })
  void refusesAmbiguousFormatDespiteErrorColumn(
      String type, String values, String option, String expectedValue) {
    String text = "id;v\n1;" + values.replace(" ", "\n1;");
    assertInvalid(
        () -> fixture.readRows(pinFile("t.csv", text, "error-column=e", "type.v=" + type)),
        "ambiguous",
        option.substring(0, option.indexOf('=')));
    assertThat(
            fixture
                .readRows(pinFile("t.csv", text, "error-column=e", "type.v=" + type, option))
                .get(1))
        .contains(expectedValue)
        .doesNotContain(";");
  }

  @ParameterizedTest
  @CsvSource({"8471.30,8471.3", "8471.30,8471.3000", "8471.30,84", "8471,12E3", "8471,1.0"})
  void refusesUnsampledQuotedNumberThatItsTypeWouldAlter(String sampledValue, String value) {
    String sample = "id,v\n1,\"" + sampledValue + "\"\n";
    String unsampled = "id,v\n1,\"" + value + "\"\n";
    PinnedInput input = pinFile("t.csv", sample);
    assertThat(readUnsampled(input, sample).get(0)).contains(sampledValue);
    assertInvalid(() -> readUnsampled(input, unsampled), value, "line 2", "may be a code");
    assertThat(
            readUnsampled(pinFile("t.csv", sample, "type.v=" + listTypes(input).get(1)), unsampled))
        .isEqualTo(readUnsampled(input, unsampled.replace("\"", "")));
  }

  @Test
  void refusesUnsampledTimestampWithoutOffset() {
    for (String name : List.of("t.csv", "t.jsonl")) {
      String sample =
          name.endsWith("csv") ? "v\n2027-01-13T09:05:30Z\n" : "{\"v\": \"2027-01-13T09:05:30Z\"}";
      String unsampled = sample.replace("Z", "");
      assertInvalid(() -> readUnsampled(pinFile(name, sample), unsampled), "no UTC offset");
      assertThat(readUnsampled(pinFile(name, sample, "type.v=TIMESTAMPTZ"), unsampled)).hasSize(1);
      fixture.csvOptions.clear();
    }
  }

  @Test
  void refusesUnsampledFileOfTimeRanges() {
    String sample = "id,v\n1,13.01.2027 08:00+01:00\n";
    String row = "2,13.01.2027 08:00-10:00\n";
    PinnedInput input = pinFile("t.csv", sample);
    assertThat(readUnsampled(input, sample + row))
        .isEqualTo(fixture.readRows(pinFile("t.csv", sample + row)));
    assertThat(readUnsampled(pinFile("t.csv", sample, "type.v=TIMESTAMPTZ"), "id,v\n" + row))
        .hasSize(1);
    assertInvalid(
        () -> readUnsampled(input, "id,v\n" + row),
        "later-t.csv",
        "line 2",
        "08:00-10:00",
        "type.v=TIMESTAMPTZ");
  }

  @ParameterizedTest
  @CsvSource({"header=true", "error-column=e", "type.v=DOUBLE"})
  void refusesFirstDecimalCommaAfterFileHead(String option) {
    String sample = "id,v\n1,\"2,5\"\n1,\"2,125\"\n";
    String head = "id,v\n1,1.000\n" + "1234567890123,7\n".repeat(20_000);
    String unsampled = head + "1,\"1,5\"\n";
    assertThat(readUnsampled(pinFile("t.csv", sample, option, "decimal=comma"), unsampled).get(0))
        .contains("1000");
    PinnedInput input = pinFile("t.csv", sample, option);
    assertThat(readUnsampled(input, head + "1,\"1,234.5\"\n")).hasSize(20_002);
    assertInvalid(
        () -> readUnsampled(input, unsampled),
        "later-t.csv",
        "line 20003",
        "'1,5'",
        "decimal=comma");
  }

  @ParameterizedTest
  @CsvSource({
    "10:00, 9:05, type.v=TIME",
    "10:00:30, 10:05 PM, type.v=TIME",
    "n/a, 9, null=PLACEHOLDER",
    "-, 13.01.2027, null=PLACEHOLDER"
  })
  void refusesUnsampledValueThatTextWouldMisorder(String sampled, String unsampled, String advice) {
    String sample = "id,v\n1," + sampled + "\n";
    String file = sample + "2," + unsampled + "\n";
    for (String option : List.of("header=true", "error-column=e")) {
      PinnedInput input = pinFile("t.csv", sample, option);
      assertThat(readUnsampled(input, sample + "2,closed\n3,\n")).hasSize(3);
      assertInvalid(() -> readUnsampled(input, file), "line 3", "'" + unsampled + "'", advice);
    }
    assertThat(readUnsampled(pinFile("t.csv", sample, "type.v=VARCHAR"), file)).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "13.01.2027, header=true",
    "13.01.2027, date-order=dmy",
    "2027-01-13, header=true",
    "2027-01-13, date-order=ymd"
  })
  void refusesTimeRangeAfterFileHeadWithoutValues(String date, String option) {
    PinnedInput input = pinFile("t.csv", "id,v\n1," + date + " 08:00+01:00\n", option);
    String head = "id,v\n" + "1234567890123,\n".repeat(20_000);
    assertThat(readUnsampled(input, head + "2," + date + " 08:00+02:00\n")).hasSize(20_001);
    assertInvalid(
        () -> readUnsampled(input, head + "2," + date + " 08:00-10:00\n"),
        "line 20002",
        "type.v=TIMESTAMPTZ");
  }
}
