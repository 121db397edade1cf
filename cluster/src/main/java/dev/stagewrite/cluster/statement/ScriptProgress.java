package dev.stagewrite.cluster.statement;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.query.statement.WarehouseChange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The stored progress of a script. A statement that writes is recorded before it starts and after
 * it ends, each time by a conditional write, so a runner that another has overtaken starts nothing.
 * Without a warehouse nothing is stored: every write is then a job, whose id suffices.
 */
final class ScriptProgress {

  private static final RecordFormat<State> FORMAT = RecordFormat.of("script", State.class);

  /**
   * The last statement that has started to write. All before it have finished.
   *
   * @param change what it applies, if it is no job
   * @param table with {@code commit}, the job of the last statement in a record of format version 3
   * @param jobs the finished jobs, except on tables that the script has started to drop since
   */
  record State(
      String digest,
      int statementNumber,
      boolean isFinished,
      @Nullable WarehouseChange change,
      @Nullable Location table,
      @Nullable CommitResult commit,
      List<TableJobs> jobs) {
    State {
      jobs =
          requireNonNullElse(
              jobs,
              table == null || commit == null
                  ? List.of()
                  : List.of(new TableJobs(table, List.of(statementNumber))));
    }
  }

  /** The statements that have published a version of {@code table}. */
  record TableJobs(Location table, List<Integer> statementNumbers) {}

  private final ObjectStore store;
  private final @Nullable Location location;
  private final String jobId;
  private final String digest;
  private State state;
  private @Nullable String etag;

  /** Reads the progress, and refuses a script that differs from the one that has the id. */
  ScriptProgress(Environment environment, SqlRequest script) {
    store = environment.store();
    jobId = script.jobId();
    digest = script.computeDigest();
    Location root = environment.findRecordRoot();
    location = root == null ? null : root.resolve("_scripts/" + jobId);
    state = new State(digest, 0, true, null, null, null, List.of());
    readState();
  }

  State getState() {
    return state;
  }

  /** Returns whether progress outlasts this run. */
  boolean isStored() {
    return location != null;
  }

  /** Returns the table that must have the version of a finished statement. */
  Optional<Location> findTable(int number) {
    return state.jobs().stream()
        .filter(entry -> entry.statementNumbers().contains(number))
        .map(TableJobs::table)
        .findFirst();
  }

  Set<Location> listTables() {
    return state.jobs().stream().map(TableJobs::table).collect(Collectors.toSet());
  }

  /** Returns false only if the statement is known not to have finished. */
  boolean mayHaveFinished(int number) {
    return !isStored() || hasFinished(number);
  }

  boolean hasFinished(int number) {
    return state.statementNumber() > number
        || (state.statementNumber() == number && state.isFinished());
  }

  /** Records the start of a statement, unless a runner has recorded it or a later one. */
  void recordStart(int number, @Nullable WarehouseChange change) {
    // The statement was planned after the last read, so that read may be outdated.
    readState();
    while (state.statementNumber() < number) {
      List<TableJobs> jobs =
          state.jobs().stream()
              .filter(entry -> change == null || !entry.table().equals(change.location()))
              .toList();
      writeState(new State(digest, number, false, change, null, null, jobs));
    }
  }

  /** Records the end of a statement, which has published a version of {@code table} unless null. */
  void recordEnd(int number, @Nullable Location table) {
    while (!hasFinished(number)) {
      Map<Location, List<Integer>> numbers = new LinkedHashMap<>();
      state
          .jobs()
          .forEach(entry -> numbers.put(entry.table(), new ArrayList<>(entry.statementNumbers())));
      if (table != null) {
        numbers.computeIfAbsent(table, unused -> new ArrayList<>()).add(number);
      }
      List<TableJobs> jobs =
          numbers.entrySet().stream()
              .map(entry -> new TableJobs(entry.getKey(), entry.getValue()))
              .toList();
      writeState(new State(digest, number, true, null, null, null, jobs));
    }
  }

  private void writeState(State next) {
    Optional<String> nextEtag =
        location == null
            ? Optional.of("")
            : store.putObject(
                location, Payload.of(FORMAT.encodeRecord(next)), WriteCondition.ifUnchanged(etag));
    if (nextEtag.isPresent()) {
      state = next;
      etag = nextEtag.get();
    } else {
      readState();
    }
  }

  /** Reads what other runners have recorded. */
  void readState() {
    StoredObject object = location == null ? null : store.getObject(location).orElse(null);
    if (object != null) {
      state = FORMAT.decodeRecord(object.content(), requireNonNull(location));
      etag = object.etag();
    }
    if (!state.digest().equals(digest)) {
      throw StagewriteException.ofInvalidInput(
          "Job id '%s' belongs to a script with other text, inputs, parameters or options, which has reached statement %d. Repeat that script to resume it, or use another job id",
          jobId, state.statementNumber());
    }
  }
}
