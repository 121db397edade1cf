package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Totals and units are refused by stated rules, in the sample and in every other file. */
class CsvRowRulesTest extends TextTestBase {
  private static final String HEADER = "k,note,v\n";
  private static final String SAMPLE = HEADER + "a,x,1.25\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Total,x,7",
        "b,GRAND TOTAL:,7\nc,x,1",
        "Subtotal,x,3\nc,x,9",
        "b,Total North,\nc,x,1",
        "Zwischensumme,x,1",
        "Sum,x,1",
        "Somme,x,1",
        "Totaal,x,1",
        "Gesamt,x,1",
        "Overall,x,1",
        "Razem,x,1",
        "Итого,x,1",
        "ИТОГО,x,1",
        "合計,x,1",
        ",x,7",
        "-,x,7",
        "All,x,7\n\n,,\n"
      })
  void refusesMarkedTotal(String rows) {
    String text = SAMPLE + rows;
    assertInvalid(() -> pinFile("t.csv", text), "t.csv", "line 3", "t.totals=data");
    assertInvalid(
        () -> readUnsampled(pinFile("t.csv", SAMPLE), text),
        "later-t.csv",
        "line 3",
        "t.totals=data");
    assertThat(fixture.readRows(pinFile("t.csv", text, "totals=data")))
        .hasSize(rows.contains("\nc") ? 3 : 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,x,1\nb,x,2\nTotal Quality Logistics,x,3",
        "a,x,120.50\nb,x,80.25\nc,x,99.10\nd,x,299.85",
        "a,lump sum,1\nb,summer,",
        ",x,1\n-,x,2\nAll,x,3\nb,x,6",
        "Ann,Average,2\nMax,,2"
      })
  void readsUnmarkedRowsWhateverTheirSums(String rows) {
    PinnedInput input = pinFile("t.csv", HEADER + rows);
    assertThat(fixture.readRows(input))
        .hasSize((int) rows.lines().count())
        .isEqualTo(readInRanges(input, 1));
  }

  @Test
  void refusesLastRowOfDividedFileThatEmptyRowsFollow() {
    InputFile file =
        writeFile(
            "large.csv",
            HEADER + "a,\"x\",1\n".repeat(40_000) + ",\"x\",7\n" + "\"\",\" \",\n".repeat(20_000));
    PinnedInput input = pinFile("t.csv", SAMPLE).withFiles(cutFile(file, 110_000).subList(0, 3));
    assertInvalid(() -> fixture.readRows(input), "line 40002", "t.totals=data");
  }

  @ParameterizedTest
  @ValueSource(strings = {",,EUR", "Unit,,furlongs", "-,,[m/s]", ",,%", "shirt,x,m"})
  void refusesColumnThatIsTypedExceptInItsFirstRow(String row) {
    String text = HEADER + "\r\n" + row + "\na,x,30\nb,x,4\n";
    assertInvalid(() -> pinFile("t.csv", text), "line 3", "units", "t.type.v=VARCHAR");
    PinnedInput unsampled =
        pinFile("t.csv", SAMPLE).withFiles(List.of(writeFile("later.csv", text)));
    assertInvalid(
        () -> fixture.readRows(unsampled, Set.of("k"), "SELECT k FROM t"),
        "later.csv",
        "line 3",
        "units");
    assertThat(fixture.readRows(pinFile("t.csv", text, "type.v=VARCHAR"))).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "kg,g,1000\nkm,m,1000",
        "a,kg,EUR\nb,lb,USD",
        "a,kg,EUR",
        "a,kg,EUR\nb,,",
        "unit,,kg\nretries,,3\nowner,,Ann",
        "a,x,m\nb,x,4\nc,x,m",
        "a,x,20GP\nb,x,40HC"
      })
  void readsDataThatResemblesUnits(String rows) {
    assertThat(fixture.readRows(pinFile("t.csv", HEADER + rows)))
        .hasSize((int) rows.lines().count());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "120 kg|75 kg",
        "1.5kg|75kg",
        "120 kg|0|75 kg",
        "9 m³|10 m³",
        "EUR 9.50|EUR 10.25"
      })
  void refusesNumbersWithOneCommonUnit(String cells) {
    assertInvalid(
        () -> pinFile("t.csv", HEADER + "a,x," + cells.replace("|", "\nb,x,")),
        "a unit",
        "t.type.v=VARCHAR");
    assertThat(fixture.openInput("t.csv").checkColumns(Set.of("k"))).isEmpty();
  }
}
