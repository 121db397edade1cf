package dev.stagewrite.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.storage.Location;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Builds the next metadata file from its base.
 *
 * <p>It edits the JSON form, because Iceberg's builder reads the system clock, which may have moved
 * backwards, and renumbers the spec ids that staged manifests already contain. Iceberg's parser
 * validates the result.
 */
public final class MetadataEditor {
  private static final int METADATA_LOG_LIMIT = 100;
  private static final String SORT_ORDER_ID_PROPERTY = "stagewrite.sort-order-id";
  private final ObjectNode root;
  private final Clock clock;
  private long timestampMillis;
  private final long firstRowId;
  private final Map<String, String> ancestrySummary;

  /** Starts from {@code base}, or from an empty table if it is null. */
  public MetadataEditor(Table table, @Nullable TableHead base) {
    clock = table.getEnvironment().clock();
    long nowMillis = clock.millis();
    ancestrySummary = base == null ? Map.of() : base.summarizeAncestry();
    if (base == null) {
      timestampMillis = nowMillis;
      root =
          Json.MAPPER
              .createObjectNode()
              .put("format-version", 2)
              .put("table-uuid", table.getEnvironment().generateUuid())
              .put("location", table.getLocation().uri())
              .put("last-sequence-number", 0)
              .put("last-column-id", 0)
              .put("last-partition-id", 999)
              .put("default-sort-order-id", 0);
      root.putArray("sort-orders").addObject().put("order-id", 0).putArray("fields");
      root.putObject("properties").put("gc.enabled", "false");
    } else {
      timestampMillis = Math.max(nowMillis, base.metadata().lastUpdatedMillis() + 1);
      root = parseObject(TableMetadataParser.toJson(base.metadata()));
      ArrayNode log = root.withArrayProperty("metadata-log");
      log.addObject()
          .put("timestamp-ms", base.metadata().lastUpdatedMillis())
          .put("metadata-file", base.metadata().metadataFileLocation());
      while (log.size() > METADATA_LOG_LIMIT) {
        log.remove(0);
      }
    }
    root.put("last-updated-ms", timestampMillis);
    firstRowId = root.path("next-row-id").longValue();
  }

  public int getFormatVersion() {
    return root.get("format-version").intValue();
  }

  /**
   * Returns the manifests of the next snapshot, each with the row ids that format version 3
   * requires. Call it after {@link #setProperties} and before {@link #addSnapshot}.
   */
  public List<ManifestDescriptor> assignRowIds(List<ManifestDescriptor> manifests) {
    if (getFormatVersion() < 3) {
      return manifests;
    }
    long nextRowId = firstRowId;
    List<ManifestDescriptor> assigned = new ArrayList<>();
    for (ManifestDescriptor manifest : manifests) {
      if (manifest.firstRowId() == null) {
        assigned.add(manifest.assignRowIds(nextRowId));
        nextRowId += manifest.addedRowCount() + manifest.existingRowCount();
      } else {
        assigned.add(manifest);
      }
    }
    root.put("next-row-id", nextRowId);
    return assigned;
  }

  public String getTableUuid() {
    return root.get("table-uuid").textValue();
  }

  /** Keeps later snapshots from using a sequence number up to {@code sequenceNumber}. */
  public void reserveSequenceNumber(long sequenceNumber) {
    raiseNumber("last-sequence-number", Math.toIntExact(sequenceNumber));
  }

  /**
   * Returns the content of {@code metadata} for a copy of its table at {@code root}, without a
   * metadata log.
   */
  public static byte[] encodeCopy(
      TableMetadata metadata,
      Location root,
      UnaryOperator<String> relocateFile,
      Map<String, String> addedProperties) {
    ObjectNode copy = parseObject(TableMetadataParser.toJson(metadata)).put("location", root.uri());
    copy.putArray("metadata-log");
    addedProperties.forEach(copy.withObjectProperty("properties")::put);
    copy.withObjectProperty("properties").put(TableHead.COPY_PROPERTY, "true");
    for (JsonNode snapshot : copy.get("snapshots")) {
      ((ObjectNode) snapshot)
          .put("manifest-list", relocateFile.apply(snapshot.get("manifest-list").textValue()));
    }
    return MetadataChecksum.addChecksum(Json.encodeValue(copy));
  }

  /** Returns the sequence number that the next snapshot gets. */
  public long getNextSequenceNumber() {
    return root.get("last-sequence-number").longValue() + 1;
  }

  /**
   * Makes a schema and a spec current. The id of {@code spec} must be unused or name a spec with
   * the same fields.
   */
  public void setDefinition(Schema schema, PartitionSpec spec) {
    setSchema(schema);
    setSpec(spec);
    renameCollidingPartitionFields(schema, spec);
    truncateSortOrder(schema);
  }

  /** Iceberg refuses a default sort order that names a dropped column. */
  private void truncateSortOrder(Schema schema) {
    ArrayNode fields = root.arrayNode();
    root.get("sort-orders")
        .valueStream()
        .filter(order -> order.get("order-id").equals(root.get("default-sort-order-id")))
        .flatMap(order -> order.get("fields").valueStream())
        .takeWhile(field -> schema.findField(field.get("source-id").intValue()) != null)
        .forEach(fields::add);
    setSortOrder(fields);
  }

  /** Makes the sort order with {@code fields}, in Iceberg's JSON form, the default. */
  public void setSortOrder(JsonNode fields) {
    ArrayNode orders = root.withArrayProperty("sort-orders");
    int highestId = 0;
    for (JsonNode order : orders) {
      if (order.get("fields").equals(fields)) {
        root.set("default-sort-order-id", order.get("order-id"));
        return;
      }
      highestId = Math.max(highestId, order.get("order-id").intValue());
    }
    int orderId = fields.isEmpty() ? 0 : highestId + 1;
    orders.addObject().put("order-id", orderId).set("fields", fields);
    root.put("default-sort-order-id", orderId);
  }

  private void setSchema(Schema schema) {
    ArrayNode schemas = root.withArrayProperty("schemas");
    int nextId = 0;
    for (JsonNode node : schemas) {
      Schema existing = SchemaParser.fromJson(node);
      if (existing.sameSchema(schema)) {
        root.put("current-schema-id", existing.schemaId());
        return;
      }
      nextId = Math.max(nextId, existing.schemaId() + 1);
    }
    schemas.add(parseObject(SchemaParser.toJson(schema)).put("schema-id", nextId));
    root.put("current-schema-id", nextId);
    raiseNumber("last-column-id", schema.highestFieldId());
  }

  /**
   * Iceberg refuses metadata in which a partition field of any spec has the name of a column other
   * than its source, and its metadata tables fail if two field ids share a name.
   */
  private void renameCollidingPartitionFields(Schema schema, PartitionSpec currentSpec) {
    Map<String, Integer> fieldIdByName = new HashMap<>();
    currentSpec.fields().forEach(field -> fieldIdByName.put(field.name(), field.fieldId()));
    for (JsonNode spec : root.withArrayProperty("partition-specs")) {
      for (JsonNode field : spec.get("fields")) {
        String name = field.get("name").textValue();
        int fieldId = field.get("field-id").intValue();
        Types.NestedField column = schema.findField(name);
        if ((column != null && column.fieldId() != field.get("source-id").intValue())
            || fieldIdByName.computeIfAbsent(name, unused -> fieldId) != fieldId) {
          ((ObjectNode) field).put("name", name + "_" + fieldId);
        }
      }
    }
  }

  private void setSpec(PartitionSpec spec) {
    ArrayNode specs = root.withArrayProperty("partition-specs");
    if (specs.valueStream().noneMatch(node -> node.get("spec-id").intValue() == spec.specId())) {
      specs.add(parseObject(PartitionSpecParser.toJson(spec)));
    }
    root.put("default-spec-id", spec.specId());
    spec.fields().forEach(field -> raiseNumber("last-partition-id", field.fieldId()));
  }

  /** Adds a snapshot with the next sequence number and the current schema, and makes it current. */
  public void addSnapshot(
      long snapshotId,
      @Nullable Long parentId,
      Location manifestList,
      Map<String, String> summary) {
    long sequenceNumber = getNextSequenceNumber();
    ObjectNode snapshot =
        root.withArrayProperty("snapshots")
            .addObject()
            .put("sequence-number", sequenceNumber)
            .put("snapshot-id", snapshotId)
            .put("timestamp-ms", timestampMillis)
            .put("manifest-list", manifestList.uri())
            .put("schema-id", root.get("current-schema-id").intValue());
    if (getFormatVersion() >= 3) {
      snapshot
          .put("first-row-id", firstRowId)
          .put("added-rows", root.get("next-row-id").longValue() - firstRowId);
    }
    if (parentId != null) {
      snapshot.put("parent-snapshot-id", parentId);
    }
    ObjectNode properties = snapshot.putObject("summary");
    summary.forEach(properties::put);
    properties.put(TableHead.SPEC_ID_PROPERTY, root.get("default-spec-id").asText());
    properties.put(SORT_ORDER_ID_PROPERTY, root.get("default-sort-order-id").asText());
    ancestrySummary.forEach(properties::put);
    root.put("last-sequence-number", sequenceNumber);
    setCurrentSnapshot(snapshotId);
  }

  /** Gives the snapshot that {@link #addSnapshot} has added the present time. */
  public void renewTimestamp() {
    timestampMillis = Math.max(timestampMillis, clock.millis());
    setTimestamp(root, timestampMillis);
  }

  /** Returns the metadata file {@code content} with another time for its last snapshot. */
  static byte[] encodeWithTimestamp(byte[] content, long timestampMillis) {
    ObjectNode root = Json.decodeValue(content, ObjectNode.class);
    root.remove(MetadataChecksum.PROPERTY);
    setTimestamp(root, timestampMillis);
    byte[] encoded = Json.encodeValue(root);
    // The absence of a checksum identifies a file of release 0.1.0.
    return MetadataChecksum.hasChecksum(content) ? MetadataChecksum.addChecksum(encoded) : encoded;
  }

  private static void setTimestamp(ObjectNode root, long timestampMillis) {
    root.put("last-updated-ms", timestampMillis);
    for (String name : List.of("snapshots", "snapshot-log")) {
      JsonNode entries = root.get(name);
      ((ObjectNode) entries.get(entries.size() - 1)).put("timestamp-ms", timestampMillis);
    }
  }

  /** Returns the table properties with the changes so far. */
  public Map<String, String> getProperties() {
    Map<String, String> properties = new TreeMap<>();
    root.path("properties").forEachEntry((key, value) -> properties.put(key, value.textValue()));
    return properties;
  }

  /**
   * Makes a retained snapshot of {@code base} the one that readers see, with the schema, spec and
   * sort order that it had.
   */
  public void restoreSnapshot(TableMetadata base, Snapshot snapshot) {
    Schema schema = requireNonNull(base.schemasById().get(snapshot.schemaId()));
    String sortOrderId = snapshot.summary().get(SORT_ORDER_ID_PROPERTY);
    if (sortOrderId != null) {
      root.put("default-sort-order-id", Integer.parseInt(sortOrderId));
    }
    setDefinition(
        schema,
        restorePartitionNames(
            schema, Integer.parseInt(snapshot.summary().get(TableHead.SPEC_ID_PROPERTY))));
    setCurrentSnapshot(snapshot.snapshotId());
  }

  /** Reverts {@link #renameCollidingPartitionFields} in one spec, and returns that spec. */
  private PartitionSpec restorePartitionNames(Schema schema, int specId) {
    JsonNode spec =
        root.get("partition-specs")
            .valueStream()
            .filter(node -> node.get("spec-id").intValue() == specId)
            .findAny()
            .orElseThrow();
    for (JsonNode field : spec.get("fields")) {
      String name = field.get("name").textValue();
      String originalName = name.replaceFirst("(?<=.)(_" + field.get("field-id") + ")+$", "");
      boolean isAvailable =
          field.get("transform").textValue().equals("identity")
              ? originalName.equals(schema.findColumnName(field.get("source-id").intValue()))
              : schema.findField(originalName) == null;
      if (isAvailable && !spec.findValuesAsText("name").contains(originalName)) {
        ((ObjectNode) field).put("name", originalName);
      }
    }
    return PartitionSpecParser.fromJson(schema, spec);
  }

  /** Removes snapshots other than the current one, and their tags. */
  public void removeSnapshots(Set<Long> snapshotIds) {
    Predicate<JsonNode> isRemoved =
        node -> snapshotIds.contains(node.get("snapshot-id").longValue());
    root.withArrayProperty("snapshots").removeIf(isRemoved);
    root.withObjectProperty("refs").removeIf(isRemoved);
    // The log must have no gap, or a query as of a time in the gap would read an earlier version.
    List<JsonNode> log = new ArrayList<>();
    for (JsonNode entry : root.withArrayProperty("snapshot-log")) {
      if (isRemoved.test(entry)) {
        log.clear();
      } else {
        log.add(entry);
      }
    }
    root.putArray("snapshot-log").addAll(log);
  }

  /**
   * Sets table properties. An empty value removes its property, and the format version only rises.
   */
  public void setProperties(Map<String, String> changes) {
    ObjectNode properties = root.withObjectProperty("properties");
    changes.forEach(
        (name, value) -> {
          if (name.equals("format-version")) {
            raiseNumber(name, Integer.parseInt(value));
          } else if (value.isEmpty()) {
            properties.remove(name);
          } else {
            properties.put(name, value);
          }
        });
  }

  /** Creates or replaces a tag. */
  public void setTag(String name, long snapshotId) {
    root.withObjectProperty("refs")
        .putObject(name)
        .put("snapshot-id", snapshotId)
        .put("type", "tag");
  }

  /** Removes a tag. */
  public void removeTag(String name) {
    root.withObjectProperty("refs").remove(name);
  }

  private void setCurrentSnapshot(long snapshotId) {
    root.put("current-snapshot-id", snapshotId);
    root.withObjectProperty("refs")
        .putObject("main")
        .put("snapshot-id", snapshotId)
        .put("type", "branch");
    root.withArrayProperty("snapshot-log")
        .addObject()
        .put("timestamp-ms", timestampMillis)
        .put("snapshot-id", snapshotId);
  }

  /** Returns the content of the metadata file at {@code location}, after validating it. */
  public byte[] encodeMetadata(Location location) {
    byte[] content = MetadataChecksum.addChecksum(Json.encodeValue(root));
    Table.parseMetadata(location, content);
    return content;
  }

  private void raiseNumber(String name, int minimum) {
    root.put(name, Math.max(root.get(name).intValue(), minimum));
  }

  private static ObjectNode parseObject(String json) {
    return Json.decodeValue(json.getBytes(UTF_8), ObjectNode.class);
  }
}
