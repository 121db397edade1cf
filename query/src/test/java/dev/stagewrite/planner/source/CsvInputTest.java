package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.engine.Column;
import dev.stagewrite.input.PinnedInput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class CsvInputTest extends InputTestBase {
  private InputSource openInput(String name, String... options) {
    fixture.csvOptions.put("t", List.of(options));
    InputSource source = fixture.openInput(name);
    source.checkColumns(source.pinInput(List.of()).listColumnNames());
    return source;
  }

  private void writeFile(String name, String text) {
    try {
      fixture.writeFile(name, text.getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private InputSource openCsv(String text, String... options) {
    writeFile("rates.csv", text);
    return openInput("rates.csv", options);
  }

  private void assertRows(InputSource source, String... expectedRows) {
    assertThat(fixture.readRows(source.pinInput(List.of()))).containsExactly(expectedRows);
  }

  /** Asserts the type and the maximum of the column {@code v}, whose cells are separated by "|". */
  private void assertMaximum(String cells, String expected, String... options) {
    PinnedInput input =
        openCsv("k,v\nx," + cells.replace("|", "\nx,"), options).pinInput(List.of());
    assertThat(fixture.readRows(input, Set.of("v"), "SELECT typeof(max(v)), max(v) FROM t"))
        .as(cells)
        .containsExactly(expected);
  }

  @Test
  void ordersValuesByTheirMeaning() {
    assertMaximum(".50|10.25|+9.75", "DECIMAL(18,2)|10.25");
    assertMaximum("1 234.50|9", "DECIMAL(18,2)|1234.50");
    assertMaximum("1E5|9|2.125e-3", "DOUBLE|100000.0");
    assertMaximum("1/13/2027 9:05|1/13/2027 10:00", "TIMESTAMP|2027-01-13 10:00:00");
    assertMaximum("1/13/27 12:05:01 AM|1/13/27 1:00 PM|1/13/27", "TIMESTAMP|2027-01-13 13:00:00");
    assertMaximum(
        "2027-01-13 9:05 UTC|2027-01-13T10:00:00.9999990-0100",
        "TIMESTAMP WITH TIME ZONE|2027-01-13 16:30:00.999999+05:30");
    assertMaximum("9-Mar-27|10-Apr-27", "DATE|2027-04-10");
    assertMaximum("False|TRUE", "BOOLEAN|true");
    assertMaximum("9:05|10:00", "TIME|10:00:00");
    assertMaximum("1.2.10|10.20.30", "VARCHAR|10.20.30");
  }

  @Test
  void keepsQuotedCodesThatANumberWouldAlter() {
    assertRows(openCsv("code,duty\n\"8471.30\",5\n\"8471.3012\",7\n"), "8471.30|5", "8471.3012|7");
    assertRows(openCsv("code\n\"1.1\"\n\"1.10\"\n"), "1.1", "1.10");
    assertMaximum("\"1E5\"|\"2E1\"", "VARCHAR|2E1");
    assertMaximum("\"9.50\"|\"10.25\"", "DECIMAL(18,2)|10.25");
    String allQuoted = "\"fee\"\n\"9.5\"\n\"10.25\"\n";
    assertInvalid(() -> openCsv(allQuoted), "t.type.fee=DECIMAL(18,2)");
    assertRows(openCsv(allQuoted, "type.fee=DECIMAL(18,2)"), "9.50", "10.25");
  }

  @Test
  void namesTheOptionThatSettlesAnAmbiguity() {
    assertInvalid(
        () -> openCsv("k,v\na,9.50\nb,n/a\n"),
        "'n/a'",
        "--csv-option 't.null=n/a'",
        "t.type.v=VARCHAR");
    assertThat(fixture.openInput("rates.csv").checkColumns(Set.of("k"))).isEmpty();
    assertInvalid(() -> openCsv("k,v\na,$9.50\nb,$10.25\n"), "'$9.50'", "symbol");
    assertInvalid(() -> openCsv("k,v\na,13/1/2027\nb,1/14/2027\n"), "'1/14/2027'", "format");
    assertInvalid(() -> openCsv("k,v\na,9.50\nb,about 3\nc,10.25\n"), "'about 3'");
    assertMaximum("9.50|n/a|10.50|-", "DECIMAL(18,2)|10.50", "null=n/a", "null=-");
    assertMaximum("9.50|n/a", "VARCHAR|n/a", "type.v=varchar");
    assertMaximum("9.50|NaN", "DOUBLE|nan", "type.v=DOUBLE");
    assertMaximum("1.250|9", "BIGINT|1250", "decimal=comma");
    assertMaximum("01/02/2027", "DATE|2027-02-01", "date-order=dmy");
    assertInvalid(() -> openCsv("k,v\na,1\n", "header=true", "header=false"), "two values");
    assertRows(openCsv("1,a\n2,b\n", "header=false"), "1|a", "2|b");
    assertRows(openCsv("2026,2027\n1,2\n", "header=true"), "1|2");
    assertInvalid(() -> openCsv("k,v\na,1.5\n", "type.v=BIGINT"), "'1.5'", "BIGINT");
    assertInvalid(() -> openCsv("k,v\na,1\n", "type.w=BIGINT"), "type.w", "[k, v]");
    assertInvalid(() -> openCsv("k,v\na,1\n", "type.v=INT); DROP"), "expected header=");
  }

  @Test
  void readsEachFileInItsOwnFormatWithItsDirectoryValues() throws IOException {
    writeFile("in/month=9/chicago.csv", "kg,day\n1.250,1/13/2027\n");
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (GZIPOutputStream stream = new GZIPOutputStream(compressed)) {
      stream.write("day;kg\n14/1/2027;12,5\n".getBytes(UTF_8));
    }
    fixture.writeFile("in/month=10/hamburg.csv.gz", compressed.toByteArray());
    assertRows(openInput("in"), "2027-01-14|12.500|10", "2027-01-13|1.250|9");
    assertThat(openInput("in").getColumns()).contains(new Column("month", "BIGINT"));
    writeFile("in/month=9/leeds.csv", "kg,day\n1,1/2/2027\n");
    assertInvalid(() -> openInput("in"), "leeds.csv", "t.date-order=dmy");
    writeFile("in/month=9/leeds.csv", "kg,day\nNA,\n");
    assertInvalid(() -> openInput("in"), "t.null=NA");
    fixture.writeFile("cut.csv.gz", Arrays.copyOf(compressed.toByteArray(), 20));
    assertInvalid(() -> openInput("cut.csv.gz"), "Cannot decompress");
  }

  @Test
  void readsTheDefaultLayoutsOfPandasRAndSpark() {
    assertRows(openCsv(",lane\n0,north\n1,south\n"), "0|north", "1|south");
    assertThat(openCsv("\"\",\"lane\"\n\"1\",\"north\"\n").getColumns())
        .extracting(Column::name)
        .containsExactly("column0", "lane");
    assertRows(openCsv("a,b\n\"12\\\" pipe, \\\\\",C:\\new\n"), "12\" pipe, \\|C:\\new");
    assertRows(openCsv("a,b\n\"C:\\\",\"x\"\n"), "C:\\|x");
    assertRows(openCsv("a\tb\tc\n12\" pipe\t\t \"x\"\n"), "12\" pipe|NULL|x");
    assertInvalid(() -> openCsv("a,b\nAlder,1\n\"Birch,2\nCedar,3\n"), "line 3");
    assertInvalid(() -> openCsv("a,b\n\"Birch,2\n\"Cedar\",3\n"), "line 2");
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
                    "count,phone,long_id,code,flag,time,rate\n-1,+4912,12345678901234567890,2E7,TRUE,2027-01-01T10:00:00Z,0.125\n2,+4913,1,1F5,false,2027-01-01 10:00:00+02,1.125")
                .getColumns())
        .extracting(column -> column.type().toString())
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
    assertInvalid(() -> openCsv("name,fee\na,1.50\nb,2\nTotal,3.50\n"), "may be a total");
    assertThat(
            fixture.readRows(openCsv("name,fee\nShell,1\nTotal Energies,2\n").pinInput(List.of())))
        .hasSize(2);
    assertInvalid(() -> openCsv("a,A\n1,2\n"), "twice");
    assertInvalid(() -> openCsv("x,1.5\ny,2.5\n"), "header");
    assertInvalid(() -> openCsv("a,b\n1,\"open\n2,x\n"), "rates.csv");
    fixture.writeFile("rates.csv", "port\nMalmö\n".getBytes(StandardCharsets.ISO_8859_1));
    assertInvalid(() -> fixture.openInput("rates.csv"), "UTF-8");
  }

  @Test
  void neverTakesADataRowForTheHeader() {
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
        .extracting(column -> column.type().toString())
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
    assertInvalid(() -> openCsv(",".repeat(200_000)), "2000 columns");
    assertInvalid(() -> openCsv("a,b\n1," + "x".repeat(3_000_000)), "rates.csv", "bytes in a cell");
    fixture.writeFile("rates.csv", "a,b\n1,2\n".getBytes(StandardCharsets.UTF_16LE));
    assertInvalid(() -> fixture.openInput("rates.csv"), "UTF-8");
  }
}
