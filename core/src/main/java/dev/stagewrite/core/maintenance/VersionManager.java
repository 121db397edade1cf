package dev.stagewrite.core.maintenance;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.PointerHistory;
import dev.stagewrite.core.job.RecordedProperties;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.job.TableUpgrader;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.MetadataEditor;
import dev.stagewrite.core.table.MountChecker;
import dev.stagewrite.core.table.PointerUpdate;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Expires, restores and tags a table's versions. Each change is one conditional pointer update,
 * checked again on every try; none deletes a file.
 */
public final class VersionManager {
  public static final Duration DEFAULT_EXPIRY_AGE = Duration.ofDays(7);
  public static final int DEFAULT_RETAINED_COUNT = 2;

  private static final Pattern TAG_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

  /** The versions that an expiry dropped and kept, in ascending order. */
  public record ExpiryReport(
      boolean isDryRun, List<Long> expiredVersions, List<Long> retainedVersions) {}

  /** The limits of an expiry, which also keeps each snapshot that {@code isPinned}. */
  public record Retention(Duration olderThan, int retainLast, Predicate<Snapshot> isPinned) {
    public static final Retention KEEP_ALL = new Retention(Duration.ZERO, 1, snapshot -> true);

    /** Refuses invalid limits. */
    public Retention {
      if (retainLast < 1 || olderThan.isNegative()) {
        throw StagewriteException.ofInvalidInput(
            "Expiry needs retainLast >= 1 and olderThan >= 0, but retainLast=%d and olderThan=%s",
            retainLast, olderThan);
      }
    }
  }

  /** The current version before and after a rollback. */
  public record RollbackReport(boolean isDryRun, long previousVersion, long version) {}

  /** A tag that was created or deleted. */
  public record TagReport(boolean isDryRun, String name, long version) {}

  /** An edit of the metadata, null if none is needed, and its report. */
  private record Change<T>(T report, @Nullable Consumer<MetadataEditor> edit) {}

  private final Table table;

  public VersionManager(Table table) {
    table.checkNotInCatalog("expiry, rollback and tags");
    this.table = table;
  }

  /**
   * Drops the versions that were superseded at least {@code olderThan} ago. It keeps tagged
   * versions, and the {@code retainLast} versions that were current most recently.
   */
  public ExpiryReport expireVersions(Duration olderThan, int retainLast, boolean isDryRun) {
    Retention retention = new Retention(olderThan, retainLast, snapshot -> false);
    return expireVersions(head -> retention, isDryRun);
  }

  /** As above, with the retention that {@code getRetention} gives the head of each try. */
  public ExpiryReport expireVersions(
      Function<TableHead, Retention> getRetention, boolean isDryRun) {
    ExpiryReport report =
        applyChange(
            loadCheckedHead(),
            isDryRun,
            head -> {
              Retention retention = getRetention.apply(head);
              List<Snapshot> expired =
                  selectExpiredSnapshots(head, retention.olderThan(), retention.retainLast())
                      .stream()
                      .filter(retention.isPinned().negate())
                      .toList();
              Set<Long> expiredIds =
                  expired.stream().map(Snapshot::snapshotId).collect(Collectors.toSet());
              Map<Boolean, List<Long>> versions =
                  head.metadata().snapshots().stream()
                      .sorted(Comparator.comparingLong(Snapshot::sequenceNumber))
                      .collect(
                          Collectors.partitioningBy(
                              snapshot -> expiredIds.contains(snapshot.snapshotId()),
                              Collectors.mapping(Snapshot::sequenceNumber, Collectors.toList())));
              return new Change<>(
                  new ExpiryReport(
                      isDryRun,
                      requireNonNull(versions.get(true)),
                      requireNonNull(versions.get(false))),
                  expired.isEmpty()
                      ? null
                      : editor -> {
                        table
                            .getEnvironment()
                            .parallelism()
                            .forEach(
                                expired,
                                snapshot ->
                                    new StateReconciler(table, CommitResult.of(snapshot).jobId())
                                        .recordExpiry(head));
                        editor.removeSnapshots(expiredIds);
                      });
            });
    if (!isDryRun) {
      StateReconciler.completeExpiredStates(table, table.loadHead());
    }
    return report;
  }

  /**
   * Makes a retained version current again, with its schema, partitioning and properties.
   *
   * @throws StagewriteException CONFLICT if the table's data changes during the call
   */
  public RollbackReport rollBack(long version, boolean isDryRun) {
    return rollBack(version, null, isDryRun);
  }

  /**
   * As above. With {@code baseVersion}, a repetition cannot undo a later commit.
   *
   * @throws StagewriteException CONFLICT if the current version is neither {@code baseVersion} nor
   *     {@code version}
   */
  public RollbackReport rollBack(long version, @Nullable Long baseVersion, boolean isDryRun) {
    return rollBack(version, baseVersion, null, isDryRun);
  }

  /**
   * As above. With {@code tableUuid}, a repetition cannot change the next table at this location.
   *
   * @throws StagewriteException CONFLICT if the table has another UUID
   */
  public RollbackReport rollBack(
      long version, @Nullable Long baseVersion, @Nullable String tableUuid, boolean isDryRun) {
    TableHead firstHead = loadCheckedHead();
    if (tableUuid != null && !tableUuid.equals(firstHead.metadata().uuid())) {
      throw table.describeReplacement();
    }
    long previousVersion =
        baseVersion == null || firstHead.getCurrentVersion() == version
            ? firstHead.getCurrentVersion()
            : baseVersion;
    return applyChange(
        firstHead,
        isDryRun,
        head -> {
          Snapshot target = head.getSnapshot(version);
          if (head.getCurrentVersion() != previousVersion
              || head.metadata().lastSequenceNumber()
                  != firstHead.metadata().lastSequenceNumber()) {
            throw StagewriteException.of(
                ErrorCode.CONFLICT,
                "Rollback from version %d to version %d refused: the table's data changed meanwhile, and it is at version %d",
                previousVersion,
                version,
                head.getCurrentVersion());
          }
          return new Change<>(
              new RollbackReport(isDryRun, previousVersion, version),
              version == previousVersion
                  ? null
                  : editor -> {
                    editor.restoreSnapshot(head.metadata(), target);
                    editor.setProperties(
                        RecordedProperties.listRollbackChanges(
                            table, head.metadata().properties(), target));
                  });
        });
  }

  /**
   * Tags a retained version, or the current one if {@code version} is null. A name that tags
   * another version is refused.
   */
  public TagReport createTag(String name, @Nullable Long version, boolean isDryRun) {
    if (!TAG_PATTERN.matcher(name).matches() || name.equals(SnapshotRef.MAIN_BRANCH)) {
      throw StagewriteException.ofInvalidInput(
          "Tag name '%s' is invalid: expected 1 to 128 letters, digits, dots, hyphens or underscores, starting with a letter or digit, and not 'main'",
          name);
    }
    TableHead firstHead = loadCheckedHead();
    long targetVersion = version != null ? version : firstHead.getCurrentVersion();
    return applyChange(
        firstHead,
        isDryRun,
        head -> {
          long snapshotId = head.getSnapshot(targetVersion).snapshotId();
          SnapshotRef existing = head.metadata().ref(name);
          if (existing != null && existing.snapshotId() != snapshotId) {
            throw StagewriteException.ofInvalidInput(
                "Tag '%s' already names version %d. Delete it first",
                name, head.metadata().snapshot(existing.snapshotId()).sequenceNumber());
          }
          return new Change<>(
              new TagReport(isDryRun, name, targetVersion),
              existing != null ? null : editor -> editor.setTag(name, snapshotId));
        });
  }

  /** Deletes a tag, after which its version can expire. */
  public TagReport deleteTag(String name, boolean isDryRun) {
    return applyChange(
        loadCheckedHead(),
        isDryRun,
        head -> {
          SnapshotRef existing = head.metadata().ref(name);
          if (existing == null || !existing.isTag()) {
            throw StagewriteException.ofInvalidInput(
                "Table %s has no tag '%s'", table.getLocation(), name);
          }
          return new Change<>(
              new TagReport(
                  isDryRun, name, head.metadata().snapshot(existing.snapshotId()).sequenceNumber()),
              editor -> editor.removeTag(name));
        });
  }

  private List<Snapshot> selectExpiredSnapshots(
      TableHead head, Duration olderThan, int retainLast) {
    TableMetadata metadata = head.metadata();
    List<HistoryEntry> log = metadata.snapshotLog();
    Map<Long, Integer> lastLogIndexes = new HashMap<>();
    IntStream.range(0, log.size())
        .forEach(index -> lastLogIndexes.put(log.get(index).snapshotId(), index));
    // A snapshot whose entries an earlier expiry removed was superseded no later than the first
    // remaining entry.
    Function<Snapshot, Integer> getSuccessorIndex =
        snapshot -> lastLogIndexes.getOrDefault(snapshot.snapshotId(), -1) + 1;
    Set<Long> referencedIds =
        metadata.refs().values().stream().map(SnapshotRef::snapshotId).collect(Collectors.toSet());
    long limitMillis = table.getEnvironment().clock().millis() - olderThan.toMillis();
    PublicationTimes times = new PublicationTimes(table, head);
    return metadata.snapshots().stream()
        .sorted(
            Comparator.comparing(getSuccessorIndex)
                .thenComparingLong(Snapshot::sequenceNumber)
                .reversed())
        .skip(retainLast)
        .filter(
            snapshot ->
                !referencedIds.contains(snapshot.snapshotId())
                    && (olderThan.isZero()
                        || times.wasPublishedBy(
                            log.get(getSuccessorIndex.apply(snapshot)).timestampMillis(),
                            limitMillis)))
        .toList();
  }

  private TableHead loadCheckedHead() {
    Optional<TableHead> found = table.findHead();
    new PointerHistory(table).checkHead(found);
    return found.orElseThrow(table::describeAbsence);
  }

  /** Changes only the table of {@code firstHead}, whose successor can have the same versions. */
  private <T> T applyChange(
      TableHead firstHead, boolean isDryRun, Function<TableHead, Change<T>> planChange) {
    MountChecker.checkTable(table);
    for (TableHead head = firstHead; ; head = loadCheckedHead()) {
      if (!head.metadata().uuid().equals(firstHead.metadata().uuid())) {
        throw table.describeReplacement();
      }
      Change<T> change = planChange.apply(head);
      Consumer<MetadataEditor> edit = change.edit();
      if (isDryRun) {
        return change.report();
      }
      if (edit == null) {
        // An interrupted call may have made this change, without the record that repair needs.
        table.ensurePointerRecord(head);
        return change.report();
      }
      MetadataEditor editor = new MetadataEditor(table, head);
      edit.accept(editor);
      TableUpgrader.prepareFirstUpdate(table, head);
      PointerUpdate update = table.prepareUpdate(head);
      Location metadataFile = table.getLayout().getMetadataFile(update.pointerValue());
      table.writeMetadata(update, editor);

      table.ensurePointerRecord(head);
      if (publishUpdate(head, update, metadataFile)) {
        return change.report();
      }
    }
  }

  /**
   * Returns false only if the update can never apply. A refusal may answer a resend of the update,
   * so the metadata log decides.
   */
  private boolean publishUpdate(TableHead base, PointerUpdate update, Location metadataFile) {
    try {
      if (!table.applyUpdate(update)) {
        TableHead head = table.loadHead();
        Set<String> names = head.getMetadataFileNames();
        if (head.metadata().uuid().equals(base.metadata().uuid())
            && head.getNumber() - base.getNumber() > names.size()) {
          throw StagewriteException.of(
              ErrorCode.FAILURE, "The metadata log no longer reaches back to %s", metadataFile);
        }
        if (!names.contains(metadataFile.getName())) {
          return false;
        }
      }
      table.createPointerRecord(update.pointerValue());
      return true;
    } catch (StagewriteException e) {
      throw new StagewriteException(
          ErrorCode.OUTCOME_UNKNOWN,
          "The outcome of the change is unknown: "
              + e.getMessage()
              + ". To see it, run: stagewrite history --table "
              + table.getLocation(),
          e);
    }
  }
}
