package dev.stagewrite.query.source;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.table.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * What the inputs of a job were when it was planned, before pruning or parsing. It is stored with
 * the plan, so that a repeated submission can tell whether they changed.
 */
public record InputInventory(Map<String, Entry> inputs) {
  static final String ATTACHMENT_NAME = "inventory";
  private static final RecordFormat<InputInventory> FORMAT =
      RecordFormat.of("inventory", InputInventory.class);

  /**
   * One input: its files, or the snapshot of an Iceberg table that has one, and the {@code version}
   * by which the user selected it.
   */
  public record Entry(
      List<ObjectInfo> files, @Nullable Long snapshotId, @Nullable String version) {}

  static Optional<InputInventory> find(Job job) {
    return FORMAT.findRecord(job.getTable().getStore(), job.getAttachment(ATTACHMENT_NAME));
  }

  Payload toPayload() {
    return Payload.of(FORMAT.encodeRecord(this));
  }

  /**
   * Refuses to resume a job of which an input file was replaced or deleted. Returns a warning for
   * each input with new data that the job does not read.
   */
  public static List<String> checkInputs(Job job, Map<String, List<Location>> locationsByName) {
    Optional<InputInventory> inventory = find(job);
    if (inventory.isEmpty()) {
      return List.of(
          "The plan of job '"
              + job.getId()
              + "' has no inventory of its inputs, so changes to them are not detected. To read the current inputs, add --restart");
    }
    InputLocator locator = new InputLocator(job.getTable().getEnvironment());
    List<String> warnings = new ArrayList<>();
    inventory
        .get()
        .inputs()
        .forEach(
            (name, pinned) -> {
              List<ObjectInfo> listedFiles = List.of();
              try {
                Entry current =
                    createEntry(
                        name,
                        locator.locateInput(
                            name, Objects.requireNonNull(locationsByName.get(name))),
                        pinned.version());
                listedFiles = current.files();
                describeAdditions(pinned, current)
                    .ifPresent(
                        additions ->
                            warnings.add(
                                "Input '%s' has %s, which job '%s' does not read because it was planned earlier. To read the current inputs, add --restart"
                                    .formatted(name, additions, job.getId())));
              } catch (StagewriteException e) {
                if (e.getCode() != ErrorCode.INVALID_INPUT) {
                  throw e;
                }
                warnings.add(
                    "Job '"
                        + job.getId()
                        + "' keeps its pinned input, but a new job would be refused: "
                        + e.getMessage());
              }
              checkFiles(job, name, pinned.files(), Set.copyOf(listedFiles));
            });
    return warnings;
  }

  /**
   * Returns whether a file that {@code job} pinned exists with another size or content digest. A
   * deleted file does not count.
   */
  public static boolean hasModifiedFile(Job job) {
    Environment environment = job.getTable().getEnvironment();
    AtomicBoolean isModified = new AtomicBoolean();
    environment
        .parallelism()
        .forEach(
            find(job).stream()
                .flatMap(inventory -> inventory.inputs().values().stream())
                .flatMap(entry -> entry.files().stream())
                .toList(),
            pinned -> {
              Optional<ObjectInfo> current = environment.store().headObject(pinned.location());
              if (current.isPresent() && hasDifferentContent(pinned, current.get())) {
                isModified.set(true);
              }
            });
    return isModified.get();
  }

  private static boolean hasDifferentContent(ObjectInfo pinned, ObjectInfo current) {
    // The ETag of a multipart upload or a large local file has a hyphen, and can differ for equal
    // content.
    boolean hasDigests = !pinned.etag().contains("-") && !current.etag().contains("-");
    return pinned.sizeBytes() != current.sizeBytes()
        || (hasDigests && !pinned.etag().equals(current.etag()));
  }

  /** Resolves {@code version} as a new plan would, because a tag or branch can move. */
  private static Entry createEntry(
      String name, InputLocator.Content content, @Nullable String version) {
    TableMetadata metadata = content.metadata();
    return metadata == null || version == null
        ? content.toInventoryEntry()
        : new Entry(
            List.of(),
            SnapshotSelector.selectSnapshot(name, metadata, version).snapshotId(),
            version);
  }

  private static Optional<String> describeAdditions(Entry pinned, Entry current) {
    if (!Objects.equals(pinned.snapshotId(), current.snapshotId())) {
      return Optional.of("the snapshot " + current.snapshotId());
    }
    Set<Location> pinnedLocations =
        pinned.files().stream().map(ObjectInfo::location).collect(Collectors.toSet());
    List<Location> added =
        current.files().stream()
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

  private static void checkFiles(
      Job job, String name, List<ObjectInfo> pinnedFiles, Set<ObjectInfo> listedFiles) {
    Environment environment = job.getTable().getEnvironment();
    environment
        .parallelism()
        .forEach(
            pinnedFiles.stream().filter(file -> !listedFiles.contains(file)).toList(),
            file -> {
              Optional<ObjectInfo> current = environment.store().headObject(file.location());
              if (!current.equals(Optional.of(file))) {
                throw StagewriteException.ofInvalidInput(
                    "Job '%s' was planned on %s of input '%s', which has since been %s. Nothing was published. To plan the job again on the current inputs, add --restart",
                    job.getId(),
                    file.location(),
                    name,
                    current.isPresent() ? "replaced" : "deleted");
              }
            });
  }
}
