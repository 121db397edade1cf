package dev.stagewrite.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.cli.common.KeyValueArguments;
import dev.stagewrite.cli.common.ParameterOption;
import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.cli.common.Units;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.LocalFiles;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.input.text.TextOptions;
import dev.stagewrite.planner.request.IncrementalMode;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that describe a query job. */
public final class QueryOptions {
  private static final long SQL_LIMIT_BYTES = 1_000_000;
  // A comma inside parentheses, as in bucket(16, id), or inside double quotes separates no fields.
  private static final Pattern PARTITION_FIELD =
      Pattern.compile("(?:\"[^\"]*\"|\\((?:\"[^\"]*\"|[^)])*+\\)|[^,])++");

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
      description =
          "An Iceberg table, or a file or prefix of Parquet, CSV or JSON lines. Repeat a name to list several files.")
  private List<String> inputs = new ArrayList<>();

  @Option(
      names = "--mode",
      paramLabel = "MODE",
      description = "overwrite (default), append, overwrite-partitions or upsert.")
  private String mode = "overwrite";

  @Option(
      names = "--where",
      paramLabel = "CONDITION",
      description =
          "With --mode overwrite: replaces only the rows that match. Every result row must match.")
  private @Nullable String where;

  @Option(
      names = "--key",
      paramLabel = "COLUMNS",
      description = "With --mode upsert: the comma-separated columns that identify a row.")
  private List<String> keys = new ArrayList<>();

  @Option(
      names = "--partition-by",
      paramLabel = "FIELDS",
      description =
          "Comma-separated: COLUMN, year|month|day|hour(COLUMN), bucket(N, COLUMN), truncate(W, COLUMN).")
  private List<String> partitionBy = new ArrayList<>();

  @Option(
      names = "--unpartitioned",
      description =
          "With --mode overwrite: removes the table's partitioning, which is otherwise kept.")
  private boolean isUnpartitioned;

  @Option(
      names = "--sort-by",
      paramLabel = "COLUMNS",
      description =
          "Comma-separated: COLUMN [DESC] [NULLS FIRST]. Sorts rows across the files of each partition. Later jobs keep the order; '' removes it.")
  private List<String> sortBy = new ArrayList<>();

  @Option(
      names = "--job-id",
      paramLabel = "ID",
      description =
          "Names one logical write for ever; running it again resumes it. Required for append.")
  private @Nullable String jobId;

  @Option(
      names = "--batch-size",
      paramLabel = "SIZE",
      description =
          "Input bytes for each batch, such as 160MB; 0 means one batch for each file. Default: chosen from the input size.")
  private @Nullable String batchSize;

  @Option(
      names = "--target-file-size",
      paramLabel = "SIZE",
      description = "The size at which a batch starts another data file (default 128MiB).")
  private @Nullable String targetFileSize;

  @Option(
      names = "--split-input",
      paramLabel = "NAME",
      description = "Divides only this input into batches, and broadcasts the others.")
  private @Nullable String splitInput;

  @Option(
      names = "--broadcast-limit",
      paramLabel = "SIZE",
      description =
          "The largest decoded join input that is broadcast (default 256MB); 0 partitions every equi-join.")
  private @Nullable String broadcastLimit;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The time zone of the SQL session (default UTC).")
  private String timeZone = QueryRequest.DEFAULT_TIME_ZONE;

  @Option(
      names = "--check",
      paramLabel = "SQL",
      description =
          "A query over the staged result. The commit is refused if it returns a row. Repeatable.")
  private List<String> checks = new ArrayList<>();

  @Option(
      names = "--property",
      paramLabel = "KEY=VALUE",
      description =
          "An Iceberg table property that the commit sets; an empty value removes it. Repeatable.")
  private List<String> properties = new ArrayList<>();

  @Option(
      names = "--input-version",
      paramLabel = "NAME=VERSION",
      description =
          "Reads an Iceberg input at a version number, snapshot id, tag or branch. Repeatable.")
  private List<String> inputVersions = new ArrayList<>();

  @Option(
      names = "--csv-option",
      paramLabel = "INPUT.KEY=VALUE",
      description =
          "How to read a CSV input: header, null, type.COLUMN, decimal, date-order, escape, delimiter, totals, encoding, filename-column or error-column. Repeatable.")
  private List<String> csvOptions = new ArrayList<>();

  @Option(
      names = "--json-option",
      paramLabel = "INPUT.KEY=VALUE",
      description =
          "How to read an input of JSON lines: type.COLUMN, encoding, filename-column or error-column. Repeatable.")
  private List<String> jsonOptions = new ArrayList<>();

  @Option(
      names = "--incremental",
      arity = "0..1",
      fallbackValue = "automatic",
      paramLabel = "required",
      description =
          "With --mode overwrite: publishes the rows of a full run, and recomputes only what the inputs' changes affect, where that is cheaper. With =required, exits 2 instead of recomputing an existing table in full.")
  private @Nullable String incremental;

  @Mixin private ParameterOption parameters;

  /** Validates the options, and prints the job id if it generates one. */
  QueryRequest toRequest() throws IOException {
    String sqlText = readSql(sql, sqlFile);
    Map<String, List<Location>> locations = parseInputs(inputs);
    return QueryRequest.of(resolveJobId(), table.getLocation(), sqlText, locations)
        .withMode(getMode())
        .withWhere(where)
        .withKeys(splitFields(keys).stream().map(QueryOptions::unquoteName).toList())
        .withPartitionBy(splitFields(partitionBy))
        .withUnpartitioned(isUnpartitioned)
        .withBatchSizeBytes(batchSize == null ? null : Units.parseSize("--batch-size", batchSize))
        .withSplitInput(splitInput)
        .withBroadcastLimitBytes(
            broadcastLimit == null ? null : Units.parseSize("--broadcast-limit", broadcastLimit))
        .withTimeZone(timeZone)
        .withSortBy(sortBy.isEmpty() ? null : String.join(",", sortBy))
        .withChecks(checks)
        .withInputVersions(KeyValueArguments.parseArguments("--input-version", inputVersions))
        .withCsvOptions(TextOptions.groupByInput(csvOptions, locations.keySet()))
        .withJsonOptions(TextOptions.groupByInput(jsonOptions, locations.keySet()))
        .withParameters(parameters.getValues())
        .withIncremental(parseIncremental(incremental))
        .withProperties(getProperties())
        .withTargetFileSizeBytes(
            targetFileSize == null
                ? QueryRequest.DEFAULT_TARGET_FILE_SIZE_BYTES
                : Units.parseSize("--target-file-size", targetFileSize));
  }

  static @Nullable IncrementalMode parseIncremental(@Nullable String incremental) {
    if (incremental != null && !incremental.matches("automatic|required")) {
      throw StagewriteException.ofInvalidInput(
          "--incremental=%s is invalid: expected --incremental or --incremental=required",
          incremental);
    }
    return incremental == null
        ? null
        : IncrementalMode.valueOf(incremental.toUpperCase(Locale.ROOT));
  }

  /** Returns the locations of the {@code --input} arguments by name. */
  static Map<String, List<Location>> parseInputs(List<String> inputs) {
    Map<String, List<Location>> locations = new LinkedHashMap<>();
    for (String input : inputs) {
      int separator = input.indexOf('=');
      if (separator <= 0) {
        throw StagewriteException.ofInvalidInput(
            "--input '%s' is invalid: expected NAME=LOCATION", input);
      }
      locations
          .computeIfAbsent(input.substring(0, separator), name -> new ArrayList<>())
          .add(Location.parseInput(input.substring(separator + 1)));
    }
    return locations;
  }

  TableOption getTable() {
    return table;
  }

  Map<String, String> getProperties() {
    Map<String, String> changes = KeyValueArguments.parseArguments("--property", properties);
    TableProperties.checkChanges(changes);
    return changes;
  }

  WriteMode getMode() {
    return WriteMode.parse(mode);
  }

  List<String> getPartitionFields() {
    return SchemaAssigner.choosePartitionFields(splitFields(partitionBy), isUnpartitioned);
  }

  private static String unquoteName(String name) {
    return name.matches("\".+\"")
        ? name.substring(1, name.length() - 1).replace("\"\"", "\"")
        : name;
  }

  private static List<String> splitFields(List<String> options) {
    return options.stream()
        .flatMap(text -> PARTITION_FIELD.matcher(text).results())
        .map(match -> match.group().strip())
        .toList();
  }

  /** Returns whether any option that only a query job understands was given. */
  boolean hasQueryOptions() {
    return Stream.of(sql, sqlFile, batchSize, targetFileSize, splitInput, broadcastLimit)
            .anyMatch(Objects::nonNull)
        || !inputs.isEmpty()
        || where != null
        || !keys.isEmpty()
        || getMode().isRewrite()
        || !checks.isEmpty()
        || !inputVersions.isEmpty()
        || !csvOptions.isEmpty()
        || !jsonOptions.isEmpty()
        || !parameters.getValues().isEmpty()
        || !sortBy.isEmpty()
        || incremental != null
        || !timeZone.equals(QueryRequest.DEFAULT_TIME_ZONE);
  }

  /** Returns the job id, generating and printing one if the mode allows that. */
  String resolveJobId() {
    if (jobId == null) {
      if (getMode() == WriteMode.APPEND) {
        throw StagewriteException.ofInvalidInput(
            "--mode append requires --job-id, so that a retry cannot double the rows");
      }
      jobId = JobOpener.generateJobId();
      System.err.println("job id: " + jobId);
    }
    return jobId;
  }

  /** Returns the text of exactly one of {@code --sql} and {@code --sql-file}. */
  static String readSql(@Nullable String sql, @Nullable Path sqlFile) throws IOException {
    if (sql != null && sqlFile == null) {
      return sql;
    }
    if (sql != null || sqlFile == null) {
      throw StagewriteException.ofInvalidInput("Pass exactly one of --sql and --sql-file");
    }
    if (!LocalFiles.isAccessible(sqlFile, AccessMode.READ) || LocalFiles.isDirectory(sqlFile)) {
      throw StagewriteException.ofInvalidInput("--sql-file %s is not a readable file", sqlFile);
    }
    try (InputStream stream = Files.newInputStream(sqlFile)) {
      return readText(stream, "--sql-file " + sqlFile);
    }
  }

  /** Reads the SQL in {@code stream}. {@code source} names it in errors. */
  static String readText(InputStream stream, String source) throws IOException {
    byte[] content = stream.readNBytes((int) SQL_LIMIT_BYTES + 1);
    if (content.length > SQL_LIMIT_BYTES) {
      throw StagewriteException.ofInvalidInput(
          "%s exceeds the limit of %d bytes", source, SQL_LIMIT_BYTES);
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(content)).toString();
    } catch (CharacterCodingException e) {
      throw StagewriteException.ofInvalidInput("%s is not UTF-8 text; save it as UTF-8", source);
    }
  }
}
