package dev.stagewrite.core.table;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The keys of a table. docs/formats.md describes them. */
public record TableLayout(Location root) {
  private static final Pattern JOB_ID_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

  /** Returns whether {@code text} is a valid job id. */
  public static boolean isJobId(String text) {
    return JOB_ID_PATTERN.matcher(text).matches()
        && !text.equals("version-hint.text")
        && !text.endsWith(".metadata.json");
  }

  /** Refuses a job id that is not one safe key segment. */
  public static void checkJobId(String jobId) {
    if (!isJobId(jobId)) {
      throw StagewriteException.ofInvalidInput(
          "Job id '%s' is invalid: expected 1 to 128 letters, digits, dots, hyphens or underscores, starting with a letter or digit, and not the name of a metadata file",
          jobId);
    }
  }

  public Location getMetadataPrefix() {
    return root.resolve("metadata");
  }

  public Location getDataPrefix() {
    return root.resolve("data");
  }

  public Location getJobsPrefix() {
    return root.resolve("_jobs");
  }

  /**
   * Returns the prefix of the job states. They are never deleted, so they are kept apart from what
   * cleanup lists.
   */
  public Location getStatesPrefix() {
    return root.resolve("_states");
  }

  public Location getPointer() {
    return getMetadataPrefix().resolve("version-hint.text");
  }

  /** Returns the metadata file that a pointer value names. */
  public Location getMetadataFile(String pointerValue) {
    return getMetadataPrefix().resolve(pointerValue + ".metadata.json");
  }

  /** Returns the prefix of a job's manifests and manifest lists. */
  public Location getManifestPrefix(String jobId) {
    return getMetadataPrefix().resolve(jobId);
  }

  /** Returns the key of one file of one attempt. */
  public Location getDataFile(String jobId, int batchIndex, String attemptId, int fileIndex) {
    return root.resolve(
        getDataPathPrefix(jobId, batchIndex) + attemptId + "-" + fileIndex + ".parquet");
  }

  /** Returns the start of the path, relative to the table, of every file of a batch. */
  public static String getDataPathPrefix(String jobId, int batchIndex) {
    return "data/" + jobId + "/" + hashIndex(batchIndex) + "/" + batchIndex + "-";
  }

  /** Returns the prefix of a job's plans and records. */
  public Location getJobPrefix(String jobId) {
    return getJobsPrefix().resolve(jobId);
  }

  /** Returns the key of a job's state. */
  public Location getJobState(String jobId) {
    return getStatesPrefix().resolve(jobId + "/state");
  }

  /** Returns the prefix of one plan of a job. */
  public Location getPlanPrefix(String jobId, String planId) {
    return getJobPrefix(jobId).resolve("plans/" + planId);
  }

  /**
   * Returns the key of a fragment record. {@code generation} is null for a deterministic producer.
   */
  public Location getFragmentRecord(String jobId, int batchIndex, @Nullable String generation) {
    return getJobPrefix(jobId)
        .resolve(
            "fragments/"
                + hashIndex(batchIndex)
                + "/"
                + batchIndex
                + (generation == null ? "" : "-" + generation));
  }

  /** Returns the key of a range record. */
  public Location getRangeRecord(String jobId, int rangeIndex) {
    return getJobPrefix(jobId).resolve("ranges/" + rangeIndex);
  }

  /** Spreads consecutive indexes over 256 prefixes, which S3 can partition. */
  private static String hashIndex(int index) {
    return HexFormat.of().toHexDigits((byte) ((index * 0x9E3779B1) >>> 24));
  }

  /**
   * Returns the key of an object in which the reducers of an exchange cache map records. Cleanup
   * treats it as a record.
   */
  public Location getExchangeIndex(String jobId, int index) {
    return getJobPrefix(jobId).resolve("exchange/" + index);
  }
}
