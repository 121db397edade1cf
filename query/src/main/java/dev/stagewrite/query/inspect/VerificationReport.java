package dev.stagewrite.query.inspect;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What reading a table version back found.
 *
 * @param rowCount the rows that were read, which excludes deleted rows and those of damaged files
 * @param rowChecksum the sum of the rows' hashes, in hexadecimal; it does not depend on their order
 * @param rerun null unless the query was run again
 * @param problems the first of the {@code problemCount} differences
 */
public record VerificationReport(
    Location table,
    long version,
    long fileCount,
    long sizeBytes,
    long rowCount,
    String rowChecksum,
    @Nullable Rerun rerun,
    int problemCount,
    List<String> problems) {
  /** The result of the unsplit query of the job that published the version. */
  public record Rerun(String jobId, long rowCount, String rowChecksum) {}

  /** Returns whether nothing differs. */
  @JsonProperty("isValid")
  public boolean isValid() {
    return problemCount == 0;
  }

  /**
   * Returns this report, or throws {@link ErrorCode#VERIFICATION_MISMATCH} if something differs.
   */
  public VerificationReport requireValid() {
    if (!isValid()) {
      throw StagewriteException.of(
          ErrorCode.VERIFICATION_MISMATCH,
          "Version %d of %s failed verification with problemCount=%d. The first: %s",
          version,
          table,
          problemCount,
          problems.get(0));
    }
    return this;
  }
}
