package dev.stagewrite.query.source;

import static dev.stagewrite.query.source.InputFixture.assertInvalid;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The word Total in a company's name is no label of a total. Semicolons separate the test rows. */
class CsvCompanyNameTest extends InputTestBase {
  private void writeRows(String rows) throws IOException {
    fixture.writeFile("invoices.csv", ("k,name,v,w\n" + rows.replace(';', '\n')).getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "A1,DHL,4,812.40;A2,Total Express,2,90.15;A3,UPS,1,77.10;A4,Total Express,1,640.00",
        "A1,DHL,1,812.40;A2,TOTAL QUALITY LOGISTICS,1,90.15;A3,UPS,4,77.10",
        "1,DHL,5,8.40;2,UPS,5,9.15;3,Total Express,2,7.10;4,DHL,5,6.00",
        "A1,DHL,1,8.40;A2,UPS,2,9.15;A3,Total Express,3,7.10;A4,Total Express,1,6.00"
      })
  void readsCompanyWhoseAmountMatchesSum(String rows) throws IOException {
    writeRows(rows);
    assertThat(fixture.readRows("invoices.csv")).hasSize(rows.split(";").length);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "N,a,1,;N,b,2,;N,Total North,3,;S,c,9,;S,Total South,8,",
        "1,a,5,2.5;2,Total North,5,2.5",
        "A1,a,5,;A2,Total Week 1,5,;A3,b,7,",
        "N,a,1,;N,b,2,;N,Total Due,3,;X,Total Due,3,",
        "N,a,1,;N,b,3,;N,Avg,2,;N,Total Due,4,;S,c,2,;S,d,8,;S,Avg,5,;S,Total Due,10,",
        "N,a,100,;N,b,23,;N,Total Due,123,;S,c,9,;S,Total Due,8,",
        "N,a,1,x;N,Total Due,2,;S,b,4,x;S,c,5,x;S,Total Due,9,",
        "N,a,1,;N,b,2,;N,Subtotal Freight,3,;S,c,9,;S,Subtotal Freight,8,",
        "A1,a,1,;A1,b,2,;A1,Total Due,3,;A2,c,9,;A2,Total Due,11,",
        "N,a,4,;N,Total Express,2,;N,Total Express,1,;Total,Total Express,7,"
      })
  void refusesTotalWhoseLabelMayBeName(String rows) throws IOException {
    writeRows(rows);
    assertInvalid(() -> fixture.readRows("invoices.csv"), "total of column 'v'");
  }
}
