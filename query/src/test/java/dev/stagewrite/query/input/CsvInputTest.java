package dev.stagewrite.query.input;

import static dev.stagewrite.query.input.InputFixture.assertInvalid;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.query.engine.Column;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CsvInputTest extends InputTestBase {
  private InputSource openCsv(String text) {
    try {
      fixture.writeFile("rates.csv", text.getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return fixture.openInput("rates.csv");
  }

  @Test
  void readsTheSameTableHoweverItWasSaved() {
    for (String text :
        List.of(
            "zip,rate,day,note\n00123,1234.50,2027-01-13,\"a, \"\"b\"\"\"\n45678,2,2027-02-01,\n",
            "\uFEFFzip,rate,day,note\r\n00123,\"1,234.50\",1/13/2027,\"a, \"\"b\"\"\"\r\n45678,2,2/1/2027,\"\"\r\n,,,\r\n",
            "Rates 2027;;;\n\n zip ;rate;day;note;\n00123;1.234,50;13.01.2027;\"a, \"\"b\"\"\";\n\n45678; 2 ;01.02.2027;;",
            "Rates, January\nzip\trate\tday\tnote\n00123\t1234,50\t2027/01/13\t\"a, \"\"b\"\"\"\n45678\t2\t2027/02/01\t\n")) {
      InputSource source = openCsv(text);
      assertThat(source.getColumns())
          .as(text)
          .containsExactly(
              new Column("zip", "VARCHAR"),
              new Column("rate", "DECIMAL(18,2)"),
              new Column("day", "DATE"),
              new Column("note", "VARCHAR"));
      assertThat(fixture.readRows(source.pinInput(List.of())))
          .as(text)
          .containsExactly("00123|1234.50|2027-01-13|a, \"b\"", "45678|2.00|2027-02-01|NULL");
    }
  }

  @Test
  void keepsTextThatANumberWouldChange() {
    assertThat(
            openCsv(
                    "count,phone,long_id,code,flag,time,rate\n-1,+4912,12345678901234567890,1E5,TRUE,2027-01-01T10:00:00Z,0.125\n2,+4913,1,2E7,false,2027-01-01 10:00:00+02,1.125")
                .getColumns())
        .extracting(Column::type)
        .containsExactly(
            "BIGINT",
            "VARCHAR",
            "VARCHAR",
            "VARCHAR",
            "BOOLEAN",
            "TIMESTAMP WITH TIME ZONE",
            "DECIMAL(18,3)");
    assertThat(
            fixture.readRows(
                openCsv("code\nNA\nNULL\n").pinInput(List.of()),
                Set.of("code"),
                "SELECT count(code) FROM t"))
        .containsExactly("2");
    assertThat(fixture.readRows(openCsv("a,b\n").pinInput(List.of()))).isEmpty();
  }

  @Test
  void namesAmbiguousValuesAndMalformedRows() throws IOException {
    assertInvalid(() -> openCsv("id,day\n1,01/02/2027\n"), "'01/02/2027'", "'day'", "YYYY-MM-DD");
    assertInvalid(() -> openCsv("id;rate\n1;1.234\n"), "'1.234'", "thousands");
    assertInvalid(() -> openCsv("id,rate\n1,\"1,234\"\n"), "'1,234'", "thousands");
    assertInvalid(() -> openCsv("a,b,c\n1,2,3\n4,5\n6,7,8\n"), "rates.csv", "[4, 5]");
    assertInvalid(() -> openCsv("a,b\n1,2,3\n4,5,6\n"), "[1, 2, 3]");
    assertInvalid(() -> openCsv("a,b\n1,2\na,b\n"), "repeats");
    assertInvalid(() -> openCsv("name,fee\na,1.50\nb,2\nTotal,3.50\n"), "total of column 'fee'");
    assertThat(fixture.readRows(openCsv("name,fee\nShell,1\nTotal,2\n").pinInput(List.of())))
        .hasSize(2);
    assertInvalid(() -> openCsv("a,A\n1,2\n"), "twice");
    assertInvalid(() -> openCsv("x,1.5\ny,2.5\n"), "header");
    assertInvalid(() -> openCsv("a,b\n1,\"open\n2,x\n"), "rates.csv");
    fixture.writeFile("rates.csv", "port\nMalmö\n".getBytes(StandardCharsets.ISO_8859_1));
    assertInvalid(() -> fixture.openInput("rates.csv"), "UTF-8");
  }

  @Test
  void neverTakesADataRowForTheHeader() {
    assertInvalid(() -> openCsv(",name\n0,foo\n1,bar\n"), "[0, foo]", "named column");
    assertInvalid(() -> openCsv("name\nfoo\nbar\nSmith; John\nx; y\n"), "[Smith, John]", "title");
    assertInvalid(() -> openCsv("name\nSmith, John\n"), "[Smith, John]", "title");
    assertInvalid(() -> openCsv("# of items,name\nthree,foo\nfour,bar\n"), "comment");
    assertInvalid(() -> openCsv("1,foo\n2,bar\n"), "add a header");
    assertInvalid(() -> openCsv("2027-01-13,foo\n2027-01-14,bar\n"), "add a header");
    assertThat(
            fixture.readRows(
                openCsv("# exported today, by hand\nregion,2026,2027\nnorth,1,2\n")
                    .pinInput(List.of())))
        .containsExactly("north|1|2");
  }

  @Test
  void keepsNumbersThatADoubleWouldChange() {
    assertThat(openCsv("huge,long,usual\n1e+999,1." + "1".repeat(40) + ",1.5e-3\n").getColumns())
        .extracting(Column::type)
        .containsExactly("VARCHAR", "VARCHAR", "DOUBLE");
  }

  @Test
  void refusesFileThatWasTruncatedToNothing() throws IOException {
    fixture.writeFile("rates/1.csv", "zone,rate\n1,2\n".getBytes(UTF_8));
    fixture.writeFile("rates/2.csv", new byte[0]);
    assertInvalid(() -> fixture.openInput("rates"), "2.csv", "0 bytes");
  }

  @Test
  void refusesUtf16AndInputPastTheLimits() throws IOException {
    assertInvalid(() -> openCsv(",".repeat(200_000)), "200001 columns");
    assertInvalid(
        () -> openCsv("a,b\n1," + "x".repeat(3_000_000)), "rates.csv", "Maximum line size");
    fixture.writeFile("rates.csv", "a,b\n1,2\n".getBytes(StandardCharsets.UTF_16LE));
    assertInvalid(() -> fixture.openInput("rates.csv"), "UTF-8");
  }
}
