package dev.stagewrite.spark;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.SchemaAssigner;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.spark.task.StoreSettings;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/**
 * The validated options of one write. docs/spark.md describes them.
 *
 * @param isJobIdGenerated whether the user supplied no job id, so that no rerun can name the job
 * @param baseVersion the version that the query read, if the user declared one
 * @param isDynamicOverwrite null if the session's setting applies
 * @param skipsCommittedJob whether a committed job id succeeds without a comparison of the rows
 */
record WriteOptions(
    Location location,
    String jobId,
    boolean isJobIdGenerated,
    List<String> partitionBy,
    @Nullable Long baseVersion,
    @Nullable Boolean isDynamicOverwrite,
    boolean skipsCommittedJob,
    long targetFileSizeBytes,
    Map<String, String> tableProperties,
    StoreSettings store) {
  private static final String PATH = "path";
  private static final String JOB_ID = "job-id";
  private static final String PARTITION_BY = "partition-by";
  private static final String UNPARTITIONED = "unpartitioned";
  private static final String BASE_VERSION = "base-version";
  private static final String IF_COMMITTED = "if-committed";
  private static final String OVERWRITE_MODE = "partitionOverwriteMode";
  private static final String TARGET_FILE_SIZE = "target-file-size-bytes";
  private static final String PROPERTY_PREFIX = "property.";
  private static final long DEFAULT_TARGET_FILE_SIZE_BYTES = 128 << 20;

  /** Refuses an unknown option, since a misspelled job id would silently lose idempotence. */
  static WriteOptions parse(Map<String, String> properties, Transform[] partitioning) {
    Set<String> knownNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    Collections.addAll(
        knownNames,
        PATH,
        JOB_ID,
        PARTITION_BY,
        UNPARTITIONED,
        BASE_VERSION,
        IF_COMMITTED,
        OVERWRITE_MODE,
        TARGET_FILE_SIZE);
    knownNames.addAll(StoreSettings.VARIABLE_BY_OPTION.keySet());
    Map<String, String> tableProperties = new TreeMap<>();
    for (String name : properties.keySet()) {
      if (name.startsWith(PROPERTY_PREFIX)) {
        tableProperties.put(name.substring(PROPERTY_PREFIX.length()), properties.get(name));
      } else if (!knownNames.contains(name)) {
        throw StagewriteException.ofInvalidInput(
            "Option '%s' is unknown; expected one of %s", name, knownNames);
      }
    }
    TableProperties.checkChanges(tableProperties);
    Map<String, String> options = new CaseInsensitiveStringMap(properties);
    String path = options.get(PATH);
    if (path == null) {
      throw StagewriteException.ofInvalidInput(
          "The table location is missing: call save(location)");
    }
    String jobId = options.get(JOB_ID);
    return new WriteOptions(
        Location.parse(path),
        jobId == null ? JobOpener.generateJobId() : jobId,
        jobId == null,
        SchemaAssigner.choosePartitionFields(
            parsePartitionFields(options.get(PARTITION_BY), partitioning),
            parseChoice(options, UNPARTITIONED, "false", "true").orElse(false)),
        parseNumber(options, BASE_VERSION, 0),
        parseChoice(options, OVERWRITE_MODE, "static", "dynamic").orElse(null),
        parseChoice(options, IF_COMMITTED, "compare", "skip").orElse(false),
        Objects.requireNonNullElse(
            parseNumber(options, TARGET_FILE_SIZE, 1), DEFAULT_TARGET_FILE_SIZE_BYTES),
        tableProperties,
        StoreSettings.fromOptions(options, System.getenv()));
  }

  private static List<String> parsePartitionFields(
      @Nullable String option, Transform[] partitioning) {
    if (option == null) {
      return Stream.of(partitioning).map(WriteOptions::toPartitionField).toList();
    }
    if (partitioning.length > 0) {
      throw StagewriteException.ofInvalidInput(
          "Use either partitionBy(...) or the option '%s', not both", PARTITION_BY);
    }
    return List.of(option);
  }

  private static String toPartitionField(Transform transform) {
    if (!transform.name().equals("identity")) {
      throw StagewriteException.ofInvalidInput(
          "%s is not supported; use partitionBy(...) or the option '%s'",
          transform.describe(), PARTITION_BY);
    }
    return '"'
        + String.join(".", transform.references()[0].fieldNames()).replace("\"", "\"\"")
        + '"';
  }

  private static Optional<Boolean> parseChoice(
      Map<String, String> options, String name, String falseValue, String trueValue) {
    String text = options.get(name);
    if (text != null && !text.equalsIgnoreCase(falseValue) && !text.equalsIgnoreCase(trueValue)) {
      throw StagewriteException.ofInvalidInput(
          "Option %s='%s' is invalid: expected %s or %s", name, text, falseValue, trueValue);
    }
    return Optional.ofNullable(text).map(trueValue::equalsIgnoreCase);
  }

  private static @Nullable Long parseNumber(
      Map<String, String> options, String name, long minimum) {
    String text = options.get(name);
    if (text == null) {
      return null;
    }
    if (!text.matches("[0-9]{1,18}") || Long.parseLong(text) < minimum) {
      throw StagewriteException.ofInvalidInput(
          "Option %s='%s' is invalid: expected an integer of at least %d", name, text, minimum);
    }
    return Long.valueOf(text);
  }
}
