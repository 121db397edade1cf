package dev.stagewrite.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.storage.RecordFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * The properties by which a catalog table remembers its jobs (rule 20). Other engines copy
 * properties to new tables, so none is evidence without the table's UUID.
 */
public record JobProperties(TableHead head) {
  /** Lists the names, as {@code namespace/table}, under which jobs were committed to the table. */
  private static final String STATE_PATHS_PROPERTY = "stagewrite.state-paths";

  /** Marks a table that a job created when it opened, and so before it had published anything. */
  public static final String CREATION_PROPERTY = "stagewrite.created-by-job";

  private static final String UUID_FIELD = "tableUuid";
  private static final RecordFormat<ObjectNode> FORMAT =
      RecordFormat.of("result", ObjectNode.class);

  /**
   * Returns whether the table exists only because a job has opened on its name.
   *
   * @param hasOpenJob whether the caller's own job has; release 0.4.0 did not mark such a table
   */
  public boolean isPlaceholder(boolean hasOpenJob) {
    Map<String, String> properties = head.metadata().properties();
    return head.isInCatalog()
        && head.metadata().currentSnapshot() == null
        && (hasOpenJob || properties.containsKey(CREATION_PROPERTY))
        && properties.keySet().stream()
            .noneMatch(key -> key.startsWith(TableHead.JOB_PROPERTY_PREFIX));
  }

  /** Returns the result in the property of a job that was published in this table. */
  public Optional<JsonNode> findResult(String jobId) {
    String key = TableHead.JOB_PROPERTY_PREFIX + jobId;
    String value = head.metadata().properties().get(key);
    if (value == null) {
      return Optional.empty();
    }
    ObjectNode result = FORMAT.decodeRecord(value.getBytes(UTF_8), key);
    JsonNode uuid = result.remove(UUID_FIELD);
    boolean isOwn =
        uuid == null
            ? mayHaveVersion(jobId, result.path("version").longValue())
            : uuid.asText().equals(head.metadata().uuid());
    return isOwn ? Optional.of(result) : Optional.empty();
  }

  /** Release 0.2.0 stored no UUID, so only the table's history can show that a value was copied. */
  private boolean mayHaveVersion(String jobId, long version) {
    return version <= head.metadata().lastSequenceNumber()
        && head.findSnapshot(version)
            .map(Snapshot::summary)
            .filter(summary -> !jobId.equals(summary.get(TableHead.JOB_ID_PROPERTY)))
            .isEmpty();
  }

  /**
   * Returns the paths below the catalog's state location that can hold states of the table's jobs.
   */
  List<String> listStatePaths() {
    return listStatePaths(head.metadata());
  }

  static List<String> listStatePaths(TableMetadata metadata) {
    return hasCopiedProperties(metadata) ? List.of() : decodeStatePaths(metadata);
  }

  /** Returns the recorded state paths, even if they were copied from another table. */
  static List<String> decodeStatePaths(TableMetadata metadata) {
    String value = metadata.properties().getOrDefault(STATE_PATHS_PROPERTY, "[]");
    return List.of(Json.decodeValue(value.getBytes(UTF_8), String[].class));
  }

  /** Each commit sets the paths together with a job's property, which has the table's UUID. */
  private static boolean hasCopiedProperties(TableMetadata metadata) {
    List<String> results =
        metadata.properties().entrySet().stream()
            .filter(property -> property.getKey().startsWith(TableHead.JOB_PROPERTY_PREFIX))
            .map(Map.Entry::getValue)
            .filter(result -> result.contains('"' + UUID_FIELD + '"'))
            .toList();
    return !results.isEmpty()
        && results.stream().noneMatch(result -> result.contains('"' + metadata.uuid() + '"'));
  }

  /** Returns the properties that the commit of a job with {@code result} sets or empties. */
  public Map<String, String> encodeCommit(Table table, String jobId, Object result) {
    ObjectNode value =
        Json.MAPPER.<ObjectNode>valueToTree(result).put(UUID_FIELD, head.metadata().uuid());
    Set<String> paths = new TreeSet<>(((CatalogPointer) table.getPointer()).listStatePaths(head));
    paths.add(CatalogPointer.formatStatePath(table.getLocation()));
    return Map.of(
        TableHead.JOB_PROPERTY_PREFIX + jobId,
        new String(FORMAT.encodeRecord(value), UTF_8),
        STATE_PATHS_PROPERTY,
        new String(Json.encodeValue(paths), UTF_8),
        WriterVersion.PROPERTY_KEY,
        WriterVersion.PROPERTY_VALUE,
        CREATION_PROPERTY,
        "");
  }
}
