package dev.stagewrite.core.maintenance;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.PointerHistory;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.iceberg.Snapshot;

/**
 * What the metadata files after an accepted pointer show. A backup can hold them without the states
 * and records of their commits, so each counts as possibly published.
 */
final class DiscardedHistory {
  private final Map<String, Long> versionOfJob = new TreeMap<>();
  private final Map<String, Long> versionOfPublishedJob = new TreeMap<>();
  private final long lastNumber;
  private long lastReadNumber;
  private long lastReadVersion;

  /** {@code publishedValue} is the last pointer value that is known to have been published. */
  DiscardedHistory(
      Table table,
      TableHead accepted,
      NavigableMap<Long, List<String>> laterValues,
      Optional<String> publishedValue) {
    lastNumber = laterValues.isEmpty() ? accepted.getNumber() : laterValues.lastKey();
    lastReadNumber = accepted.getNumber();
    lastReadVersion = accepted.metadata().lastSequenceNumber();
    for (String value : laterValues.values().stream().flatMap(List::stream).toList()) {
      findIntactHead(table, value)
          .ifPresent(head -> addHead(head, accepted, publishedValue.equals(Optional.of(value))));
    }
  }

  private void addHead(TableHead head, TableHead accepted, boolean isPublished) {
    lastReadNumber = head.getNumber();
    lastReadVersion = Math.max(lastReadVersion, head.metadata().lastSequenceNumber());
    for (Snapshot snapshot : head.metadata().snapshots()) {
      String jobId = CommitResult.of(snapshot).jobId();
      if (snapshot.sequenceNumber() > accepted.metadata().lastSequenceNumber()
          && !accepted.hasPublished(jobId)) {
        versionOfJob.put(jobId, snapshot.sequenceNumber());
        if (isPublished) {
          versionOfPublishedJob.put(jobId, snapshot.sequenceNumber());
        }
      }
    }
  }

  static Optional<TableHead> findIntactHead(Table table, String value) {
    try {
      return new PointerHistory(table).findHead(value);
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.CORRUPT_DATA) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Returns the highest number of a metadata file. */
  long getLastNumber() {
    return lastNumber;
  }

  /**
   * Returns the highest version that the updates up to {@code number} can have assigned. Each
   * update without readable metadata counts as a commit.
   */
  long getLastVersion(long number) {
    return lastReadVersion + number - lastReadNumber;
  }

  /**
   * Returns the version of each job whose commit the backup has in its metadata, but in no state.
   */
  Map<String, Long> findUnrecordedJobs(
      Predicate<String> lacksState, Predicate<String> isUnfinished) {
    Map<String, Long> versions = new TreeMap<>(versionOfJob);
    versions
        .keySet()
        .removeIf(
            jobId ->
                !lacksState.test(jobId)
                    && !(isUnfinished.test(jobId) && versionOfPublishedJob.containsKey(jobId)));
    return versions;
  }
}
