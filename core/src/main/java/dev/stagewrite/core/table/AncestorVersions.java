package dev.stagewrite.core.table;

import java.util.BitSet;
import java.util.Optional;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;

/**
 * The versions from which the current version of a catalog table provably descends: its retained
 * ancestors, and those that a job's snapshot among them recorded.
 *
 * @param oldestVersion no ancestor after it is missing from {@code versions}
 */
record AncestorVersions(BitSet versions, int oldestVersion) {
  static final String PROPERTY = "stagewrite.ancestor-versions";

  /** Every commit to another branch ends an interval. This keeps a summary below about 2 KB. */
  private static final int INTERVAL_LIMIT = 100;

  static AncestorVersions of(TableMetadata metadata) {
    BitSet versions = new BitSet();
    BitSet cherryPickedVersions = new BitSet();
    for (Snapshot snapshot = metadata.currentSnapshot();
        snapshot != null;
        snapshot = snapshot.parentId() == null ? null : metadata.snapshot(snapshot.parentId())) {
      versions.set(Math.toIntExact(snapshot.sequenceNumber()));
      findProperty(snapshot, PROPERTY).map(Intervals::parseIndexes).ifPresent(versions::or);
      findProperty(snapshot, SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP)
          .map(id -> metadata.snapshot(Long.parseLong(id)))
          .ifPresent(source -> cherryPickedVersions.set(Math.toIntExact(source.sequenceNumber())));
    }
    int oldestVersion = versions.stream().findFirst().orElse(Integer.MAX_VALUE);
    cherryPickedVersions.clear(0, oldestVersion);
    versions.or(cherryPickedVersions);
    return new AncestorVersions(versions, oldestVersion);
  }

  boolean isRolledBack(Snapshot snapshot) {
    return snapshot.sequenceNumber() > oldestVersion
        && !versions.get(Math.toIntExact(snapshot.sequenceNumber()));
  }

  /** Returns the versions in the last {@link #INTERVAL_LIMIT} intervals. */
  BitSet selectVersionsToRecord() {
    int lastOmitted = versions.length();
    for (int count = 0; count < INTERVAL_LIMIT; count++) {
      lastOmitted = versions.previousClearBit(versions.previousSetBit(lastOmitted));
    }
    BitSet recorded = (BitSet) versions.clone();
    recorded.clear(0, lastOmitted + 1);
    return recorded;
  }

  private static Optional<String> findProperty(Snapshot snapshot, String key) {
    return Optional.ofNullable(snapshot.summary()).map(summary -> summary.get(key));
  }
}
