package dev.stagewrite.store.disk;

import java.time.Duration;

/**
 * The thresholds of compaction and space reclamation. None of them affects safety.
 *
 * @param snapshotIntervalBytes log bytes between snapshots, which bounds the replay at a restart
 * @param retainedEntryCount log entries that compaction keeps for a follower that lags slightly
 * @param deletionDelay how long a deleted body stays readable for requests in progress
 * @param scanInterval the time between comparisons of body files with the metadata
 * @param scrubInterval the time between passes that verify every checksum
 * @param reservedBytes the free space below which new values are refused
 */
public record StorageSettings(
    long snapshotIntervalBytes,
    int retainedEntryCount,
    Duration deletionDelay,
    Duration scanInterval,
    Duration scrubInterval,
    long reservedBytes) {
  /** The settings of the {@code store} command. */
  public static final StorageSettings DEFAULT =
      new StorageSettings(
          64L << 20,
          1024,
          Duration.ofSeconds(10),
          Duration.ofMinutes(1),
          Duration.ofHours(6),
          256L << 20);
}
