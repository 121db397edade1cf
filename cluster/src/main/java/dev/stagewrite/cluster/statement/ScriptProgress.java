package dev.stagewrite.cluster.statement;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cluster.api.JobProgress;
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
import java.util.Optional;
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
   * @param commit the result of its job, once it has finished
   */
  record State(
      String digest,
      int statementNumber,
      boolean isFinished,
      @Nullable WarehouseChange change,
      @Nullable Location table,
      @Nullable CommitResult commit) {}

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
    state = new State(digest, 0, true, null, null, null);
    readState();
  }

  State getState() {
    return state;
  }

  /** Returns false only if the statement is known not to have finished. */
  boolean mayHaveFinished(int number) {
    return location == null || hasFinished(number);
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
      writeState(new State(digest, number, false, change, null, null));
    }
  }

  void recordEnd(int number, @Nullable JobProgress job) {
    while (!hasFinished(number)) {
      writeState(
          new State(
              digest,
              number,
              true,
              null,
              job == null ? null : job.key().table(),
              job == null ? null : job.result()));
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
