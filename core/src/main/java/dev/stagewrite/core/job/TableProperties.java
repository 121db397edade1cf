package dev.stagewrite.core.job;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.CheckScope;
import dev.stagewrite.core.table.StoredChecks;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.table.TableHead;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.iceberg.RowLevelOperationMode;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.util.PropertyUtil;

/** The table properties that Stagewrite interprets, and the changes that a job may request. */
public final class TableProperties {
  /**
   * Encodes integers and strings without a dictionary in Parquet's delta encodings, which are
   * faster to write and smaller. Off by default, because Spark's vectorized reader in Iceberg 1.10
   * and earlier fails on them and fastparquet misreads them. Turn it on if no such reader uses the
   * table. See journal/parquet-encoder.md.
   */
  public static final String DELTA_ENCODINGS = "stagewrite.parquet.delta-encodings";

  /** Whether a cluster expires, compacts and cleans the table. */
  public static final String MAINTENANCE = "stagewrite.maintenance";

  /** With the name of a string column or field, whether statements assign only JSON to it. */
  public static final String JSON_COLUMN_PREFIX = "stagewrite.json-column.";

  /** Names a table's contents. An append commits only while it has the value at its planning. */
  public static final String BUILD_ID = "stagewrite.build-id";

  private static final String FORMAT_VERSION = org.apache.iceberg.TableProperties.FORMAT_VERSION;
  private static final String PREFIX = "stagewrite.";

  private static final String CHECK_PREFIX = StoredChecks.PROPERTY_PREFIX;

  private TableProperties() {}

  /**
   * Returns the SQL of the checks that a commit with the property {@code changes} must pass. A
   * compaction changes no row, and has none.
   */
  public static List<String> listChecks(
      Optional<TableHead> head, Map<String, String> changes, WriteMode mode) {
    Map<String, String> checks =
        new TreeMap<>(head.map(found -> found.metadata().properties()).orElse(Map.of()));
    checks.putAll(changes);
    checks
        .entrySet()
        .removeIf(check -> !StoredChecks.isCheckKey(check.getKey()) || check.getValue().isEmpty());
    return mode == WriteMode.COMPACT ? List.of() : List.copyOf(checks.values());
  }

  /** Returns {@code changes} with the scopes of the stored checks that the job runs. */
  public static Map<String, String> addCheckScopes(
      Optional<TableHead> head, Map<String, String> changes, WriteMode mode, CheckScope jobScope) {
    return mode == WriteMode.COMPACT
        ? new TreeMap<>(changes)
        : StoredChecks.recordScopes(head.map(TableHead::metadata).orElse(null), changes, jobScope);
  }

  /**
   * Returns whether a job of {@code mode} writes deletion vectors, by the table's properties after
   * its {@code changes}. Format version 2 has none, so its tables stay copy-on-write.
   */
  public static boolean isMergeOnRead(
      TableMetadata metadata, Map<String, String> changes, WriteMode mode) {
    String key =
        switch (mode) {
          case DELETE, OVERWRITE_WHERE -> org.apache.iceberg.TableProperties.DELETE_MODE;
          case UPDATE -> org.apache.iceberg.TableProperties.UPDATE_MODE;
          default -> org.apache.iceberg.TableProperties.MERGE_MODE;
        };
    return Math.max(metadata.formatVersion(), getFormatVersion(changes)) >= 3
        && RowLevelOperationMode.MERGE_ON_READ
            .modeName()
            .equalsIgnoreCase(changes.getOrDefault(key, metadata.property(key, "")));
  }

  /** Refuses a change that no commit could apply. An empty value removes its property. */
  public static void checkChanges(Map<String, String> changes) {
    changes.forEach(TableProperties::checkChange);
  }

  private static void checkChange(String key, String value) {
    if (key.isBlank() || !key.equals(key.strip())) {
      throw createRefusal(key, value, "the key is empty, or starts or ends with whitespace");
    }
    if (key.equals(FORMAT_VERSION)) {
      if (!value.matches("[23]")) {
        throw createRefusal(key, value, "expected 2 or 3");
      }
    } else if (org.apache.iceberg.TableProperties.RESERVED_PROPERTIES.contains(key)) {
      throw createRefusal(key, value, "Iceberg reserves this key");
    } else if (key.startsWith("encryption.") && !value.isEmpty()) {
      throw createRefusal(key, value, "Stagewrite does not write encrypted tables");
    } else if (key.matches("write\\.(delete|update|merge)\\.mode")) {
      if (!value.matches("(?i)|copy-on-write|merge-on-read")) {
        throw createRefusal(key, value, "expected copy-on-write or merge-on-read");
      }
    } else if (key.startsWith("history.expire.") && !value.matches("|[1-9][0-9]{0,18}")) {
      throw createRefusal(key, value, "expected a positive integer");
    } else if (key.equals(DELTA_ENCODINGS)
        || key.equals(MAINTENANCE)
        || key.startsWith(JSON_COLUMN_PREFIX)) {
      if (!value.matches("(?i)|true|false")) {
        throw createRefusal(key, value, "expected true or false");
      }
    } else if (key.startsWith(PREFIX)
        && !key.equals(BUILD_ID)
        && (!StoredChecks.isCheckKey(key) || key.equals(CHECK_PREFIX))) {
      throw createRefusal(
          key,
          value,
          "the key is unknown; expected "
              + CHECK_PREFIX
              + "NAME, "
              + MAINTENANCE
              + " or "
              + DELTA_ENCODINGS);
    } else if (!value.isEmpty()) {
      checkIcebergValue(key, value);
    }
  }

  /** Refuses a value on which Iceberg's readers or a catalog's commits would fail. */
  private static void checkIcebergValue(String key, String value) {
    try {
      PropertyUtil.validateCommitProperties(Map.of(key, value));
      if (key.equals(org.apache.iceberg.TableProperties.DEFAULT_NAME_MAPPING)) {
        NameMappingParser.fromJson(value);
      }
    } catch (RuntimeException e) {
      throw createRefusal(key, value, String.valueOf(e.getMessage()));
    }
  }

  private static StagewriteException createRefusal(String key, String value, String reason) {
    return StagewriteException.ofInvalidInput(
        "Table property '%s=%s' is invalid: %s", key, value, reason);
  }

  /** Returns the properties that affect how data files are encoded. */
  static Map<String, String> selectWriterProperties(TableMetadata metadata) {
    Map<String, String> selected = selectWriterProperties(metadata.properties());
    if (metadata.formatVersion() > 2) {
      selected.put(FORMAT_VERSION, String.valueOf(metadata.formatVersion()));
    }
    return selected;
  }

  private static Map<String, String> selectWriterProperties(Map<String, String> properties) {
    Map<String, String> selected = new TreeMap<>(properties);
    selected.keySet().removeIf(key -> !key.equals(DELTA_ENCODINGS) && !key.equals(FORMAT_VERSION));
    return selected;
  }

  /** Returns the table's writer properties when the job was planned, with the job's changes. */
  public static Map<String, String> getWriterProperties(JobPlan plan) {
    Map<String, String> properties = new TreeMap<>(plan.definition().writerProperties());

    properties.putAll(selectWriterProperties(plan.properties()));
    return properties;
  }

  /** Returns the Iceberg format version that {@code properties} state, which defaults to 2. */
  public static int getFormatVersion(Map<String, String> properties) {
    return Integer.parseInt(properties.getOrDefault(FORMAT_VERSION, "2"));
  }

  /** Returns whether a table can store nanosecond timestamps after the property {@code changes}. */
  public static boolean supportsNanoseconds(Optional<TableHead> head, Map<String, String> changes) {
    return getFormatVersion(changes) >= 3
        || head.filter(found -> found.metadata().formatVersion() >= 3).isPresent();
  }

  /** Returns whether a job's table can store nanosecond timestamps. */
  public static boolean supportsNanoseconds(JobPlan plan) {
    return getFormatVersion(getWriterProperties(plan)) >= 3;
  }

  /** Refuses a job that lowers the format version, or whose columns need a higher one. */
  static void checkFormatVersion(TableDefinition definition, Map<String, String> changes) {
    int tableVersion = getFormatVersion(definition.writerProperties());
    if (changes.containsKey(FORMAT_VERSION) && getFormatVersion(changes) < tableVersion) {
      throw createRefusal(
          FORMAT_VERSION,
          String.valueOf(getFormatVersion(changes)),
          "the table has format version " + tableVersion + ", which cannot be lowered");
    }
    try {
      Schema.checkCompatibility(
          definition.parseSpec().schema(), Math.max(tableVersion, getFormatVersion(changes)));
    } catch (IllegalStateException e) {
      throw StagewriteException.ofInvalidInput(
          "The job's columns do not fit the table's Iceberg format version; set the table property format-version=3. %s",
          e.getMessage());
    }
  }
}
