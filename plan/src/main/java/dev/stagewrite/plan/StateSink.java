package dev.stagewrite.plan;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.input.InputFile;
import java.util.Map;
import java.util.Optional;

/**
 * Partial aggregates for later refreshes. The stage's only batch stores them with the job's plan as
 * one Parquet file. They are a cache, so the stage may have no batch.
 *
 * @param schemaJson the Iceberg schema of the file
 */
public record StateSink(String schemaJson) implements StageSink {
  /** Larger rows are not stored, because the next planner holds the file in memory. */
  public static final long LIMIT_BYTES = 128_000_000;

  private static final String RECORD_NAME = "state";
  private static final RecordFormat<StoredState> FORMAT =
      RecordFormat.of(RECORD_NAME, StoredState.class);

  /** Identifies the file of the first attempt that finished. */
  record StoredState(String sha256) {
    String getFileName() {
      return RECORD_NAME + "-" + sha256 + ".parquet";
    }
  }

  /** The file of a job, whose {@code content} has been verified. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record StateFile(Location location, byte[] content) {
    /** Returns the file as a part of an input. */
    public InputFile toInputFile() {
      return new InputFile(location, content.length, null);
    }

    /** Returns the attachments with which another job has the same file. */
    public Map<String, Payload> toAttachments() {
      StoredState state = new StoredState(Digests.computeSha256(content));
      return Map.of(
          state.getFileName(),
          Payload.of(content),
          RECORD_NAME,
          Payload.of(FORMAT.encodeRecord(state)));
    }
  }

  /** Stores {@code content} as the file of {@code job}, unless it has one. */
  public static void writeFile(Job job, byte[] content) {
    ObjectStore store = job.getTable().getStore();
    StoredState state = new StoredState(Digests.computeSha256(content));
    store.putObject(
        job.getAttachment(state.getFileName()), Payload.of(content), WriteCondition.IF_ABSENT);
    FORMAT.createRecord(store, job.getAttachment(RECORD_NAME), state);
  }

  /** Returns empty if {@code job} has no file, or a damaged one. */
  public static Optional<StateFile> readFile(Job job) {
    ObjectStore store = job.getTable().getStore();
    try {
      return FORMAT
          .findRecord(store, job.getAttachment(RECORD_NAME))
          .flatMap(
              state -> {
                Location location = job.getAttachment(state.getFileName());
                return store
                    .getObject(location)
                    .filter(
                        object -> Digests.computeSha256(object.content()).equals(state.sha256()))
                    .map(object -> new StateFile(location, object.content()));
              });
    } catch (StagewriteException e) {
      if (e.getCode() == ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
