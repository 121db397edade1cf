package dev.stagewrite.core.simulation;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobPlan;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.testing.InMemoryObjectStore;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * An observer that sees the store without faults and checks the promises at every change. It
 * derives what each version must contain from the writes that it saw, not from the committer's
 * records.
 */
final class TableModel {
  /** The partition whose rows every upsert, delete and compaction is about. */
  static final int REWRITTEN_PARTITION = 0;

  private final InMemoryObjectStore objects;
  private final Table table;
  private final Map<Location, WrittenFile> writtenFiles = new HashMap<>();
  private final StageModel stageModel;
  private final Map<String, JobState> states = new TreeMap<>();

  private final Map<String, Set<Long>> allowedBaseVersions = new HashMap<>();
  private final Map<String, Long> publishedVersions = new TreeMap<>();
  private final Map<Long, Set<Location>> filesOfVersion = new HashMap<>(Map.of(0L, Set.of()));
  private final Map<Long, Set<Location>> referencesOfSnapshot = new HashMap<>();
  private final List<Long> visibleVersions = new ArrayList<>(List.of(0L));
  private Set<Location> referencedObjects = Set.of();
  private @Nullable TableHead head;

  record WrittenFile(String attemptId, int partition, List<String> rows) {}

  TableModel(InMemoryObjectStore objects) {
    this.objects = objects;
    this.table =
        Table.at(
            new Environment(
                objects,
                Clock.systemUTC(),
                Sleeper.SYSTEM,
                new SplittableRandom(0),
                Parallelism.SEQUENTIAL),
            World.TABLE);
    this.stageModel = new StageModel(objects, table);
  }

  StageModel getStageModel() {
    return stageModel;
  }

  void addWrittenFile(Location location, WrittenFile file) {
    writtenFiles.put(location, file);
  }

  WrittenFile getWrittenFile(Location location) {
    return writtenFiles.get(location);
  }

  /** Records that the user explicitly asked to commit a job on {@code version}. */
  void allowBaseVersion(String jobId, long version) {
    allowedBaseVersions.computeIfAbsent(jobId, unused -> new HashSet<>()).add(version);
  }

  Map<String, Long> getPublishedVersions() {
    return publishedVersions;
  }

  /** Returns every version that was ever current, in order; 0 is the absent table. */
  List<Long> getVisibleVersions() {
    return visibleVersions;
  }

  Set<Location> getFilesOfVersion(long version) {
    return filesOfVersion.get(version);
  }

  boolean isRetained(long version) {
    return head != null
        && head.metadata().snapshots().stream()
            .anyMatch(snapshot -> snapshot.sequenceNumber() == version);
  }

  void checkWrite(Location location) {
    String[] path = World.TABLE.relativize(location).orElseThrow().split("/");
    if (location.equals(table.getLayout().getPointer())) {
      checkPointerUpdate();
    } else if (location.equals(table.getLayout().getJobState(path[1]))) {
      checkStateUpdate(path[1]);
    } else if (path[0].equals("_jobs") && path[2].equals("fragments")) {
      stageModel.addFragment(location);
    } else if (path[0].equals("_jobs") && path[2].equals("stages")) {
      stageModel.addStageRecord(location);
    }
  }

  void checkDelete(Location location) {
    String[] path = World.TABLE.relativize(location).orElseThrow().split("/");
    if (path[0].equals("_exchange") && !states.get(path[1]).hasEnded()) {
      stageModel.checkRelease(path[1], path[2]);
      return;
    }
    checkInvariant(
        !referencedObjects.contains(location),
        "P6: %s was deleted while a retained version references it",
        location);
    checkInvariant(
        !location.getName().equals("state")
            && !location.uri().contains("/_pointers/")
            && !location.equals(table.getLayout().getPointer()),
        "%s must never be deleted",
        location);
    states.forEach(
        (jobId, state) -> {
          checkInvariant(
              state.hasEnded() || !location.uri().contains("/" + jobId + "/"),
              "P6: %s was deleted while its job is %s",
              location,
              state.status());
          checkInvariant(
              state.intent() == null
                  || !Objects.equals(
                      state.intent().baseEtag(), head == null ? null : head.pointerEtag())
                  || !location.equals(
                      table.getLayout().getMetadataFile(state.intent().pointerValue())),
              "P6: %s was deleted while it is an intent's target",
              location);
        });
  }

  /**
   * Checks that nothing is left except what the protocol keeps. Valid once all jobs have ended and
   * cleanup has run.
   */
  void checkNothingLeaked() {
    for (Location location : objects.getObjects().keySet()) {
      String[] path = World.TABLE.relativize(location).orElseThrow().split("/");
      boolean isKept =
          referencedObjects.contains(location)
              || path[0].equals("_pointers")
              || location.equals(table.getLayout().getPointer())
              || location.equals(table.getLayout().getJobState(path[1]));
      if (path[0].equals("_jobs")) {
        isKept =
            (path[2].equals("stages") || path[3].equals(states.get(path[1]).planId()))
                && isRetained(publishedVersions.getOrDefault(path[1], -1L));
      } else if (location.getName().endsWith(".metadata.json")) {
        // A number above the pointer's can belong to an update in flight, so it stays until the
        // pointer passes it.
        isKept |=
            head == null
                || Long.parseLong(path[1].split("-")[0]) > head.getNumber()
                || head.metadata().previousFiles().stream()
                    .anyMatch(entry -> entry.file().equals(location.uri()));
      }
      checkInvariant(isKept, "%s is unreferenced and was not collected", location);
    }
  }

  private void checkStateUpdate(String jobId) {
    JobState state = new JobStateMachine(table, jobId).readState().state();
    JobState previous = states.put(jobId, state);
    stageModel.checkStateUpdate(jobId, state);
    if (previous != null) {
      checkInvariant(
          !previous.hasEnded() || (previous.result() != null && state.equals(previous.toExpired())),
          "P3: job %s left its final state %s for %s",
          jobId,
          previous.status(),
          state.status());
    }
    Long recordedVersion = state.result() == null ? null : state.result().version();
    checkInvariant(
        Objects.equals(recordedVersion, publishedVersions.get(jobId)),
        "P3: job %s became %s with version %s, but its published version is %s",
        jobId,
        state.status(),
        recordedVersion,
        publishedVersions.get(jobId));
  }

  private void checkPointerUpdate() {
    TableHead previous = head;
    head = table.loadHead();
    checkInvariant(
        head.getNumber() == (previous == null ? 1 : previous.getNumber() + 1),
        "P4: pointer %s does not follow its predecessor",
        head.pointerValue());
    Set<Location> references =
        new HashSet<>(Set.of(table.getLayout().getMetadataFile(head.pointerValue())));
    for (Snapshot snapshot : head.metadata().snapshots()) {
      if (previous == null || previous.metadata().snapshot(snapshot.snapshotId()) == null) {
        checkNewVersion(snapshot, previous == null ? 0 : previous.getCurrentVersion());
      }
      references.addAll(referencesOfSnapshot.get(snapshot.snapshotId()));
    }
    references.forEach(
        location ->
            checkInvariant(
                objects.headObject(location).isPresent(),
                "P6: pointer %s references %s, which does not exist",
                head.pointerValue(),
                location));
    referencedObjects = references;
    if (previous != null) {
      previous
          .metadata()
          .refs()
          .forEach(
              (name, reference) ->
                  checkInvariant(
                      !head.metadata().refs().containsKey(name)
                          || !reference.equals(head.metadata().refs().get(name))
                          || head.metadata().snapshot(reference.snapshotId()) != null,
                      "Tagged snapshot %s expired",
                      name));
    }
    visibleVersions.add(head.getCurrentVersion());
  }

  private void checkNewVersion(Snapshot snapshot, long previousVersion) {
    String jobId = snapshot.summary().get(TableHead.JOB_ID_PROPERTY);
    long version = snapshot.sequenceNumber();
    checkInvariant(
        publishedVersions.putIfAbsent(jobId, version) == null
            && !filesOfVersion.containsKey(version),
        "P2: job %s or version %d was published twice",
        jobId,
        version);
    checkInvariant(
        states.get(jobId).status() != JobState.Status.ABORTED,
        "P3: aborted job %s was published",
        jobId);
    JobPlan plan = stageModel.getPlan(jobId);
    Set<String> attemptIds = stageModel.listPublishedAttempts(jobId);
    Set<Location> expectedFiles = new HashSet<>(writtenFiles.keySet());
    expectedFiles.removeIf(file -> !attemptIds.contains(writtenFiles.get(file).attemptId()));
    Set<Integer> writtenPartitions =
        expectedFiles.stream()
            .map(file -> writtenFiles.get(file).partition())
            .collect(Collectors.toSet());
    Predicate<Location> isReplaced =
        file ->
            plan.mode() == WriteMode.OVERWRITE
                || (plan.mode().isRewrite()
                    && writtenFiles.get(file).partition() == REWRITTEN_PARTITION)
                || (plan.mode() == WriteMode.OVERWRITE_PARTITIONS
                    && writtenPartitions.contains(writtenFiles.get(file).partition()));
    Function<Long, List<String>> getReplacedRows =
        base -> listRows(filesOfVersion.get(base).stream().filter(isReplaced).toList());
    allowBaseVersion(jobId, plan.baseVersion());
    checkInvariant(
        plan.mode().isRewrite()
            || allowedBaseVersions.get(jobId).stream()
                .anyMatch(
                    base ->
                        getReplacedRows.apply(base).equals(getReplacedRows.apply(previousVersion))),
        "P4: job %s with base versions %s replaced data of version %d",
        jobId,
        allowedBaseVersions.get(jobId),
        previousVersion);
    filesOfVersion.get(previousVersion).stream()
        .filter(isReplaced.negate())
        .forEach(expectedFiles::add);

    List<Location> actualFiles;
    Set<Location> references =
        new HashSet<>(Set.of(Location.parse(snapshot.manifestListLocation())));
    try {
      actualFiles =
          SnapshotFiles.mapDataFiles(
              table.getEnvironment(),
              head.metadata(),
              snapshot,
              file -> Location.parse(file.location()));
      snapshot
          .allManifests(table.getFileIo())
          .forEach(manifest -> references.add(Location.parse(manifest.path())));
    } catch (StagewriteException e) {
      throw new AssertionError("P1: version " + version + " is unreadable: " + e.getMessage(), e);
    }
    checkInvariant(
        plan.mode() == WriteMode.COMPACT
            ? listRows(actualFiles).equals(listRows(filesOfVersion.get(previousVersion)))
            : actualFiles.size() == expectedFiles.size()
                && expectedFiles.equals(new HashSet<>(actualFiles)),
        "P2: version %d of job %s has files %s; expected %s",
        version,
        jobId,
        actualFiles,
        expectedFiles);
    references.addAll(actualFiles);
    filesOfVersion.put(version, Set.copyOf(actualFiles));
    referencesOfSnapshot.put(snapshot.snapshotId(), references);
  }

  private List<String> listRows(Collection<Location> files) {
    return files.stream().flatMap(file -> writtenFiles.get(file).rows().stream()).sorted().toList();
  }

  static void checkInvariant(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new AssertionError(String.format(format, arguments));
    }
  }
}
