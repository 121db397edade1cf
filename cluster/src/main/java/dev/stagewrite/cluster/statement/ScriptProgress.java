package dev.stagewrite.cluster.statement;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.query.statement.WarehouseChange;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
   * @param jobs the finished statements that have published a version; null in format version 3
   */
  record State(
      String digest,
      int statementNumber,
      boolean isFinished,
      @Nullable WarehouseChange change,
      @Nullable Location table,
      @Nullable CommitResult commit,
      @Nullable List<Integer> jobs) {}

  private final ScriptTargets targets;
  private final PublishedStatements published;
  private final ObjectStore store;
  private final @Nullable Location location;
  private final String jobId;
  private final String digest;
  private State state;
  private @Nullable String etag;
  private boolean hasInferredJobs;

  /** Reads the progress, and refuses a script that differs from the one that has the id. */
  ScriptProgress(Environment environment, SqlRequest script) {
    targets = new ScriptTargets(environment, script);
    published = new PublishedStatements(environment, script);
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

  /** Returns the recorded change of the running statement, located in this warehouse. */
  @Nullable WarehouseChange findChange() {
    WarehouseChange change = state.change();
    return change == null
        ? null
        : change.withLocation(targets.findLocation(state.statementNumber()).orElseThrow());
  }

  /** Returns the table in which a finished statement has published a version. */
  Optional<Location> findTable(int number) {
    return listJobs().contains(number) ? targets.findWrittenTable(number) : Optional.empty();
  }

  /**
   * Returns whether a record of format version 3 leaves open if a condition skipped the statement.
   */
  boolean mayHaveBeenSkipped(int number) {
    return hasInferredJobs && targets.isConditional(number);
  }

  /** Returns whether the script has started to drop the table of a statement since that ended. */
  boolean isTableDropped(int number) {
    Optional<Location> table = findTable(number);
    return table.isPresent()
        && IntStream.rangeClosed(number + 1, state.statementNumber())
            .anyMatch(later -> targets.findDroppedTable(later).equals(table));
  }

  Set<Location> listTables() {
    return listJobs().stream()
        .flatMap(number -> targets.findWrittenTable(number).stream())
        .collect(Collectors.toSet());
  }

  private List<Integer> listJobs() {
    return requireNonNull(state.jobs());
  }

  /** Returns false only if the statement is known not to have finished. */
  boolean mayHaveFinished(int number) {
    return !isStored() || hasFinished(number);
  }

  boolean hasFinished(int number) {
    return state.statementNumber() > number
        || (state.statementNumber() == number && state.isFinished());
  }

  /** Returns whether the statement needs no plan: it has finished, or its change is recorded. */
  boolean isDecided(int number) {
    return hasFinished(number) || (state.statementNumber() == number && state.change() != null);
  }

  /** Records the start of a statement, unless a runner has recorded it or a later one. */
  void recordStart(int number, @Nullable WarehouseChange change) {
    // The statement was planned after the last read, so that read may be outdated.
    readState();
    if (state.statementNumber() < number) {
      targets.findDroppedTable(number).ifPresent(this::copyInventories);
    }
    while (state.statementNumber() < number) {
      writeState(new State(digest, number, false, change, null, null, listJobs()));
    }
  }

  /** A drop deletes its table's inventories, with which a repetition compares the input files. */
  private void copyInventories(Location table) {
    listJobs().stream()
        .filter(number -> findTable(number).equals(Optional.of(table)) && !isTableDropped(number))
        .forEach(number -> published.copyInventory(table, number));
  }

  /** Records the end of a statement, and whether it has published a version. */
  void recordEnd(int number, boolean hasPublished) {
    while (!hasFinished(number)) {
      List<Integer> jobs =
          hasPublished
              ? Stream.concat(listJobs().stream(), Stream.of(number)).toList()
              : listJobs();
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
    if (state.jobs() == null) {
      hasInferredJobs = true;
      List<Integer> jobs =
          IntStream.rangeClosed(1, state.statementNumber())
              .filter(number -> hasFinished(number) && hasPublishedInVersion3(number))
              .boxed()
              .toList();
      state =
          new State(
              digest,
              state.statementNumber(),
              state.isFinished(),
              state.change(),
              null,
              null,
              jobs);
    }
  }

  /**
   * Format version 3 names only the last job, so only its table shows whether a condition held. A
   * statement counts as skipped only if no drop or restore can have removed its job.
   */
  private boolean hasPublishedInVersion3(int number) {
    return targets
        .findWrittenTable(number)
        .filter(
            table ->
                !targets.isConditional(number)
                    || (number == state.statementNumber()
                        ? state.commit() != null
                        : published.findState(table, number).map(JobState::result).isPresent()
                            || published.mayHaveLostJob(table, number)))
        .isPresent();
  }
}
