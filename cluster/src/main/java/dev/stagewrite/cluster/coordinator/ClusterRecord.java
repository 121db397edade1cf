package dev.stagewrite.cluster.coordinator;

import java.util.List;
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
 * @param jobs the jobs that are running, or whose cleanup is due
 */
record ClusterRecord(
    long epoch,
    long revision,
    @Nullable String holderId,
    String holderName,
    long timeoutMillis,
    @Nullable Integer workerCount,
    List<JobEntry> jobs) {}
