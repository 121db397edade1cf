package example;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/** Appends 4,000 rows to a table as one version. A second run with the same job id adds nothing. */
public final class PublishInvoices {
  private static final int BATCH_COUNT = 4;
  private static final long ROWS_PER_BATCH = 1000;
  private static final Schema COLUMNS =
      new Schema(
          Types.NestedField.optional(1, "invoice_id", Types.LongType.get()),
          Types.NestedField.optional(2, "amount", Types.DecimalType.of(12, 2)));

  private PublishInvoices() {}

  /** Takes the table's location and the job id. */
  public static void main(String[] arguments) throws ExecutionException, InterruptedException {
    if (arguments.length != 2) {
      throw new IllegalArgumentException("Expected two arguments: TABLE JOB_ID");
    }
    Table table =
        Table.at(Environment.fromVariables(System.getenv()), Location.parse(arguments[0]));
    CommitResult result = publishJob(table, arguments[1]);
    System.out.println("version " + result.version() + " added " + result.rowCount() + " rows");
  }

  private static CommitResult publishJob(Table table, String jobId)
      throws ExecutionException, InterruptedException {
    JobOpener.OpenedJob opened =
        new JobOpener(table)
            .openJob(
                jobId,
                Map.of("rows-per-batch", String.valueOf(ROWS_PER_BATCH)),
                head ->
                    JobDefinition.of(
                        WriteMode.APPEND,
                        SchemaAssigner.assignDefinition(COLUMNS, List.of(), WriteMode.APPEND, head),
                        BATCH_COUNT));
    Job job = opened.job();
    if (job == null) {
      return Committer.getOutcome(jobId, opened.state());
    }

    ExecutorService workers = Executors.newFixedThreadPool(BATCH_COUNT);
    try {
      List<Future<?>> attempts = new ArrayList<>();
      // Batch 0 is delivered twice. Only one of its attempts is published.
      for (int batchIndex : List.of(0, 0, 1, 2, 3)) {
        attempts.add(
            workers.submit(
                () -> {
                  stageBatch(job, batchIndex);
                  return null;
                }));
      }
      for (Future<?> attempt : attempts) {
        attempt.get();
      }
    } finally {
      workers.shutdown();
    }
    return new Committer(job).commitJob();
  }

  /** Can also run on another machine, which calls {@code Job.load(table, jobId)} first. */
  private static void stageBatch(Job job, int batchIndex) throws IOException, SQLException {
    Path file = Files.createTempFile("batch-", ".parquet");
    try {
      writeParquetFile(file, job.getSpec().schema(), batchIndex * ROWS_PER_BATCH);
      Attempt attempt = job.startAttempt(batchIndex);
      attempt.writeFile(Payload.ofFile(file), FileMetrics.ofRowCount(ROWS_PER_BATCH));
      attempt.stageFragment();
    } finally {
      Files.delete(file);
    }
  }

  /** The field ids come from the job's schema, because an existing table keeps its own ids. */
  private static void writeParquetFile(Path file, Schema schema, long firstId) throws SQLException {
    String sql =
        """
        COPY (SELECT range AS invoice_id, (range * 0.25)::DECIMAL(12, 2) AS amount FROM range(%s, %s))
        TO '%s' (FORMAT parquet, FIELD_IDS {invoice_id: %s, amount: %s})
        """
            .formatted(
                firstId,
                firstId + ROWS_PER_BATCH,
                file.toString().replace("'", "''"),
                schema.findField("invoice_id").fieldId(),
                schema.findField("amount").fieldId());
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
