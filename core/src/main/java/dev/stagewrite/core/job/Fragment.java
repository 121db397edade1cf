package dev.stagewrite.core.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.table.DeletionVector;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The record of one batch: all files of the attempt that was staged first.
 *
 * @param stageGeneration the generation of the batch's stage; 0 in a job of format version 1
 * @param generation the attempt's generation; null for a deterministic producer
 * @param producer what the producer passes to later batches, if anything
 * @param removedFiles the files of the base version that this batch found the job to replace
 */
public record Fragment(
    int batchIndex,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long stageGeneration,
    @Nullable String generation,
    String attemptId,
    List<StagedFile> files,
    @Nullable JsonNode producer,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<RemovedFile> removedFiles) {
  public static final RecordFormat<Fragment> FORMAT = RecordFormat.of("fragment", Fragment.class);

  /**
   * A file of the base version that loses rows.
   *
   * @param matchedRowCount the rows that the job deletes or replaces
   * @param vector all deleted positions of the file, which then stays; null if it is removed
   */
  public record RemovedFile(
      Location location, long matchedRowCount, @Nullable DeletionVector vector) {}

  /** Refuses a damaged record, in which a required field is missing. */
  public Fragment {
    Objects.requireNonNull(attemptId, "attemptId is missing");
    files = List.copyOf(Objects.requireNonNull(files, "files is missing"));
    removedFiles = List.copyOf(Objects.requireNonNullElse(removedFiles, List.of()));
  }

  /** Creates the record of a batch that removes no file. */
  public Fragment(
      int batchIndex,
      long stageGeneration,
      @Nullable String generation,
      String attemptId,
      List<StagedFile> files,
      @Nullable JsonNode producer) {
    this(batchIndex, stageGeneration, generation, attemptId, files, producer, List.of());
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
