package dev.stagewrite.core.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.table.TableDefinition;
import java.util.List;
import java.util.Map;

/**
 * The stored, immutable header of a plan. {@link JobDefinition} describes the shared components.
 *
 * @param options the options that the user supplied, compared when the job id is opened again
 * @param baseVersion the table's version when the job was planned; 0 if it did not exist
 * @param rangeSize the number of consecutive batches that share a range record
 * @param chunkHashes the SHA-256 digest of each chunk of batch inputs
 */
public record JobPlan(
    Map<String, String> options,
    WriteMode mode,
    TableDefinition definition,
    long baseVersion,
    boolean readsTable,
    boolean isDeterministic,
    int batchCount,
    int intermediateBatchCount,
    int rangeSize,
    int chunkSize,
    List<String> chunkHashes,
    JsonNode producer) {
  /** Returns the number of ranges; the last may be shorter than {@code rangeSize}. */
  public int countRanges() {
    return Math.toIntExact((batchCount + (long) rangeSize - 1) / rangeSize);
  }
}
