package dev.stagewrite.core.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.TableProperties.GC_ENABLED;
import static org.apache.iceberg.TableProperties.MAX_REF_AGE_MS;
import static org.apache.iceberg.TableProperties.MAX_REF_AGE_MS_DEFAULT;
import static org.apache.iceberg.TableProperties.MAX_SNAPSHOT_AGE_MS;
import static org.apache.iceberg.TableProperties.MAX_SNAPSHOT_AGE_MS_DEFAULT;
import static org.apache.iceberg.TableProperties.MIN_SNAPSHOTS_TO_KEEP;
import static org.apache.iceberg.TableProperties.MIN_SNAPSHOTS_TO_KEEP_DEFAULT;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.AvroHeader;
import dev.stagewrite.core.table.StoredChecks;
import dev.stagewrite.core.table.Table;
import java.math.BigInteger;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The table properties of a version, which a rollback restores. They lie in the header of its
 * manifest list, so that the metadata file does not repeat them for each snapshot.
 */
public final class RecordedProperties {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordedProperties.class);
  private static final String HEADER_PROPERTY = "stagewrite.table-properties";
  private static final Map<String, Long> RETENTION_DEFAULTS =
      Map.of(
          MAX_SNAPSHOT_AGE_MS, MAX_SNAPSHOT_AGE_MS_DEFAULT,
          MIN_SNAPSHOTS_TO_KEEP, (long) MIN_SNAPSHOTS_TO_KEEP_DEFAULT,
          MAX_REF_AGE_MS, MAX_REF_AGE_MS_DEFAULT);

  private RecordedProperties() {}

  /** Returns the header property that records {@code properties}. */
  public static Map<String, String> encodeProperties(Map<String, String> properties) {
    return Map.of(HEADER_PROPERTY, new String(Json.encodeValue(properties), UTF_8));
  }

  /**
   * Returns the changes of the {@code current} properties that a rollback to {@code snapshot}
   * makes; an empty value removes a property. It logs those that it keeps for the data's safety.
   */
  public static Map<String, String> listRollbackChanges(
      Table table, Map<String, String> current, Snapshot snapshot) {
    Location list = table.locateFile(snapshot.manifestListLocation());
    byte[] content = table.getStore().readObject(list);
    AvroHeader.verifyChecksum(list, content);
    String json = AvroHeader.readProperties(list, content).get(HEADER_PROPERTY);
    if (json == null) {
      LOGGER.warn(
          "table={} keeps its properties and stored checks, because the release that wrote version={} recorded none",
          table.getLocation(),
          snapshot.sequenceNumber());
      return Map.of();
    }
    Map<String, String> recorded = new TreeMap<>();
    current.keySet().forEach(key -> recorded.put(key, ""));
    Json.decodeValue(json.getBytes(UTF_8), JsonNode.class)
        .forEachEntry((key, value) -> recorded.put(key, value.textValue()));
    Map<String, String> changes = new TreeMap<>();
    recorded.forEach(
        (key, value) -> {
          String currentValue = current.getOrDefault(key, "");
          if (value.equals(currentValue) || isPartOfHistory(key)) {
            return;
          }
          if (endangersData(key, currentValue, value)) {
            LOGGER.warn(
                "table={} keeps {}='{}', because the earlier value '{}' could let cleanup delete more",
                table.getLocation(),
                key,
                currentValue,
                value);
          } else {
            changes.put(key, value);
          }
        });
    return changes;
  }

  /** Repairs and copies set Stagewrite's other properties, which no user can. */
  private static boolean isPartOfHistory(String key) {
    return key.startsWith("stagewrite.")
        && !StoredChecks.isCheckKey(key)
        && !key.startsWith(StoredChecks.SCOPE_PROPERTY_PREFIX)
        && !key.startsWith(TableProperties.JSON_COLUMN_PREFIX)
        && !key.equals(TableProperties.BUILD_ID)
        && !key.equals(TableProperties.MAINTENANCE)
        && !key.equals(TableProperties.DELTA_ENCODINGS);
  }

  private static boolean endangersData(String key, String currentValue, String value) {
    Long defaultValue = RETENTION_DEFAULTS.get(key);
    if (defaultValue != null) {
      return parseNumber(value, defaultValue).compareTo(parseNumber(currentValue, defaultValue))
          < 0;
    }
    return key.equals(TableProperties.MAINTENANCE)
        ? value.equalsIgnoreCase("true")
        : key.equals(GC_ENABLED) && !value.equalsIgnoreCase("false");
  }

  private static BigInteger parseNumber(String value, long defaultValue) {
    return value.isEmpty() ? BigInteger.valueOf(defaultValue) : new BigInteger(value);
  }
}
