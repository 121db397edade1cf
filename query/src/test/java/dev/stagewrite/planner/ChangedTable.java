package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.deletes.PositionDeleteIndex;

/**
 * A table whose rows are changed by jobs with replays, and the DuckDB table {@code
 * stagewrite_target}, which has the expected rows.
 */
final class ChangedTable {
  static final Map<String, String> MERGE_ON_READ =
      Map.of(
          "format-version", "3",
          "write.delete.mode", "merge-on-read",
          "write.update.mode", "merge-on-read",
          "write.merge.mode", "merge-on-read");

  private final QueryFixture fixture;
  private final Path directory;
  private final Table table;
  private int jobCount;

  /** Creates both tables from {@code sql}, with a request that {@code adapter} has changed. */
  ChangedTable(
      QueryFixture fixture, Path directory, String sql, UnaryOperator<QueryRequest> adapter) {
    this.fixture = fixture;
    this.directory = directory;
    this.table = Table.at(fixture.getEnvironment(), fixture.createRequest(sql).table());
    runJob(adapter.apply(createRequest(sql)));
    fixture.executeSql("CREATE OR REPLACE TABLE stagewrite_target AS " + sql);
  }

  Table getTable() {
    return table;
  }

  QueryRequest createRequest(String sql) {
    return QueryRequest.of(
            "job-" + ++jobCount, table.getLocation(), sql, fixture.createRequest(sql).inputs())
        .withBatchSizeBytes(0L);
  }

  QueryRequest createStatement(String sql) {
    return createRequest(sql).withMode(WriteMode.MERGE);
  }

  CommitResult runJob(QueryRequest request) {
    return runJob(fixture.openJob(request));
  }

  CommitResult runJob(Job job) {
    fixture.runJob(job, jobCount);
    return requireNonNull(job.getStateMachine().readState().state().result());
  }

  /** Runs a statement on both tables, and compares their rows. */
  CommitResult applyStatement(String sql, long broadcastLimitBytes) {
    CommitResult result = runJob(createStatement(sql).withBroadcastLimitBytes(broadcastLimitBytes));
    assertRowsAfter(sql);
    return result;
  }

  void assertRowsAfter(String statements) {
    fixture.executeSql(statements);
    assertRows(table, statements);
  }

  /** Asserts that {@code actual} has the expected rows, each as often. */
  void assertRows(Table actual, String description) {
    String rows =
        "SELECT * EXCLUDE (_row_id, _last_updated_sequence_number) FROM " + loadRows(actual);
    for (String difference :
        List.of(
            "FROM stagewrite_target EXCEPT ALL " + rows,
            rows + " EXCEPT ALL FROM stagewrite_target")) {
      assertThat(fixture.queryColumn("SELECT r::VARCHAR FROM (" + difference + ") r LIMIT 5"))
          .as("%s after %s", difference, description)
          .isEmpty();
    }
  }

  /** Returns the current data files with their delete files, as Iceberg's own scan assigns them. */
  static List<FileScanTask> scanFiles(Table actual) {
    List<FileScanTask> tasks = new ArrayList<>();
    new BaseTable(new StaticTableOperations(actual.loadHead().metadata(), actual.getFileIo()), "t")
        .newScan()
        .planFiles()
        .forEach(tasks::add);
    return tasks;
  }

  /** Loads the live rows and their lineage into a DuckDB table, and returns its name. */
  String loadRows(Table actual) {
    fixture.executeSql(
        "CREATE OR REPLACE TABLE live_rows AS SELECT *, 0::BIGINT AS _row_id, 0::BIGINT AS _last_updated_sequence_number FROM stagewrite_target LIMIT 0");
    for (FileScanTask task : scanFiles(actual)) {
      List<Long> positions = new ArrayList<>(List.of(-1L));
      assertThat(task.deletes()).hasSizeLessThan(2);
      for (DeleteFile vector : task.deletes()) {
        byte[] blob =
            actual
                .getStore()
                .readBytes(
                    Location.parse(vector.location()),
                    null,
                    vector.contentOffset(),
                    vector.contentSizeInBytes().intValue());
        PositionDeleteIndex.deserialize(blob, vector).forEach(positions::add);
      }
      fixture.executeSql(
          """
          INSERT INTO live_rows BY NAME
          SELECT * EXCLUDE (file_row_number) REPLACE (coalesce(_row_id, %s + file_row_number) AS _row_id,
            coalesce(_last_updated_sequence_number, %s) AS _last_updated_sequence_number)
          FROM (FROM read_parquet(%s, file_row_number = true)
            UNION ALL BY NAME SELECT 0 AS _row_id, 0 AS _last_updated_sequence_number WHERE false)
          WHERE NOT list_contains(%s, file_row_number)"""
              .formatted(
                  task.file().firstRowId(),
                  task.file().dataSequenceNumber(),
                  Sql.quoteLiteral(downloadFile(Location.parse(task.file().location()))),
                  positions));
    }
    return "live_rows";
  }

  private Path downloadFile(Location location) {
    try {
      return Files.write(
          directory.resolve(location.getName()), table.getStore().readObject(location));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
