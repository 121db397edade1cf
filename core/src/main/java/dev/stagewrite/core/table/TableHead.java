package dev.stagewrite.core.table;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The version pointer and the metadata that it named when it was read.
 *
 * @param pointerValue such as {@code 00007-<uuid>}
 * @param hasPointerRecord whether the pointer record of this number existed (rule 25)
 * @param hasChecksum false if release 0.1.0, which creates no pointer records, wrote the metadata
 */
public record TableHead(
    String pointerValue,
    String pointerEtag,
    TableMetadata metadata,
    boolean hasPointerRecord,
    boolean hasChecksum) {
  /** The snapshot summary property that names the job. */
  public static final String JOB_ID_PROPERTY = "stagewrite.job-id";

  /** The summary property with the named user whose job committed a snapshot. */
  public static final String USER_PROPERTY = "stagewrite.user";

  /** The snapshot summary property that names the job's mode. */
  public static final String MODE_PROPERTY = "stagewrite.mode";

  /**
   * With a job id, the table property that holds the result of that job's commit to a catalog (rule
   * 20).
   */
  public static final String JOB_PROPERTY_PREFIX = "stagewrite.job.";

  /** The table property that a copy sets. */
  public static final String COPY_PROPERTY = "stagewrite.copied";

  static final String SPEC_ID_PROPERTY = "stagewrite.spec-id";
  static final String ROLLED_BACK_PROPERTY = "stagewrite.rolled-back-versions";

  /** The suffix is the {@link WriterVersion}, or release 0.3.0's mark of stored checks. */
  private static final Pattern POINTER_PATTERN =
      Pattern.compile("([0-9]{5,18})-([0-9a-f-]{36})(-c|-w[0-9]{1,9})?");

  /**
   * Returns the head of a catalog table, which has no pointer value and needs no pointer record.
   */
  static TableHead ofCatalog(TableMetadata metadata) {
    return new TableHead("", "", metadata, true, true);
  }

  public boolean isInCatalog() {
    return pointerValue.isEmpty();
  }

  /** Returns whether a copy made the last update, so that a later copy can update the table. */
  public boolean isUnchangedCopy() {
    return metadata.previousFiles().isEmpty() && metadata.properties().containsKey(COPY_PROPERTY);
  }

  /** Returns whether a snapshot or a table property proves that a job was published. */
  public boolean hasPublished(String jobId) {
    return findSnapshotOfJob(jobId).isPresent()
        || new JobProperties(this).findResult(jobId).isPresent();
  }

  /** Returns the number of a pointer value, or empty if the text is not a pointer value. */
  public static OptionalLong parseNumber(String pointerValue) {
    Matcher matcher = POINTER_PATTERN.matcher(pointerValue);
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  /**
   * Returns the UUID in a pointer value, which identifies its update in every copy of the table.
   */
  public static String parseUpdateId(String pointerValue) {
    return POINTER_PATTERN.matcher(pointerValue).replaceFirst("$2");
  }

  /** Returns the pointer value with which this release publishes an update. */
  public static String formatPointerValue(long number, String updateId) {
    return String.format(Locale.ROOT, "%05d-%s%s", number, updateId, WriterVersion.POINTER_SUFFIX);
  }

  /** Returns the number of the metadata file, which every pointer update increments. */
  public long getNumber() {
    return parseNumber(pointerValue).orElseThrow();
  }

  /** Returns the version that readers see, or 0 if there is none. */
  public long getCurrentVersion() {
    return metadata.currentSnapshot() == null ? 0 : metadata.currentSnapshot().sequenceNumber();
  }

  /**
   * Returns the retained snapshot that a job published, whether or not it is an ancestor of the
   * current one.
   */
  public Optional<Snapshot> findSnapshotOfJob(String jobId) {
    return metadata.snapshots().stream()
        .filter(
            snapshot ->
                snapshot.summary() != null && jobId.equals(snapshot.summary().get(JOB_ID_PROPERTY)))
        .findAny();
  }

  /**
   * Returns the snapshot of a retained version, or the current snapshot if {@code version} is null.
   */
  public Snapshot getSnapshot(@Nullable Long version) {
    if (version == null && metadata.currentSnapshot() != null) {
      return metadata.currentSnapshot();
    }
    long sequenceNumber = version == null ? 0 : version;
    List<Long> snapshotIds = streamSnapshots(sequenceNumber).map(Snapshot::snapshotId).toList();
    if (snapshotIds.size() > 1) {
      throw StagewriteException.ofInvalidInput(
          "Version %d of table %s is ambiguous: the snapshots %s have that sequence number",
          sequenceNumber, metadata.location(), snapshotIds);
    }
    return findSnapshot(sequenceNumber)
        .orElseThrow(
            () ->
                StagewriteException.ofInvalidInput(
                    "Table %s has no version %d; it expired or never existed. The current version is %d",
                    metadata.location(), sequenceNumber, getCurrentVersion()));
  }

  /**
   * Returns a snapshot of a version, or empty if none is retained. Version 0 names none, because
   * all snapshots of format version 1 have that sequence number.
   */
  public Optional<Snapshot> findSnapshot(long version) {
    return streamSnapshots(version).findAny();
  }

  /**
   * Returns whether {@code version} identifies {@code snapshot}, which is null in an empty table.
   * Another engine's replacement of a table can get a sequence number that is in use.
   */
  public boolean isOnlySnapshotOfVersion(@Nullable Snapshot snapshot, long version) {
    return (snapshot == null ? 0 : snapshot.sequenceNumber()) == version
        && streamSnapshots(version).count() <= 1;
  }

  private Stream<Snapshot> streamSnapshots(long version) {
    return metadata.snapshots().stream()
        .filter(snapshot -> version > 0 && snapshot.sequenceNumber() == version);
  }

  /**
   * Returns the snapshots whose parent has expired. They reference every file of an expired version
   * that any retained version references, because a snapshot inherits files only from its parent.
   */
  public List<Snapshot> findSnapshotsWithExpiredParent() {
    return metadata.snapshots().stream()
        .filter(
            snapshot ->
                snapshot.parentId() != null && metadata.snapshot(snapshot.parentId()) == null)
        .toList();
  }

  /** Returns whether a rollback undid {@code version}. Only in a catalog must it be retained. */
  public boolean isRolledBack(long version) {
    return isInCatalog()
        ? findSnapshot(version).filter(AncestorVersions.of(metadata)::isRolledBack).isPresent()
        : getRolledBackVersions().get(Math.toIntExact(version));
  }

  /** Returns false if expiry in a catalog has removed the evidence for {@link #isRolledBack}. */
  public boolean isAncestryKnown(long version) {
    return !isInCatalog()
        || AncestorVersions.of(metadata).versions().get(Math.toIntExact(version))
        || isRolledBack(version);
  }

  /** Returns the summary properties with which the next snapshot keeps the ancestry past expiry. */
  Map<String, String> summarizeAncestry() {
    BitSet versions =
        isInCatalog()
            ? AncestorVersions.of(metadata).selectVersionsToRecord()
            : getRolledBackVersions();
    return versions.isEmpty()
        ? Map.of()
        : Map.of(
            isInCatalog() ? AncestorVersions.PROPERTY : ROLLED_BACK_PROPERTY,
            Intervals.formatIndexes(versions, Integer.MAX_VALUE));
  }

  /**
   * Returns the versions that were undone when the current version was committed, and all later
   * ones.
   */
  private BitSet getRolledBackVersions() {
    BitSet versions =
        Intervals.parseIndexes(
            metadata.currentSnapshot().summary().getOrDefault(ROLLED_BACK_PROPERTY, ""));
    versions.set(
        Math.toIntExact(getCurrentVersion() + 1),
        Math.toIntExact(metadata.lastSequenceNumber() + 1));
    return versions;
  }

  /** Returns a spec of a retained snapshot's files, bound to that snapshot's schema. */
  public PartitionSpec getSpec(Snapshot snapshot, int specId) {
    return isInCatalog()
        ? metadata.spec(specId)
        : metadata.spec(specId).toUnbound().bind(metadata.schemasById().get(snapshot.schemaId()));
  }

  /** Returns the names of the current metadata file and of those in its log. */
  public Set<String> getMetadataFileNames() {
    return Stream.concat(
            Stream.of(metadata.metadataFileLocation()),
            metadata.previousFiles().stream().map(TableMetadata.MetadataLogEntry::file))
        .map(location -> Location.parse(location).getName())
        .collect(Collectors.toSet());
  }
}
