package dev.stagewrite.core.job;

import dev.stagewrite.core.StagewriteException;
import java.util.Map;
import java.util.TreeMap;

/** The table properties that Stagewrite interprets, and the changes that a job may request. */
public final class TableProperties {
  /**
   * Encodes integers and strings without a dictionary in Parquet's delta encodings, which are
   * faster to write and smaller. Off by default, because Spark's vectorized reader in Iceberg 1.10
   * and earlier fails on them and fastparquet misreads them. Turn it on if no such reader uses the
   * table. See journal/parquet-encoder.md.
   */
  public static final String DELTA_ENCODINGS = "stagewrite.parquet.delta-encodings";

  private static final String PREFIX = "stagewrite.";

  private TableProperties() {}

  /** Refuses a change that no commit could apply. An empty value removes its property. */
  public static void checkChanges(Map<String, String> changes) {
    changes.forEach(TableProperties::checkChange);
  }

  private static void checkChange(String key, String value) {
    if (key.isBlank() || !key.equals(key.strip())) {
      throw createRefusal(key, value, "the key is empty, or starts or ends with whitespace");
    }
    if (key.equals(org.apache.iceberg.TableProperties.FORMAT_VERSION)) {
      if (!value.equals("2")) {
        throw createRefusal(key, value, "expected 2");
      }
    } else if (org.apache.iceberg.TableProperties.RESERVED_PROPERTIES.contains(key)) {
      throw createRefusal(key, value, "Iceberg reserves this key");
    } else if (key.equals(DELTA_ENCODINGS)) {
      if (!value.matches("(?i)|true|false")) {
        throw createRefusal(key, value, "expected true or false");
      }
    } else if (key.startsWith(PREFIX)) {
      throw createRefusal(key, value, "the key is unknown; expected " + DELTA_ENCODINGS);
    }
  }

  private static StagewriteException createRefusal(String key, String value, String reason) {
    return StagewriteException.ofInvalidInput(
        "Table property '%s=%s' is invalid: %s", key, value, reason);
  }

  /** Returns the properties that affect how data files are encoded. */
  static Map<String, String> selectWriterProperties(Map<String, String> properties) {
    Map<String, String> selected = new TreeMap<>(properties);
    selected.keySet().removeIf(key -> !key.equals(DELTA_ENCODINGS));
    return selected;
  }

  /** Returns the table's writer properties when the job was planned, with the job's changes. */
  public static Map<String, String> getWriterProperties(JobPlan plan) {
    Map<String, String> properties = new TreeMap<>(plan.definition().writerProperties());

    properties.putAll(selectWriterProperties(plan.properties()));
    return properties;
  }
}
