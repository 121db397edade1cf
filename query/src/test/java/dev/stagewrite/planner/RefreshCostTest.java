package dev.stagewrite.planner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.RefreshReport;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The choices between a refresh and a full run that depend on a sample of an input. */
class RefreshCostTest extends RefreshTestBase {
  @ParameterizedTest
  @CsvSource({"id % 1000 = 5, FULL", "id % 11995 = 5, INCREMENTAL"})
  void scatteredKeysCauseAFullRunAndOneLateRowDoesNot(
      String condition, RefreshReport.Method method) {
    String wideDay = "SELECT range AS id, md5(range::VARCHAR) AS note FROM range(%s, %s)";
    IntStream.range(0, 12)
        .forEach(day -> appendRows("events", wideDay.formatted(1000 * day, 1000 * day + 1000)));
    QueryRequest request =
        createRefresh(
            "SELECT id, count(DISTINCT note) AS note_count FROM events GROUP BY 1", "events");
    runRequest(request);
    appendRows("events", wideDay.formatted(0, 12_001) + " WHERE " + condition);

    Job job = runRequest(request);

    assertThat(getReport(job).method()).as(getReport(job).reason()).isEqualTo(method);
    fixture.assertSameRows(job.getTable(), request.sql());
  }

  /** Each file has one row that is six days late, so that 11 of 28 sampled pairs overlap. */
  @ParameterizedTest
  @CsvSource({"id % 1000 = 5, FULL", "id = 24000, INCREMENTAL"})
  void scatteredKeysCauseAFullRunIfLateRowsMakeFilesOverlap(
      String condition, RefreshReport.Method method) {
    String rows = "SELECT range AS id, md5(range::VARCHAR) AS note FROM range(-6000, 24001) WHERE ";
    IntStream.range(0, 24)
        .forEach(
            day ->
                appendRows(
                    "events",
                    rows + "id - %s BETWEEN 0 AND 999 OR id = %<s - 6000".formatted(1000 * day)));
    QueryRequest request =
        createRefresh(
            "SELECT id, count(DISTINCT note) AS note_count FROM events GROUP BY 1", "events");
    runRequest(request);
    appendRows("events", rows + condition);

    Job job = runRequest(request);

    assertThat(getReport(job).method()).as(getReport(job).reason()).isEqualTo(method);
    fixture.assertSameRows(job.getTable(), request.sql());
  }

  /**
   * The sample has 1,000 files, so the file 1000.csv displaces 0999.csv, which exceeds its head.
   */
  @ParameterizedTest
  @CsvSource({"2027-01-01, 2027-01-13, INCREMENTAL", "01/01/2027, 13/01/2027, FULL"})
  void csvFileThatLeavesTheSampleCausesAFullRunOnlyIfItsHeadShowsOtherFormats(
      String headDate, String lastDate, RefreshReport.Method method) {
    Location prefix = ROOT.resolve("feed");
    BiConsumer<Integer, String> writeFile =
        (index, rows) ->
            fixture
                .getStore()
                .putObject(
                    prefix.resolve("%04d.csv".formatted(index)),
                    Payload.of(("id,day\n" + rows).getBytes(UTF_8)),
                    WriteCondition.NONE);
    IntStream.range(0, 999).forEach(index -> writeFile.accept(index, "1,2027-01-01\n"));
    writeFile.accept(999, ("1," + headDate + "\n").repeat(30_000) + "2," + lastDate + "\n");
    QueryRequest request =
        createRefresh(
            "result", "SELECT max(day) AS day FROM feed", Map.of("feed", List.of(prefix)));
    runRequest(request);
    writeFile.accept(1000, "3,2027-01-02\n");

    Job job = runRequest(request);

    assertThat(getReport(job).method()).as(getReport(job).reason()).isEqualTo(method);
    fixture.assertSameRows(job.getTable(), "SELECT DATE '2027-01-13' AS day");
  }
}
