package dev.stagewrite.cli.job;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.cli.common.Units;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.query.QueryRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that describe a query job. */
public final class QueryOptions {
  @Mixin private TableOption table;

  @Option(names = "--sql", paramLabel = "TEXT", description = "One SELECT statement.")
  private @Nullable String sql;

  @Option(
      names = "--sql-file",
      paramLabel = "FILE",
      description = "A UTF-8 file with one SELECT statement.")
  private @Nullable Path sqlFile;

  @Option(
      names = "--input",
      arity = "1..*",
      paramLabel = "NAME=LOCATION",
      description = "An Iceberg table, a Parquet file or a prefix. Repeat a name to list several.")
  private List<String> inputs = new ArrayList<>();

  @Option(names = "--mode", description = "overwrite (default), append or overwrite-partitions.")
  private String mode = "overwrite";

  @Option(
      names = "--job-id",
      paramLabel = "ID",
      description = "Names one logical write for ever. Required for append.")
  private @Nullable String jobId;

  @Option(
      names = "--batch-size",
      paramLabel = "SIZE",
      description =
          "Input bytes for each batch (default: automatic); 0 means one batch for each file.")
  private @Nullable String batchSize;

  /** Validates the options, and prints the job id if it generates one. */
  QueryRequest toRequest() throws IOException {
    WriteMode writeMode = WriteMode.parse(mode);
    if ((sql == null) == (sqlFile == null)) {
      throw StagewriteException.ofInvalidInput("Pass exactly one of --sql and --sql-file");
    }
    if (jobId == null) {
      if (writeMode == WriteMode.APPEND) {
        throw StagewriteException.ofInvalidInput(
            "--mode append requires --job-id, so that a retry cannot double the rows");
      }
      jobId = JobOpener.generateJobId();
      System.err.println("job id: " + jobId);
    }
    Map<String, List<Location>> locations = new LinkedHashMap<>();
    for (String input : inputs) {
      int separator = input.indexOf('=');
      if (separator <= 0) {
        throw StagewriteException.ofInvalidInput(
            "--input '%s' is invalid: expected NAME=LOCATION", input);
      }
      locations
          .computeIfAbsent(input.substring(0, separator), name -> new ArrayList<>())
          .add(Location.parse(input.substring(separator + 1)));
    }
    return QueryRequest.of(
            jobId,
            table.getLocation(),
            sql != null ? sql : Files.readString(requireNonNull(sqlFile)),
            locations)
        .withMode(writeMode)
        .withBatchSizeBytes(batchSize == null ? null : Units.parseSize(batchSize));
  }
}
