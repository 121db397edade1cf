package dev.stagewrite.planner.source;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.parquet.predicate.InputFilter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the inputs of a job were when it was planned. It is stored with the plan, and outlives that
 * of a committed job, so that a repeated submission can tell whether they changed.
 *
 * @param definitions the views and macros that the plan has expanded; empty before format version 4
 */
record InputInventory(
    Map<String, Entry> inputs,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<PinnedDefinition> definitions) {
  private static final RecordFormat<InputInventory> FORMAT =
      RecordFormat.of("inventory", InputInventory.class);

  InputInventory {
    definitions = Objects.requireNonNullElse(definitions, List.of());
  }

  /**
   * One input: its listing, or the snapshot of an Iceberg table that has one.
   *
   * @param readDirectories the directories that the query's filters do not exclude; null for all
   * @param version the name by which the user selected the snapshot
   * @param snapshotReads null before format version 3
   * @param table the location of a table, which the request lacks if its SQL names it; null before
   *     format version 3
   */
  record Entry(
      List<ObjectInfo> files,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<FileListing.Problem> problems,
      @Nullable Set<String> readDirectories,
      @Nullable Long snapshotId,
      @Nullable String version,
      @Nullable SnapshotReads snapshotReads,
      @Nullable Location table) {
    Entry {
      problems = Objects.requireNonNullElse(problems, List.of());
    }

    static Entry ofTable(
        IcebergSource table,
        Location location,
        @Nullable String version,
        List<List<InputFilter>> scans) {
      return new Entry(
          List.of(),
          List.of(),
          null,
          table.getSnapshotId(),
          version,
          SnapshotReads.of(table, scans),
          location);
    }

    /** Returns the input's locations. {@code requested} are those of the request, if it has it. */
    List<Location> listLocations(@Nullable List<Location> requested) {
      return requested == null || requested.isEmpty() ? List.of(requireNonNull(table)) : requested;
    }

    List<ObjectInfo> listReadFiles() {
      Set<String> directories = readDirectories;
      return directories == null
          ? files
          : files.stream()
              .filter(file -> directories.contains(DirectoryColumns.getDirectory(file.location())))
              .toList();
    }
  }

  static InputInventory of(Payload payload) {
    try (InputStream stream = payload.openStream()) {
      return FORMAT.decodeRecord(stream.readAllBytes(), TableLayout.INVENTORY_NAME);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Optional<InputInventory> find(Job job) {
    return FORMAT.findRecord(
        job.getTable().getStore(), job.getAttachment(TableLayout.INVENTORY_NAME));
  }

  /**
   * Cleanup creates the second copy before it deletes the first, so they are read in this order.
   */
  static Optional<InputInventory> findCommitted(Table table, String jobId, String planId) {
    TableLayout layout = table.getLayout();
    return planId.equals(StateReconciler.UNKNOWN)
        ? Optional.empty()
        : FORMAT
            .findRecord(table.getStore(), layout.getInventory(jobId, planId))
            .or(
                () ->
                    FORMAT.findRecord(table.getStore(), layout.getExpiredInventory(jobId, planId)));
  }

  static Optional<InputInventory> findCopy(Table table, Location copy) {
    return FORMAT.findRecord(table.getStore(), copy);
  }

  Payload toPayload() {
    return Payload.of(FORMAT.encodeRecord(this));
  }
}
