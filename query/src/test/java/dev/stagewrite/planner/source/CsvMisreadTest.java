package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A CSV file gives the values that were written, or a refusal that names an option. */
class CsvMisreadTest extends InputTestBase {
  private List<String> readRows(String text, String... options) {
    try {
      fixture.writeFile("rates.csv", text.getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    fixture.csvOptions.put("t", List.of(options));
    return fixture.readRows("rates.csv");
  }

  private List<String> readDeclared(String type, String cells) {
    return readRows("v\n" + cells.replace('|', '\n'), "type.v=" + type);
  }

  @Test
  void refusesValueThatItsDeclaredTypeWouldChange() {
    for (String pair :
        List.of(
            "DATE=13-01-27",
            "DATE=2027-01-13 00:00:00.0000001",
            "DATE=2027-01-13 00:00:00-05:00",
            "TIMESTAMP=13 01 27 10:00",
            "TIMESTAMP=2027-01-13 23:05:00-05:00",
            "TIMESTAMP=2027-01-13 23:05:00 Europe/Berlin",
            "TIMESTAMPTZ=2027-01-13 09:05:30.1234567",
            "TIME=2027-01-13 09:05:00",
            "TIME=09:05:00+02",
            "DOUBLE=9007199254740993",
            "DOUBLE=1e-999",
            "BIGINT=0x10",
            "BIGINT=1.0000000000000000001",
            "INTEGER=3000000000",
            "DECIMAL(38,2)=123456789012345678901234.567")) {
      String[] parts = pair.split("=");
      assertInvalid(() -> readDeclared(parts[0], parts[1]), parts[1], parts[0]);
    }
    assertInvalid(
        () -> readRows("v\n1.250\n2.5\n", "type.v=DECIMAL(9,3)", "decimal=comma"), "'2.5'");
  }

  @Test
  void convertsValueThatItsDeclaredTypeHolds() {
    assertThat(readDeclared("BIGINT", "007|+49|2.0|1e3")).containsExactly("7", "49", "2", "1000");
    assertThat(readDeclared("DOUBLE", "0.10000000000000001|1e300|-inf"))
        .containsExactly("0.1", "1e+300", "-inf");
    assertThat(readDeclared("BOOLEAN", "1|no")).containsExactly("true", "false");
    assertThat(readDeclared("DATE", "2027-01-13 00:00")).containsExactly("2027-01-13");
    assertThat(readDeclared("TIMESTAMPTZ", "2027-01-13 10:00:00 Europe/Berlin"))
        .containsExactly("2027-01-13 14:30:00+05:30");
    assertThat(readRows("v\n1.250\n007\n", "type.v=BIGINT", "decimal=comma"))
        .containsExactly("1250", "7");
  }

  @Test
  void keepsEveryDigit() {
    assertThat(readRows("v\n12345678901.12345678\n0E-8\n1.2E-7\n"))
        .containsExactly("12345678901.12345678", "0.00000000", "0.00000012");
    assertThat(readRows("v\n1.50000000\n0E-8\n")).containsExactly("1.50000000", "0.00000000");
    assertThat(readRows("v\n0.30000000000000004\n1e-05\n"))
        .containsExactly("0.30000000000000004", "1e-05");
    assertInvalid(() -> readRows("v\n2027-01-13 09:05:30.1234567\n"), "microsecond", "VARCHAR");
    assertThat(readRows("v\n2027-01-13 09:05:30.1234560\n"))
        .containsExactly("2027-01-13 09:05:30.123456");
  }

  @Test
  void keepsDottedCodes() {
    assertThat(readRows("k,v\na,1.234.567\nb,\"12,345\"\n"))
        .containsExactly("a|1234567.000", "b|12.345");
    assertThat(readRows("k,v\na,192.168.100.101\n")).containsExactly("a|192.168.100.101");
    assertInvalid(() -> readRows("k;v\na;192.168.100.101\nb;10.100.100.102\n"), "decimal=comma");
    assertThat(readRows("k;v\na;1.234.567\nb;12\n")).containsExactly("a|1234567", "b|12");
    assertThat(readRows("k;v\na;1.234.567\n", "decimal=comma")).containsExactly("a|1234567");
  }

  @Test
  void refusesFileThatTwoDelimitersFit() {
    for (String separator : List.of(";", "|", "\t")) {
      String text = "ACME,HAM" + separator + "RTM,120\n";
      assertInvalid(() -> readRows(text, "header=false"), "t.delimiter=comma");
      assertThat(readRows(text, "header=false", "delimiter=comma"))
          .containsExactly("ACME|HAM" + separator + "RTM|120");
    }
    assertThat(readRows("a;1,5\nb;2,5\n", "header=false")).containsExactly("a|1.5", "b|2.5");
    assertThat(readRows("k;weight, kg\na;1,5\n")).containsExactly("a|1.5");
  }

  @Test
  void refusesDoubledBackslashThatSparkMayHaveWritten() {
    String text = "v\n\"C:\\\\scans,old\"\n";
    assertInvalid(() -> readRows(text), "t.escape=backslash");
    assertThat(readRows(text, "escape=backslash")).containsExactly("C:\\scans,old");
    assertThat(readRows("v\n\"\\\\host\\scans,old\"\n")).containsExactly("\\\\host\\scans,old");
  }

  @Test
  void readsZoneNamesBesideOffsets() {
    assertThat(
            readDeclared(
                "TIMESTAMPTZ",
                "2027-01-13 10:00:00+01|2027-01-13 10:00:00 Europe/Berlin|2027-01-13 09:00:00 UTC"))
        .hasSize(3)
        .containsOnly("2027-01-13 14:30:00+05:30");
  }

  @Test
  void keepsTimeRangesAsText() {
    assertThat(readRows("id,v\n1,13.01.2027 08:00-10:00\n2,14.01.2027 09:00-17:00\n"))
        .containsExactly("1|13.01.2027 08:00-10:00", "2|14.01.2027 09:00-17:00");
  }

  @Test
  void refusesOffsetThatMayEndATimeRange() {
    for (String cell :
        List.of(
            "13.01.2027 08:00-12:00",
            "2027-01-13 22:00-06:00",
            "1/13/2027 8:00-10",
            "1/13/2027 8:00AM-10:00",
            "1/13/2027 8:00 pm-10:00")) {
      assertInvalid(() -> readRows("id,v\n1," + cell), cell, "t.type.v=VARCHAR", "TIMESTAMPTZ");
    }
    assertInvalid(() -> readRows("id,v\n1,2027-01-13T08:00-16:00"), "t.type.v=VARCHAR");
    assertThat(readDeclared("TIMESTAMPTZ", "2027-01-13 08:00-10:00"))
        .containsExactly("2027-01-13 23:30:00+05:30");
  }

  @Test
  void spaceInOneTimeRangeIsNoEvidenceOfOffsets() {
    for (String cells :
        List.of(
            "13.01.2027 08:00-10:00\n14.01.2027 09:00 -11:00",
            "14.01.2027 09:00 -11:00\n13.01.2027 08:00-10:00")) {
      assertInvalid(() -> readRows("v\n" + cells), "may be a time range");
      assertThat(readRows("v\n" + cells + "\n15.01.2027 09:00-17:00"))
          .containsAll(cells.lines().toList());
    }
  }

  @Test
  void readsUnambiguousOffsets() {
    for (String cells :
        List.of(
            "2027-01-13T08:00-10:00",
            "2027-01-13 06:00:00-12:00",
            "2027-01-13 08:00 -10:00",
            "2027-01-13 08:00-1000",
            "2027-01-13 08:00-10:00\n2027-01-14 08:00+14:00")) {
      assertThat(readRows("v\n" + cells)).containsOnly("2027-01-13 23:30:00+05:30");
    }
  }
}
