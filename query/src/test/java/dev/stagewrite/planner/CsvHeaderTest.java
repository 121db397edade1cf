package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first row of a CSV file is a header only if the file, the query or the table shows it. */
class CsvHeaderTest extends QueryTestBase {
  private static final String ROWS = "Rotterdam,Netherlands\nHamburg,Germany\n";
  private static final String COUNT_SQL = "SELECT count(*) AS port_count FROM ports";

  @BeforeEach
  void addInputs() {
    fixture.addInput(
        "e", "FROM (VALUES ('Rotterdam', 1), ('Hamburg', 2), ('Busan', 3)) t(port, v)", 2);
    fixture.executeSql(
        "CREATE TABLE ports AS FROM (VALUES ('Rotterdam', 'Netherlands'), ('Hamburg', 'Germany')) t(Port, Country)");
  }

  private void assertAmbiguous(String sql, String firstRow) {
    assertThatThrownBy(() -> fixture.openJob(fixture.createRequest(sql)), "%s", sql)
        .hasMessageContainingAll(firstRow, "ports.csv", "a header or data");
  }

  @Test
  void refusesEveryQueryThatWouldLoseTheFirstRow() {
    fixture.addCsvInput("ports", ROWS);
    for (String sql :
        List.of(
            "FROM ports",
            COUNT_SQL,
            "SELECT v, b FROM e JOIN ports p(a, b) ON port = a",
            "SELECT #1 AS rotterdam FROM ports ORDER BY rotterdam",
            "SELECT p FROM ports p",
            // The subquery's column is that of the outer query.
            "FROM e WHERE port IN (SELECT port FROM ports)")) {
      assertAmbiguous(sql, "[Rotterdam, Netherlands]");
    }
    fixture.addCsvInput("ports", "Rotterdam,12\nHamburg,15\n");
    assertAmbiguous("FROM ports", "[Rotterdam, 12]");
    fixture.addCsvInput("ports", "rotterdam\nhamburg\n");
    assertAmbiguous("FROM ports", "[rotterdam]");
    fixture.addCsvInput("ports", "unknown\nHamburg\n");
    assertAmbiguous("FROM e WHERE port NOT IN (FROM ports)", "[unknown]");
  }

  @Test
  void refusesFirstRowThatOnlyLooksLikeColumnNames() {
    fixture.addCsvInput("ports", "unknown,none\n" + ROWS);
    assertAmbiguous("FROM ports", "[unknown, none]");
    for (String placeholder : List.of("N/A", "NULL", "\\N", "-")) {
      fixture.addCsvInput("ports", "Rotterdam," + placeholder + "\nHamburg,15\n");
      assertAmbiguous("FROM ports", "[Rotterdam, " + placeholder + "]");
    }
  }

  @Test
  void refusesFirstRowWithOneWordAboveNumbers() {
    for (String row : List.of("DE,pending,5", "Busan,on_request,7")) {
      fixture.addCsvInput("ports", row + "\nFR,12,3\nPL,7,4\n");
      assertAmbiguous("FROM ports", "[" + row.replace(",", ", ") + "]");
    }
    fixture.addCsvInput("ports", "DE,pending\nFR,12\nPL,7\n");
    assertAmbiguous(COUNT_SQL, "[DE, pending]");
  }

  @Test
  void refusesFirstRowWhoseTextResemblesItsColumn() {
    for (String cells : List.of("DE FR PL", "dhl ups dhl", "Bay7 Bay12 Bay9")) {
      String[] texts = cells.split(" ", -1);
      fixture.addCsvInput("ports", "%s,pending\n%s,12\n%s,7\n".formatted((Object[]) texts));
      assertAmbiguous("FROM ports", "[" + texts[0] + ", pending]");
    }
  }

  @Test
  void refusesFirstRowOfInputThatOnlyCheckReads() {
    fixture.addCsvInput("ports", "Rotterdam\nHamburg\n");
    QueryRequest request =
        fixture.createRequest("FROM e").withChecks(List.of("FROM t WHERE port IN (FROM ports)"));

    assertThatThrownBy(() -> fixture.openJob(request)).hasMessageContaining("a header or data");
  }

  @Test
  void refusesFilesThatStartWithTheSameDataRow() {
    fixture.addCsvInput("ports", ROWS, ROWS);
    assertAmbiguous("FROM ports", "[Rotterdam, Netherlands]");
  }

  @Test
  void namesTheOptionForColumnWithoutValues() {
    fixture.addCsvInput("ports", "port,fee\nBusan,\n");
    assertThatThrownBy(
            () -> fixture.openJob(fixture.createRequest("SELECT year(fee) AS fee FROM ports")))
        .hasMessageContainingAll("[fee]", "--csv-option 'ports.type.");
  }

  @Test
  void acceptsHeaderWhoseNamesTheQueryUses() {
    fixture.addCsvInput("ports", "Port,Country\n" + ROWS);
    for (String sql :
        List.of(
            "SELECT country FROM ports",
            "SELECT * EXCLUDE (port) FROM ports",
            "FROM e JOIN ports USING (port)",
            "FROM e NATURAL JOIN ports",
            "SELECT count(*) AS port_count FROM (SELECT \"Port\", \"Country\" FROM \"ports\")",
            "FROM e WHERE port IN (SELECT port FROM ports)")) {
      fixture.runAndCompare(fixture.createRequest(sql), 1);
    }
  }

  @Test
  void acceptsWordsAboveTypedColumnsOnlyIfTheyNameTheResult() {
    fixture.addCsvInput("ports", "Port,Zip\nRotterdam,03011\nHamburg,20457\n");
    assertAmbiguous(COUNT_SQL, "[Port, Zip]");
    fixture.runAndCompare(
        fixture.createRequest(COUNT_SQL).withCsvOptions(Map.of("ports", List.of("header=true"))),
        1);
    Job job = fixture.openJob(fixture.createRequest("FROM ports"));
    fixture.runJob(job, 1);
    fixture.assertSameRows(
        job.getTable(), "FROM (VALUES ('Rotterdam', '03011'), ('Hamburg', '20457'))");
  }

  @Test
  void ignoresNamesOfColumnsThatAreNotInTheFile() {
    fixture.addCsvInput("ports", ROWS);
    QueryRequest request =
        fixture
            .createRequest(COUNT_SQL + " GROUP BY file")
            .withCsvOptions(Map.of("ports", List.of("filename-column=file")));
    assertThatThrownBy(() -> fixture.openJob(request)).hasMessageContaining("a header or data");
  }

  @Test
  void acceptsHeaderThatNamesTheColumnsOfTheExistingTable() {
    fixture.addCsvInput("ports", "Port,Country\n" + ROWS);
    QueryRequest first = fixture.createRequest("SELECT Port, Country FROM ports");
    fixture.runAndCompare(first, 1);
    fixture.runAndCompare(
        QueryRequest.of("second", first.table(), "FROM ports", first.inputs()), 1);
  }
}
