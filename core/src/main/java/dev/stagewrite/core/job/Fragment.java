package dev.stagewrite.core.job;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The record of one batch: all files of the attempt that was staged first.
 *
 * @param generation null for a deterministic producer
 * @param producer what the producer passes to later batches, if anything
 */
public record Fragment(
    int batchIndex,
    @Nullable String generation,
    String attemptId,
    List<StagedFile> files,
    @Nullable JsonNode producer) {
  /** Refuses a damaged record, in which a required field is missing. */
  public Fragment {
    Objects.requireNonNull(attemptId, "attemptId is missing");
    Objects.requireNonNull(files, "files is missing");
  }

  /** Returns the number of rows in all files. */
  public long sumRowCounts() {
    return files.stream().mapToLong(file -> file.metrics().rowCount()).sum();
  }

  /** Returns the size of all files. */
  public long sumSizeBytes() {
    return files.stream().mapToLong(StagedFile::sizeBytes).sum();
  }
}
