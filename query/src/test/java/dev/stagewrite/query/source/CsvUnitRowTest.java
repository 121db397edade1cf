package dev.stagewrite.query.source;

import static dev.stagewrite.query.source.InputFixture.assertInvalid;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row of units below the header is not read as data. */
class CsvUnitRowTest extends InputTestBase {
  private void writeRows(String rows) throws IOException {
    fixture.writeFile("items.csv", ("k,v,w\n" + rows).getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {",kg,EUR", "Unit,kg,", "-,[m/s],(°C)", "YYYY-MM-DD,mm,V", ",in EUR,%", ",m,s"})
  void refusesRowOfUnits(String row) throws IOException {
    writeRows(row + "\na,9,30\nb,12,4\n");
    assertInvalid(() -> fixture.readRows("items.csv"), "line 2", "units", "t.type.v=VARCHAR");
    fixture.csvOptions.put("t", List.of("type.v=VARCHAR"));
    assertThat(fixture.openInput("items.csv").getColumns()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "shirt,m,\nshoe,42,7",
        ",L,A\nshoe,42,7",
        "kg,g,1000\nkm,m,1000",
        ",kg,EUR\n,lb,USD",
        ",kg,EUR",
        ",kg,EUR\na,,",
        "currency,EUR,\nretries,3,",
        "unit,kg,\nretries,3,\nowner,Ann,",
        "EUR,,\nUSD,1.08,2",
        "EUR,EUR,\nUSD,2,"
      })
  void readsDataThatResemblesUnits(String rows) throws IOException {
    writeRows(rows);
    assertThat(fixture.readRows("items.csv")).hasSize((int) rows.lines().count());
  }
}
