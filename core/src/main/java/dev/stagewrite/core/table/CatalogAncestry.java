package dev.stagewrite.core.table;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;

/** Finds the versions of a catalog table that other engines have undone, and not restored. */
record CatalogAncestry(TableMetadata metadata, FileIO fileIo) {

  /**
   * Returns the versions between the retained ancestors of the current one, and those that a job's
   * snapshot among them recorded before their neighbors expired.
   */
  BitSet findRolledBackVersions() {
    BitSet versions = new BitSet();
    List<Snapshot> ancestors =
        Stream.iterate(
                metadata.currentSnapshot(),
                Objects::nonNull,
                snapshot ->
                    snapshot.parentId() == null ? null : metadata.snapshot(snapshot.parentId()))
            .toList();
    long endVersion = metadata.lastSequenceNumber() + 1;
    for (Snapshot ancestor : ancestors) {
      // The snapshots of format version 1 all have sequence number 0.
      versions.set(
          Math.toIntExact(Math.min(ancestor.sequenceNumber() + 1, endVersion)),
          Math.toIntExact(endVersion));
      Optional.ofNullable(getSummary(ancestor).get(TableHead.ROLLED_BACK_PROPERTY))
          .map(Intervals::parseIndexes)
          .ifPresent(versions::or);
      endVersion = ancestor.sequenceNumber();
    }
    if (!ancestors.isEmpty()) {
      addVersionsAfterExpiredParent(ancestors.get(ancestors.size() - 1), versions);
    }
    ancestors.forEach(ancestor -> clearRestoredVersions(ancestor, versions));
    return versions;
  }

  /**
   * Returns the rolled-back versions for the next snapshot's summary, without other engines' own.
   */
  BitSet selectVersionsToRecord() {
    BitSet versions = findRolledBackVersions();
    metadata.snapshots().stream()
        .filter(snapshot -> !getSummary(snapshot).containsKey(TableHead.JOB_ID_PROPERTY))
        .forEach(snapshot -> versions.clear(Math.toIntExact(snapshot.sequenceNumber())));
    return versions;
  }

  /** A manifest that {@code oldest} inherited from its parent has that parent's version. */
  private void addVersionsAfterExpiredParent(Snapshot oldest, BitSet versions) {
    Long parentId = oldest.parentId();
    if (parentId == null || oldest.sequenceNumber() <= 1) {
      return;
    }
    List<ManifestFile> manifests;
    try {
      manifests = oldest.allManifests(fileIo);
    } catch (RuntimeException e) {
      if (e instanceof StagewriteException failure
          && failure.getCode() == ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
      // An expiry may be deleting the list, and a damaged old version must not prevent commits.
      return;
    }
    manifests.stream()
        .filter(manifest -> manifest.sequenceNumber() < oldest.sequenceNumber())
        .max(Comparator.comparingLong(ManifestFile::sequenceNumber))
        .filter(manifest -> parentId.equals(manifest.snapshotId()))
        .ifPresent(
            manifest ->
                versions.set(
                    Math.toIntExact(manifest.sequenceNumber() + 1),
                    Math.toIntExact(oldest.sequenceNumber())));
  }

  /**
   * A cherry-pick of an expired snapshot can have restored any earlier job, unless it was staged.
   */
  private void clearRestoredVersions(Snapshot snapshot, BitSet versions) {
    String sourceId = getSummary(snapshot).get(SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP);
    if (sourceId == null) {
      return;
    }
    Snapshot source = metadata.snapshot(Long.parseLong(sourceId));
    if (source != null) {
      versions.clear(Math.toIntExact(source.sequenceNumber()));
      clearRestoredVersions(source, versions);
    } else if (!getSummary(snapshot).containsKey(SnapshotSummary.PUBLISHED_WAP_ID_PROP)) {
      BitSet retained = new BitSet();
      metadata.snapshots().forEach(other -> retained.set(Math.toIntExact(other.sequenceNumber())));
      retained.set(
          Math.toIntExact(snapshot.sequenceNumber()),
          Math.toIntExact(metadata.lastSequenceNumber() + 1));
      versions.and(retained);
    }
  }

  private static Map<String, String> getSummary(Snapshot snapshot) {
    return Objects.requireNonNullElse(snapshot.summary(), Map.of());
  }
}
