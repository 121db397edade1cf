package dev.stagewrite.parquet.encoder;

import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.storage.Payload;

/**
 * A finished Parquet file on the heap. It is independent of the engine, so any thread may upload
 * it.
 */
public record EncodedFile(Payload payload, FileMetrics metrics) {
  /** Writes this file as one of the files of {@code attempt}. */
  public StagedFile upload(Attempt attempt) {
    return attempt.writeFile(payload, metrics);
  }
}
