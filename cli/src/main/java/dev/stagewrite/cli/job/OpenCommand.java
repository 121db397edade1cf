package dev.stagewrite.cli.job;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.planner.QueryJobOpener;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.ParquetImporter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes a job's plan, for the user's own scheduler. */
@Command(
    name = "open",
    description =
        "Writes a job's plan and runs nothing. Describe either a query, or files from another program with --batch-count and --schema-from.",
    footer = {
      "",
      "Examples:",
      "  stagewrite job open --sql-file q.sql --input events=s3://warehouse/events \\",
      "    --table s3://warehouse/invoices",
      "  stagewrite job open --batch-count 8 --schema-from part-0.parquet --table s3://warehouse/invoices"
    })
final class OpenCommand implements Callable<Integer> {
  static final String BATCH_COUNT_OPTION = "batch-count";
  @Mixin private QueryOptions query;
  @Mixin private OutputOption output;

  @Option(
      names = "--batch-count",
      paramLabel = "N",
      description = "The number of batches that 'job stage' will supply.")
  private @Nullable Integer batchCount;

  @Option(
      names = "--schema-from",
      paramLabel = "FILE",
      description = "A local Parquet file with the columns of those batches.")
  private @Nullable Path schemaFile;

  @Option(
      names = "--restart",
      description =
          "Plans an open job again on the current inputs; nothing that it staged is published.")
  private boolean shouldRestart;

  @Option(
      names = "--adaptive",
      description =
          "Allows several barriers, and batch counts that are decided while the job runs. 'job status' gives the batches that can run.")
  private boolean isAdaptive;

  private boolean isNewJob;

  /**
   * The result of the command.
   *
   * @param intermediateBatchCount the leading batches that must be staged before any other can run
   * @param version present if the job is already committed
   */
  private record Summary(
      String jobId,
      int batchCount,
      int intermediateBatchCount,
      @Nullable Long version,
      @JsonUnwrapped StageListing listing) {}

  @Override
  public Integer call() throws IOException {
    Table table = query.getTable().openTable();
    JobOpener.OpenedJob opened =
        batchCount == null && schemaFile == null
            ? openQueryJob(table.getEnvironment(), query.toRequest().withAdaptive(isAdaptive))
            : openFileJob(table);
    Job job = opened.job();
    if (job == null) {
      CommitResult result = Committer.getOutcome(query.resolveJobId(), opened.state());
      output.printResult(
          new Summary(result.jobId(), result.batchCount(), 0, result.version(), StageListing.NONE));
    } else {
      output.printResult(
          new Summary(
              job.getId(),
              job.getPlan().batchCount(),
              job.getPlan().intermediateBatchCount(),
              null,
              StageListing.advanceStages(job, isNewJob)));
    }
    return 0;
  }

  private JobOpener.OpenedJob openQueryJob(Environment environment, QueryRequest request) {
    QueryJobOpener.Result result =
        QueryJobOpener.openJob(
            environment,
            request,
            shouldRestart,
            head -> new QueryPlanner(environment).defineJob(request, head));
    result.warnings().forEach(warning -> System.err.println("warning: " + warning));
    isNewJob = result.isNew();
    return result.opened();
  }

  private JobOpener.OpenedJob openFileJob(Table table) {
    if (batchCount == null || schemaFile == null || isAdaptive || query.hasQueryOptions()) {
      throw StagewriteException.ofInvalidInput(
          "--batch-count and --schema-from go together, and exclude the options of a query");
    }
    int count = batchCount;
    if (count < 1) {
      throw StagewriteException.ofInvalidInput("--batch-count is %d; expected at least 1", count);
    }
    Schema columns;
    try (Engine engine = new Engine(ScratchDirectory.getDefaultRoot(), 1)) {
      columns =
          ParquetImporter.readSchema(
              engine,
              schemaFile,
              TableProperties.supportsNanoseconds(table.findHead(), query.getProperties()));
    }
    WriteMode mode = query.getMode();
    List<String> partitionFields = query.getPartitionFields();
    Map<String, String> options =
        new TreeMap<>(
            Map.of(
                BATCH_COUNT_OPTION,
                String.valueOf(count),
                "schema",
                SchemaParser.toJson(columns),
                "mode",
                mode.getOptionValue(),
                "partition-by",
                partitionFields.toString()));
    query.getProperties().forEach((key, value) -> options.put("property " + key, value));
    JobOpener.Planner planner =
        head ->
            JobDefinition.of(
                    mode,
                    SchemaAssigner.assignDefinition(columns, partitionFields, mode, head),
                    count)
                .withProperties(query.getProperties());
    JobOpener opener = new JobOpener(table);
    return shouldRestart
        ? opener.restartJob(query.resolveJobId(), options, planner)
        : opener.openDerivedJob(query.resolveJobId(), options, planner);
  }
}
