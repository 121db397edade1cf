package dev.stagewrite.cluster.coordinator;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.storage.RecordFormat;
import org.jspecify.annotations.Nullable;

/**
 * The lease and the job registry. They are one object, so that only the holder of the lease can
 * change the registry.
 *
 * @param epoch increments on every takeover
 * @param revision increments on every write, so that neither content nor ETag repeats
 * @param holderId identifies the active coordinator's process; null after it released the lease
 * @param timeoutMillis how long a standby must see no renewal before it takes over
 * @param workerCount the workers that the holder reaches; null if unknown
 */
record ClusterRecord(
    long epoch,
    long revision,
    @Nullable String holderId,
    String holderName,
    long timeoutMillis,
    @Nullable Integer workerCount,
    JobRegistry registry) {
  static final RecordFormat<ClusterRecord> FORMAT =
      RecordFormat.of("lease", ClusterRecord.class)
          .withVersion1Upgrade(ClusterRecord::upgradeVersion1);

  private static void upgradeVersion1(ObjectNode record) {
    record.required("jobs").forEach(entry -> JobEntry.upgradeVersion1((ObjectNode) entry));
    ObjectNode registry = Json.MAPPER.valueToTree(JobRegistry.EMPTY);
    record.set("registry", registry.set("jobs", record.remove("jobs")));
  }
}
