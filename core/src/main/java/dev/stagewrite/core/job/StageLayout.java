package dev.stagewrite.core.job;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.DeletionVector;
import dev.stagewrite.core.table.TableLayout;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one generation of one stage. docs/formats.md describes them.
 *
 * @param generation 0 for a job of format version 1, whose keys name no stage
 */
public record StageLayout(
    TableLayout table, String jobId, int stageIndex, long generation, boolean isPublished) {
  /** Returns the key of one file of one attempt. */
  public Location getFile(int batchIndex, String attemptId, int fileIndex) {
    return formatFile(batchIndex, attemptId, fileIndex, isInDataPrefix() ? ".parquet" : "");
  }

  /** Returns the key of one Puffin file of one attempt. */
  Location getVectorFile(int batchIndex, String attemptId, int fileIndex) {
    return formatFile(batchIndex, attemptId, fileIndex, DeletionVector.FILE_SUFFIX);
  }

  private Location formatFile(int batchIndex, String attemptId, int fileIndex, String suffix) {
    return new Location(getFileUriPrefix(batchIndex) + attemptId + "-" + fileIndex + suffix);
  }

  /** Returns whether {@code location} is a key that {@link #getFile} gives to a batch. */
  boolean isFileOfBatch(Location location, int batchIndex) {
    String prefix = getFileUriPrefix(batchIndex);
    if (location.uri().startsWith(prefix) || !prefix.startsWith(table.root() + "/")) {
      return location.uri().startsWith(prefix);
    }
    int rootLength = location.uri().lastIndexOf(prefix.substring(table.root().uri().length()));
    return rootLength > 0 && table.isRoot(new Location(location.uri().substring(0, rootLength)));
  }

  private String getFileUriPrefix(int batchIndex) {
    Location prefix = isInDataPrefix() ? table.getDataPrefix().resolve(jobId) : getExchangePrefix();
    return prefix.resolve(formatBatchPath(batchIndex)) + "-";
  }

  /** Returns the prefix of the files of a stage that is not published. */
  public Location getExchangePrefix() {
    return table.getExchangePrefix().resolve(jobId + "/" + formatName());
  }

  /**
   * Returns the key of a fragment record. {@code attemptGeneration} is null for a deterministic
   * producer.
   */
  public Location getFragmentRecord(int batchIndex, @Nullable String attemptGeneration) {
    return getRecordPrefix("fragments")
        .resolve(
            formatBatchPath(batchIndex)
                + (attemptGeneration == null ? "" : "-" + attemptGeneration));
  }

  /** Returns the key of a range record. */
  public Location getRangeRecord(int rangeIndex) {
    return getRecordPrefix("ranges").resolve(String.valueOf(rangeIndex));
  }

  /** Returns the key of the {@link StageRecord}. */
  public Location getStageRecord() {
    return table.getStageRecordPrefix(jobId).resolve(formatName());
  }

  /**
   * Returns the key of an object in which consumers cache this stage's fragment records. Cleanup
   * treats it as a record.
   */
  public Location getExchangeIndex(String name) {
    return getExchangeIndexPrefix().resolve(name);
  }

  /** Returns the prefix of the keys of {@link #getExchangeIndex}. */
  public Location getExchangeIndexPrefix() {
    return getRecordPrefix("exchange");
  }

  private boolean isInDataPrefix() {
    return isPublished || generation == 0;
  }

  private Location getRecordPrefix(String kind) {
    return table.getJobPrefix(jobId).resolve(generation == 0 ? kind : kind + "/" + formatName());
  }

  private String formatName() {
    return stageIndex + "-" + generation;
  }

  /** Spreads consecutive indexes over 256 prefixes, which S3 can partition. */
  private static String formatBatchPath(int batchIndex) {
    return HexFormat.of().toHexDigits((byte) ((batchIndex * 0x9E3779B1) >>> 24)) + "/" + batchIndex;
  }
}
