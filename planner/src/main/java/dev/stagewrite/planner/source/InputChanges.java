package dev.stagewrite.planner.source;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.OutdatedPlanException;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Compares the current inputs of a repeated submission with those that its job pinned. */
public final class InputChanges {
  private final Table table;
  private final InputLocator locator;

  /**
   * How one input has changed.
   *
   * @param modifiedFile a file that the job reads, and that has another size or ETag
   * @param deletedFile a file that the job reads, and that no longer exists
   * @param additions describes the data that the job does not read
   * @param problem why a new job would be refused
   */
  private record Change(
      Optional<Location> modifiedFile,
      Optional<Location> deletedFile,
      Optional<String> additions,
      Optional<String> problem) {}

  /**
   * The input as it is now. A location that is refused has no files, and gives a {@code problem}.
   */
  private record CurrentInput(
      InputLocator.Content content, @Nullable Snapshot snapshot, Optional<String> problem) {}

  private InputChanges(Table table) {
    this.table = table;
    locator = new InputLocator(table.getEnvironment());
  }

  /**
   * Refuses to resume a job of which an input file was replaced or deleted. Returns a warning for
   * each input with new data that the job does not read.
   */
  public static List<String> checkOpenJob(Job job, Map<String, List<Location>> locationsByName) {
    Optional<InputInventory> inventory = InputInventory.find(job);
    if (inventory.isEmpty()) {
      return List.of(
          "The plan of job '%s' has no inventory of its inputs, so changes to them are not detected. To read the current inputs, add --restart"
              .formatted(job.getId()));
    }
    InputChanges changes = new InputChanges(job.getTable());
    List<String> warnings = new ArrayList<>();
    inventory
        .get()
        .inputs()
        .forEach(
            (name, pinned) -> {
              Change change =
                  changes.compareInput(
                      pinned,
                      changes.locateInput(
                          name, pinned.listLocations(locationsByName.get(name)), pinned));
              Optional<Location> file = change.modifiedFile().or(change::deletedFile);
              if (file.isPresent()) {
                throw new OutdatedPlanException(
                    "Job '%s' was planned on %s of input '%s', which has since been %s. Nothing was published. To plan the job again on the current inputs, add --restart"
                        .formatted(
                            job.getId(),
                            file.get(),
                            name,
                            change.modifiedFile().isPresent() ? "replaced" : "deleted"));
              }
              change
                  .additions()
                  .ifPresent(
                      additions ->
                          warnings.add(
                              "Input '%s' has %s, which job '%s' does not read because it was planned earlier. To read the current inputs, add --restart"
                                  .formatted(name, additions, job.getId())));
              change
                  .problem()
                  .ifPresent(
                      problem ->
                          warnings.add(
                              "Job '%s' keeps its pinned input, but a new job would be refused: %s"
                                  .formatted(job.getId(), problem)));
            });
    return warnings;
  }

  /**
   * Refuses to report the commit in {@code state} if a file that the job read has other content, or
   * has left its input while new files have entered it. The job's own table does not count. Returns
   * a warning for each input with other new data.
   */
  public static List<String> checkCommittedJob(
      Table table, JobState state, Map<String, List<Location>> locationsByName) {
    return checkCommittedJob(table, state, locationsByName, name -> true);
  }

  /** Compares only the inputs whose name satisfies {@code isCompared}. */
  public static List<String> checkCommittedJob(
      Table table,
      JobState state,
      Map<String, List<Location>> locationsByName,
      Predicate<String> isCompared) {
    CommitResult result = requireNonNull(state.result());
    String commit =
        "Job '%s' was already published as version %s".formatted(result.jobId(), result.version());
    return checkInventory(
        table,
        commit,
        () -> InputInventory.findCommitted(table, result.jobId(), state.planId()),
        table::findHead,
        locationsByName,
        isCompared);
  }

  /** Copies the inventory of a committed job, if it has one, to {@code copy}. */
  public static void copyInventory(Table table, String jobId, JobState state, Location copy) {
    InputInventory.findCommitted(table, jobId, state.planId())
        .ifPresent(
            inventory ->
                table.getStore().putObject(copy, inventory.toPayload(), WriteCondition.NONE));
  }

  /** Checks a job of a dropped table by the {@code copy} that {@link #copyInventory} wrote. */
  public static List<String> checkDroppedJob(
      Table table,
      String jobId,
      Location copy,
      Map<String, List<Location>> locationsByName,
      Predicate<String> isCompared) {
    return checkInventory(
        table,
        "Job '%s' was already published in a table that its script has dropped".formatted(jobId),
        () -> InputInventory.findCopy(table, copy),
        Optional::empty,
        locationsByName,
        isCompared);
  }

  private static List<String> checkInventory(
      Table table,
      String commit,
      Supplier<Optional<InputInventory>> findInventory,
      Supplier<Optional<TableHead>> findHead,
      Map<String, List<Location>> locationsByName,
      Predicate<String> isCompared) {
    List<String> warnings = new ArrayList<>();
    try {
      InputInventory inventory = findInventory.get().orElse(null);
      if (inventory == null ? locationsByName.isEmpty() : inventory.inputs().isEmpty()) {
        return List.of();
      }
      if (inventory == null) {
        return List.of(
            commit
                + ". The table has no inventory of its inputs, so changes to them are not detected");
      }
      InputChanges changes = new InputChanges(table);
      TableIdentity identity = new TableIdentity(table, findHead.get());
      inventory
          .inputs()
          .forEach(
              (name, pinned) -> {
                if (isCompared.test(name)) {
                  changes
                      .checkCommittedInput(
                          identity, name, pinned.listLocations(locationsByName.get(name)), pinned)
                      .ifPresent(warning -> warnings.add(commit + ". " + warning));
                }
              });
    } catch (StagewriteException e) {
      throw new StagewriteException(
          e.getCode(), commit + ", and this run wrote nothing. " + e.getMessage(), e);
    }
    return warnings;
  }

  /** Returns the warning about one input. */
  private Optional<String> checkCommittedInput(
      TableIdentity identity, String name, List<Location> locations, InputInventory.Entry pinned) {
    CurrentInput current = locateInput(name, locations, pinned);
    TableMetadata metadata = current.content().metadata();
    if (metadata == null
        ? locations.stream().allMatch(identity::containsLocation)
        : identity.isSameTable(metadata)) {
      return Optional.empty();
    }
    Change change = compareInput(pinned, current);
    if (change.modifiedFile().isPresent()) {
      throw createRefusal(
          name, change.modifiedFile().get() + ", which the job read, has been written again");
    }
    if (change.additions().isPresent()) {
      String additions = change.additions().get();
      if (change.deletedFile().isPresent()) {
        throw createRefusal(
            name,
            "it has "
                + additions
                + ", but no longer "
                + change.deletedFile().get()
                + ", which the job read");
      }
      if (hasReplacedSnapshotFile(name, locations.get(0), pinned, current)) {
        throw createRefusal(
            name,
            "it has "
                + additions
                + " in place of files that the job read in snapshot "
                + pinned.snapshotId());
      }
    }
    return change
        .additions()
        .map(
            additions ->
                "Input '%s' has %s, which the job did not read. To read the current inputs, use another job id"
                    .formatted(name, additions))
        .or(() -> change.problem().map(problem -> "A new job would be refused: " + problem));
  }

  private static StagewriteException createRefusal(String name, String change) {
    return StagewriteException.ofInvalidInput(
        "Input '%s' has changed since: %s. To publish the current input, use another job id",
        name, change);
  }

  private boolean hasReplacedSnapshotFile(
      String name, Location location, InputInventory.Entry pinned, CurrentInput current) {
    TableMetadata metadata = current.content().metadata();
    Long pinnedId = pinned.snapshotId();
    if (pinnedId == null || metadata == null || current.snapshot() == null) {
      return pinnedId != null;
    }
    BiFunction<Snapshot, Schema, IcebergSource> openSnapshot =
        (snapshot, schema) ->
            new IcebergSource(
                table.getEnvironment(),
                name,
                location.removeTrailingSlash(),
                metadata,
                snapshot,
                schema);
    SnapshotReads reads = pinned.snapshotReads();
    Snapshot snapshot = metadata.snapshot(pinnedId);
    if (reads == null && snapshot != null) {
      reads =
          SnapshotReads.ofAllFiles(
              openSnapshot.apply(snapshot, IcebergSource.getSchema(metadata, snapshot)));
    }
    return reads != null
        && reads.hasReplacedFile(metadata, pinnedId, current.snapshot(), openSnapshot);
  }

  private CurrentInput locateInput(
      String name, List<Location> locations, InputInventory.Entry pinned) {
    try {
      InputLocator.Content content = locator.locateInput(name, locations);
      return new CurrentInput(
          content,
          content.metadata() == null
              ? null
              : SnapshotSelector.findSnapshot(name, content.metadata(), pinned.version()),
          content.listing().problems().stream()
              .filter(
                  problem ->
                      pinned.readDirectories() == null
                          || pinned.readDirectories().stream()
                              .anyMatch(
                                  directory ->
                                      (directory + "/")
                                          .startsWith(
                                              DirectoryColumns.getDirectory(problem.location())
                                                  + "/")))
              .map(FileListing.Problem::message)
              .findFirst());
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      // One location may have been emptied while another has new files.
      List<ObjectInfo> files =
          locations.size() == 1
              ? List.of()
              : locations.stream()
                  .flatMap(
                      location ->
                          locateInput(name, List.of(location), pinned)
                              .content()
                              .listing()
                              .files()
                              .stream())
                  .toList();
      return new CurrentInput(
          new InputLocator.Content(null, new FileListing(files, List.of())),
          null,
          Optional.of(StagewriteException.describeFailure(e)));
    }
  }

  private Change compareInput(InputInventory.Entry pinned, CurrentInput current) {
    Set<ObjectInfo> listedFiles = Set.copyOf(current.content().listing().files());
    // A listing can be stale, and is empty if it was refused, so only a HEAD proves a change.
    List<ObjectInfo> unlistedFiles =
        pinned.listReadFiles().stream().filter(file -> !listedFiles.contains(file)).toList();
    Set<Location> modifiedFiles = new ConcurrentSkipListSet<>();
    Set<Location> deletedFiles = new ConcurrentSkipListSet<>();
    table
        .getEnvironment()
        .parallelism()
        .forEach(
            unlistedFiles,
            file -> {
              Optional<ObjectInfo> object = table.getStore().headObject(file.location());
              if (object.filter(found -> found.hasContentOf(file)).isEmpty()) {
                (object.isPresent() ? modifiedFiles : deletedFiles).add(file.location());
              }
            });
    return new Change(
        modifiedFiles.stream().findFirst(),
        deletedFiles.stream().findFirst(),
        describeAdditions(pinned, current),
        current.problem());
  }

  private static Optional<String> describeAdditions(
      InputInventory.Entry pinned, CurrentInput current) {
    Snapshot snapshot = current.snapshot();
    if (snapshot != null && !Objects.equals(pinned.snapshotId(), snapshot.snapshotId())) {
      return Optional.of("the snapshot " + snapshot.snapshotId());
    }
    Set<Location> pinnedLocations =
        pinned.files().stream().map(ObjectInfo::location).collect(Collectors.toSet());
    List<Location> added =
        current.content().listing().files().stream()
            .map(ObjectInfo::location)
            .filter(location -> !pinnedLocations.contains(location))
            .toList();
    return added.stream()
        .findFirst()
        .map(
            first ->
                added.size() == 1
                    ? "the new file " + first
                    : added.size() + " new files, such as " + first);
  }
}
