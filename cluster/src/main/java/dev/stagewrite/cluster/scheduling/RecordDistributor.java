package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.RecordCache;
import dev.stagewrite.core.storage.Location;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sends each of a job's cached records once to each worker that runs the job. */
final class RecordDistributor {
  /** Bounds one message's records times the workers. The store serves many workers better. */
  private static final long FAN_OUT_LIMIT_BYTES = 8 << 20;

  private final Map<WorkerSession, Set<Location>> sentLocations = new HashMap<>();
  private final Set<WorkerSession> currentWorkers = new HashSet<>();
  private Assignment.@Nullable JobRecords records;

  void replaceRecords(Assignment.JobRecords newRecords) {
    records = newRecords;
    currentWorkers.clear();
  }

  Assignment.@Nullable JobRecords pollRecords(WorkerSession worker, int workerCount) {
    if (records == null || !currentWorkers.add(worker)) {
      return null;
    }
    Set<Location> sent = sentLocations.computeIfAbsent(worker, unused -> new HashSet<>());
    List<RecordCache.CachedRecord> selected = new ArrayList<>();
    long remainingBytes = FAN_OUT_LIMIT_BYTES / workerCount;
    for (RecordCache.CachedRecord record : records.records()) {
      int sizeBytes = record.object().content().length;
      if (sizeBytes <= remainingBytes && sent.add(record.location())) {
        selected.add(record);
        remainingBytes -= sizeBytes;
      }
    }
    return new Assignment.JobRecords(records.state(), selected);
  }
}
