package dev.stagewrite.query.source;

import static dev.stagewrite.query.source.InputFixture.assertInvalid;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows with the statistics of groups do not hide a total. Semicolons separate the test rows. */
class CsvGroupTotalTest extends InputTestBase {
  private void writeRows(String rows) throws IOException {
    fixture.writeFile("sales.csv", ("k,name,v\n" + rows.replace(';', '\n')).getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "N,a,120.50;N,b,80.10;N,Avg,100.30;S,c,310.00;S,d,250.46;S,Avg,280.23;,,761.06",
        "N,a,120.50;N,b,80.10;N,Ø,100.30;S,c,310.00;S,d,250.46;S,Ø,280.23;Company,x,761.06",
        "N,a,120.50;N,b,80.10;N,Avg,91.12;S,c,310.00;S,d,250.46;S,Avg,299.01;,,761.06",
        "N,Avg,100.30;N,a,120.50;N,b,80.10;S,Avg,280.23;S,c,310.00;S,d,250.46;,,761.06",
        "N,a,10;N,b,30;N Average,,20;S,c,5;S,d,15;S Average,,10;Grand Total,,60",
        "N,a,8;N,Avg,8;S,c,7;S,Avg,7;,,15",
        "N,a,10;N,b,30;N,Avg.,20;S,c,5;S,Avg.,5;,,45;All,Avg.,15",
        "N,a,10;N,b,30;N,Avg,20;S,c,5;S,Avg,5;All,Avg,15;,,45",
        "N,a,10;N,Max,30;N,Avg,20;S,c,0;S,d,8;S,Avg,4;,,48",
        "N,a,10;N,b,30;N,Min,10;N,Max,30;N,Count,2;S,c,5;S,d,9;S,Min,5;S,Max,9;S,Count,2;,,54",
        "N,a,10;N,b,30;N,Std,14.14;S,c,5;S,d,9;S,Std,2.83;,,54"
      })
  void refusesTotalBelowGroupStatistics(String rows) throws IOException {
    writeRows(rows);
    assertInvalid(() -> fixture.readRows("sales.csv"), "total of column 'v'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Ann,Good,2;Bob,Avg,4;Cy,Avg,7;Di,Poor,1;Ed,Avg,5;Flo,,3",
        "Ann,Good,2;Bob,Avg,2;Di,Poor,1;Ed,Avg,1;Flo,,3",
        "a,Good,100;b,Above average,40;c,Good,125;d,Poor,150;e,Good,375",
        "a,h,2;b,min,30;c,h,1;d,min,15;e,,3",
        "N,a,10;N,b,30;N,Avg,20;S,c,5;S,d,15;S,Avg,10",
        "N,a,100;N,b,31;N,Avg,65.5;S,c,5;S,d,15;S,Avg,10;W,e,151;W,Avg,151",
        "N,a,100;N,b,31;,Avg,65.5;S,c,5;S,d,15;,Avg,10;W,e,151;W,f,3;,Avg,77"
      })
  void readsRowsWithoutTotal(String rows) throws IOException {
    writeRows(rows);
    assertThat(fixture.readRows("sales.csv")).hasSize(rows.split(";").length);
  }
}
