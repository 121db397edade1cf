package dev.stagewrite.cli.job;

import dev.stagewrite.cli.common.ParameterOption;
import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.cli.common.Units;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a job that has no query. */
final class RewriteOptions {
  @Mixin private TableOption table;

  @Option(
      names = "--job-id",
      paramLabel = "ID",
      description = "Names one logical write for ever; running it again resumes it.")
  private @Nullable String jobId;

  @Option(
      names = "--batch-size",
      paramLabel = "SIZE",
      description = "Bytes of the table for each batch. Default: chosen from their total.")
  private @Nullable String batchSize;

  @Option(
      names = "--target-file-size",
      paramLabel = "SIZE",
      description = "The size at which a batch starts another data file (default 128MiB).")
  private String targetFileSize = String.valueOf(QueryRequest.DEFAULT_TARGET_FILE_SIZE_BYTES);

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The time zone of the condition (default UTC).")
  private String timeZone = QueryRequest.DEFAULT_TIME_ZONE;

  @Mixin private ParameterOption parameters;

  @Option(
      names = "--check",
      paramLabel = "SQL",
      description = "The commit is refused if this query returns a row. Repeatable.")
  private List<String> checks = new ArrayList<>();

  @Option(
      names = "--input",
      arity = "1..*",
      paramLabel = "NAME=LOCATION",
      description = "An input that a --check or a stored check reads, as in 'run'.")
  private List<String> inputs = new ArrayList<>();

  /** Returns the request, and prints the job id if it generates one. */
  QueryRequest toRequest(WriteMode mode, @Nullable String where) {
    if (jobId == null) {
      jobId = JobOpener.generateJobId();
      System.err.println("job id: " + jobId);
    }
    return QueryRequest.of(jobId, table.getLocation(), "", QueryOptions.parseInputs(inputs))
        .withMode(mode)
        .withWhere(where)
        .withBatchSizeBytes(batchSize == null ? null : Units.parseSize("--batch-size", batchSize))
        .withTargetFileSizeBytes(Units.parseSize("--target-file-size", targetFileSize))
        .withTimeZone(timeZone)
        .withParameters(parameters.getValues())
        .withChecks(checks);
  }
}
