package dev.stagewrite.planner.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.CheckScope;
import dev.stagewrite.engine.TimeZones;
import dev.stagewrite.parquet.encoder.ResultWriter;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the user asked for. It is JSON-serializable, so that a client can send it to a coordinator.
 *
 * @param inputs the locations of each input, by the name that the SQL uses
 * @param partitionBy the fields of the table's new partitioning; empty keeps the present one
 * @param isUnpartitioned whether an overwrite removes the table's partitioning
 * @param batchSizeBytes input bytes for each batch; 0 means one batch for each file, and null
 *     chooses a size from the total input
 * @param timeZone the IANA name of the SQL session's time zone
 * @param splitInput the input to divide into batches; null means the largest
 * @param targetFileSizeBytes the size at which a batch starts another data file
 * @param checks SQL texts that are evaluated on the result before it is published
 * @param properties the table properties that the commit sets; an empty value removes one
 * @param sortBy the terms of the table's new sort order; empty removes it, and null keeps it
 * @param broadcastLimitBytes the largest decoded size of a broadcast; null chooses the default
 * @param isAdaptive false fixes all batches when the job is opened, with at most one barrier where
 *     the query allows that; null means true
 * @param where the condition of an overwrite, delete or compaction that replaces only some rows
 * @param keys the key columns of an upsert
 * @param inputVersions the version number, snapshot id, tag or branch of Iceberg inputs, by name
 * @param csvOptions the {@code KEY=VALUE} options of CSV inputs, by input name
 * @param jsonOptions the {@code KEY=VALUE} options of JSON inputs, by input name
 * @param parameters the text of each {@code $NAME} in the SQL, the condition and the checks
 * @param incremental present if an overwrite recomputes only what the changes of its inputs affect
 * @param inspection present if the request only reads its table
 */
public record QueryRequest(
    String jobId,
    Location table,
    String sql,
    Map<String, List<Location>> inputs,
    WriteMode mode,
    List<String> partitionBy,
    boolean isUnpartitioned,
    @Nullable Long batchSizeBytes,
    String timeZone,
    @Nullable String splitInput,
    long targetFileSizeBytes,
    List<String> checks,
    Map<String, String> properties,
    @Nullable String sortBy,
    @Nullable Long broadcastLimitBytes,
    @Nullable Boolean isAdaptive,
    @Nullable String where,
    List<String> keys,
    Map<String, String> inputVersions,
    Map<String, List<String>> csvOptions,
    Map<String, List<String>> jsonOptions,
    Map<String, String> parameters,
    @Nullable IncrementalMode incremental,
    @Nullable Inspection inspection) {
  /** The default of {@code timeZone}. */
  public static final String DEFAULT_TIME_ZONE = "UTC";

  /** The default of {@code targetFileSizeBytes}. */
  public static final long DEFAULT_TARGET_FILE_SIZE_BYTES =
      ResultWriter.DEFAULT_TARGET_FILE_SIZE_BYTES;

  /** Refuses missing fields, and sizes that are out of range. */
  public QueryRequest {
    if (Stream.of(jobId, table, sql, inputs, mode, partitionBy, timeZone, checks)
        .anyMatch(Objects::isNull)) {
      throw StagewriteException.ofInvalidInput(
          "A query request needs jobId, table, sql, inputs, mode, partitionBy, timeZone and checks");
    }
    // A client of release 0.1.0 sends no properties.
    properties = properties == null ? Map.of() : Map.copyOf(properties);
    keys = keys == null ? List.of() : List.copyOf(keys);
    inputVersions = inputVersions == null ? Map.of() : Map.copyOf(inputVersions);
    checkInputNames("Versions", inputVersions.keySet(), inputs.keySet());
    csvOptions = csvOptions == null ? Map.of() : Map.copyOf(csvOptions);
    jsonOptions = jsonOptions == null ? Map.of() : Map.copyOf(jsonOptions);
    parameters = parameters == null ? Map.of() : Map.copyOf(parameters);
    checkInputNames("CSV options", csvOptions.keySet(), inputs.keySet());
    checkInputNames("JSON options", jsonOptions.keySet(), inputs.keySet());
    mode = mode == WriteMode.OVERWRITE && where != null ? WriteMode.OVERWRITE_WHERE : mode;
    TableProperties.checkChanges(properties);
    if (batchSizeBytes != null && batchSizeBytes < 0) {
      throw StagewriteException.ofInvalidInput(
          "batchSizeBytes=%d must not be negative", batchSizeBytes);
    }
    if (broadcastLimitBytes != null && broadcastLimitBytes < 0) {
      throw StagewriteException.ofInvalidInput(
          "broadcastLimitBytes=%d must not be negative", broadcastLimitBytes);
    }
    if (targetFileSizeBytes <= 0) {
      throw StagewriteException.ofInvalidInput(
          "targetFileSizeBytes=%d must be positive", targetFileSizeBytes);
    }
  }

  private static void checkInputNames(String subject, Set<String> names, Set<String> inputNames) {
    if (!inputNames.containsAll(names)) {
      throw StagewriteException.ofInvalidInput(
          "%s are given for %s, but the inputs are %s", subject, names, inputNames);
    }
  }

  /** Returns a request for an overwrite with default settings. */
  public static QueryRequest of(
      String jobId, Location table, String sql, Map<String, List<Location>> inputs) {
    return new QueryRequest(
        jobId,
        table,
        sql,
        inputs,
        WriteMode.OVERWRITE,
        List.of(),
        false,
        null,
        DEFAULT_TIME_ZONE,
        null,
        DEFAULT_TARGET_FILE_SIZE_BYTES,
        List.of(),
        Map.of(),
        null,
        null,
        null,
        null,
        List.of(),
        Map.of(),
        Map.of(),
        Map.of(),
        Map.of(),
        null,
        null);
  }

  /** Returns a request that removes the rows which satisfy {@code condition}. */
  public static QueryRequest ofDelete(String jobId, Location table, String condition) {
    return of(jobId, table, "", Map.of()).withMode(WriteMode.DELETE).withWhere(condition);
  }

  /** Returns a request that rewrites a table's rows into files of the target size. */
  public static QueryRequest ofCompaction(String jobId, Location table) {
    return of(jobId, table, "", Map.of()).withMode(WriteMode.COMPACT);
  }

  /** Returns a copy with another {@code sql}. */
  public QueryRequest withSql(String value) {
    return copyWith(options -> options.sql = value);
  }

  /** Returns a copy with other {@code inputs}, and with the versions and options of only those. */
  public QueryRequest withInputs(Map<String, List<Location>> value) {
    return copyWith(
        options -> {
          options.inputs = value;
          options.inputVersions = selectEntries(inputVersions, value.keySet());
          options.csvOptions = selectEntries(csvOptions, value.keySet());
          options.jsonOptions = selectEntries(jsonOptions, value.keySet());
        });
  }

  private static <T> Map<String, T> selectEntries(Map<String, T> entries, Set<String> keys) {
    Map<String, T> selected = new TreeMap<>(entries);
    selected.keySet().retainAll(keys);
    return selected;
  }

  /** Returns a copy with other {@code inputVersions}. */
  public QueryRequest withInputVersions(Map<String, String> value) {
    return copyWith(options -> options.inputVersions = value);
  }

  /** Returns a copy with other {@code csvOptions}. */
  public QueryRequest withCsvOptions(Map<String, List<String>> value) {
    return copyWith(options -> options.csvOptions = value);
  }

  /** Returns a copy with other {@code jsonOptions}. */
  public QueryRequest withJsonOptions(Map<String, List<String>> value) {
    return copyWith(options -> options.jsonOptions = value);
  }

  public QueryRequest withInspection(Inspection value) {
    return copyWith(options -> options.inspection = value);
  }

  /** Returns a copy with another {@code incremental}. */
  public QueryRequest withIncremental(@Nullable IncrementalMode value) {
    return copyWith(options -> options.incremental = value);
  }

  /** Returns a copy with other {@code parameters}. */
  public QueryRequest withParameters(Map<String, String> value) {
    return copyWith(options -> options.parameters = value);
  }

  /** Returns a copy with another {@code where}. */
  public QueryRequest withWhere(@Nullable String value) {
    return copyWith(options -> options.where = value);
  }

  /** Returns a copy that replaces the rows with equal {@code keyColumns}, and adds the others. */
  public QueryRequest withUpsertKeys(List<String> keyColumns) {
    return withMode(WriteMode.UPSERT).withKeys(keyColumns);
  }

  /** Returns a copy with other {@code keys}. */
  public QueryRequest withKeys(List<String> value) {
    return copyWith(options -> options.keys = value);
  }

  /**
   * Refuses {@code where} or {@code keys} unless the mode takes it, and requires it if the mode
   * does. Refuses {@code sql} in a mode that would ignore it.
   */
  public void checkMode() {
    if (incremental != null && mode != WriteMode.OVERWRITE) {
      throw StagewriteException.ofInvalidInput(
          "--incremental requires --mode overwrite without --where");
    }
    if ((mode == WriteMode.DELETE || mode == WriteMode.COMPACT) && !sql.isBlank()) {
      throw StagewriteException.ofInvalidInput(
          "Mode %s takes no sql; select its rows with where", mode.getOptionValue());
    }
    if (keys.isEmpty() == (mode == WriteMode.UPSERT)) {
      throw StagewriteException.ofInvalidInput("--mode upsert and --key require each other");
    }
    if (mode != WriteMode.COMPACT
        && (where == null) == (mode == WriteMode.OVERWRITE_WHERE || mode == WriteMode.DELETE)) {
      throw StagewriteException.ofInvalidInput(
          "Mode %s %s --where",
          mode.getOptionValue(), where == null ? "requires" : "does not take");
    }
  }

  /** Returns a copy with another {@code mode}. */
  public QueryRequest withMode(WriteMode value) {
    return copyWith(options -> options.mode = value);
  }

  /** Returns a copy with another {@code partitionBy}. */
  public QueryRequest withPartitionBy(List<String> value) {
    return copyWith(options -> options.partitionBy = value);
  }

  /** Returns a copy with another {@code isUnpartitioned}. */
  public QueryRequest withUnpartitioned(boolean value) {
    return copyWith(options -> options.isUnpartitioned = value);
  }

  /** Returns the partition fields as {@link SchemaAssigner#assignDefinition} takes them. */
  public List<String> listPartitionFields() {
    return SchemaAssigner.choosePartitionFields(partitionBy, isUnpartitioned);
  }

  /** Returns the names that the request's own checks can read. */
  public CheckScope toCheckScope() {
    return CheckScope.of(table.getName(), inputs.keySet());
  }

  /** Returns a copy with another {@code batchSizeBytes}. */
  public QueryRequest withBatchSizeBytes(@Nullable Long value) {
    return copyWith(options -> options.batchSizeBytes = value);
  }

  /** Returns a copy with another {@code timeZone}. */
  public QueryRequest withTimeZone(String value) {
    return copyWith(options -> options.timeZone = value);
  }

  /** Returns a copy with another {@code splitInput}. */
  public QueryRequest withSplitInput(@Nullable String value) {
    return copyWith(options -> options.splitInput = value);
  }

  /** Returns a copy with another {@code targetFileSizeBytes}. */
  public QueryRequest withTargetFileSizeBytes(long value) {
    return copyWith(options -> options.targetFileSizeBytes = value);
  }

  /** Returns a copy with another {@code checks}. */
  public QueryRequest withChecks(List<String> value) {
    return copyWith(options -> options.checks = value);
  }

  /** Returns a copy with other {@code properties}. */
  public QueryRequest withProperties(Map<String, String> value) {
    return copyWith(options -> options.properties = value);
  }

  /** Returns a copy with another {@code sortBy}. */
  public QueryRequest withSortBy(@Nullable String value) {
    return copyWith(options -> options.sortBy = value);
  }

  /** Returns a copy with another {@code broadcastLimitBytes}. */
  public QueryRequest withBroadcastLimitBytes(@Nullable Long value) {
    return copyWith(options -> options.broadcastLimitBytes = value);
  }

  /** Returns a copy with another {@code isAdaptive}. */
  public QueryRequest withAdaptive(boolean value) {
    return copyWith(options -> options.isAdaptive = value);
  }

  /** Parses {@code timeZone}, whose letter case the engine ignores. */
  public ZoneId parseTimeZone() {
    return TimeZones.parseTimeZone(timeZone);
  }

  private QueryRequest copyWith(Consumer<MutableOptions> change) {
    MutableOptions options = new MutableOptions();
    change.accept(options);
    return options.toRequest();
  }

  /** A modifiable copy of this request's optional fields. */
  private final class MutableOptions {
    private String sql = sql();
    private Map<String, List<Location>> inputs = inputs();
    private @Nullable String where = where();
    private List<String> keys = keys();
    private @Nullable Inspection inspection = inspection();
    private Map<String, String> inputVersions = inputVersions();
    private Map<String, List<String>> csvOptions = csvOptions();
    private Map<String, List<String>> jsonOptions = jsonOptions();
    private Map<String, String> parameters = parameters();
    private @Nullable IncrementalMode incremental = incremental();
    private WriteMode mode = mode();
    private List<String> partitionBy = partitionBy();
    private boolean isUnpartitioned = isUnpartitioned();
    private @Nullable Long batchSizeBytes = batchSizeBytes();
    private String timeZone = timeZone();
    private @Nullable String splitInput = splitInput();
    private long targetFileSizeBytes = targetFileSizeBytes();
    private List<String> checks = checks();
    private Map<String, String> properties = properties();
    private @Nullable String sortBy = sortBy();
    private @Nullable Long broadcastLimitBytes = broadcastLimitBytes();
    private @Nullable Boolean isAdaptive = isAdaptive();

    QueryRequest toRequest() {
      return new QueryRequest(
          jobId,
          table,
          sql,
          inputs,
          mode,
          partitionBy,
          isUnpartitioned,
          batchSizeBytes,
          timeZone,
          splitInput,
          targetFileSizeBytes,
          checks,
          properties,
          sortBy,
          broadcastLimitBytes,
          isAdaptive,
          where,
          keys,
          inputVersions,
          csvOptions,
          jsonOptions,
          parameters,
          incremental,
          inspection);
    }
  }

  /** Returns the options that must be equal when the job id is used again. */
  public Map<String, String> toOptions() {
    Map<String, String> options =
        new TreeMap<>(
            Map.of(
                "sql",
                sql,
                "inputs",
                encodeOption(normalizeInputs()),
                "mode",
                mode.getOptionValue(),
                "partition-by",
                encodeOption(listPartitionFields()),
                "batch-size",
                Objects.toString(batchSizeBytes, "automatic"),
                "time-zone",
                timeZone,
                "split-input",
                Objects.toString(splitInput, ""),
                "target-file-size",
                String.valueOf(targetFileSizeBytes),
                "checks",
                encodeOption(checks)));
    properties.forEach((key, value) -> options.put("property " + key, value));
    if (where != null) {
      options.put("where", where);
    }
    if (!keys.isEmpty()) {
      options.put("key", encodeOption(keys));
    }
    inputVersions.forEach((name, version) -> options.put("input-version " + name, version));
    csvOptions.forEach((name, values) -> options.put("csv-option " + name, encodeOption(values)));
    jsonOptions.forEach((name, values) -> options.put("json-option " + name, encodeOption(values)));
    parameters.forEach((name, value) -> options.put("parameter " + name, value));
    if (incremental != null) {
      // A job that REQUIRED refused may be submitted again without it.
      options.put("incremental", "true");
    }
    if (sortBy != null) {
      options.put("sort-by", sortBy);
    }
    return options;
  }

  private static String encodeOption(Object value) {
    return new String(Json.encodeValue(value), UTF_8);
  }

  private Map<String, List<Location>> normalizeInputs() {
    Map<String, List<Location>> normalized = new TreeMap<>(inputs);
    normalized.replaceAll(
        (name, locations) -> locations.stream().map(Location::removeTrailingSlash).toList());
    return normalized;
  }
}
