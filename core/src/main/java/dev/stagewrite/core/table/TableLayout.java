package dev.stagewrite.core.table;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The keys of a table. docs/formats.md describes them. */
public record TableLayout(Location root) {
  private static final Pattern JOB_ID_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

  /** Refuses a job id that is not one safe key segment. */
  public static void checkJobId(String jobId) {
    if (!JOB_ID_PATTERN.matcher(jobId).matches()
        || jobId.equals("version-hint.text")
        || jobId.endsWith(".metadata.json")) {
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
    return getDataPrefix()
        .resolve(
            jobId
                + "/"
                + hashIndex(batchIndex)
                + "/"
                + batchIndex
                + "-"
                + attemptId
                + "-"
                + fileIndex
                + ".parquet");
  }

  /** Returns the prefix of a job's state, plans and records. */
  public Location getJobPrefix(String jobId) {
    return getJobsPrefix().resolve(jobId);
  }

  /** Returns the key of a job's state. */
  public Location getJobState(String jobId) {
    return getJobPrefix(jobId).resolve("state");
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
}
