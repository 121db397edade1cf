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
  /**
   * The result of the unsplit query of the job that published the version.
   *
   * @param undeterminedOperators the operators that can give two correct runs different rows
   */
  public record Rerun(
      String jobId,
      long rowCount,
      String rowChecksum,
      RerunOutcome outcome,
      List<String> undeterminedOperators) {}

  /** How the rows of a rerun compare with the published rows. */
  public enum RerunOutcome {
    EQUAL,
    /** They differ although the query determines them, or a file is damaged. */
    MISMATCH,
    /** They differ, and the query has an operator with several correct results. */
    NOT_DETERMINED
  }

  /** Returns whether nothing differs. */
  @JsonProperty("isValid")
  public boolean isValid() {
    return problemCount == 0 && (rerun == null || rerun.outcome() == RerunOutcome.EQUAL);
  }

  /**
   * Returns this report, or throws {@link ErrorCode#VERIFICATION_MISMATCH} or {@link
   * ErrorCode#RESULT_NOT_DETERMINED} if something differs.
   */
  public VerificationReport requireValid() {
    if (problemCount > 0) {
      throw StagewriteException.of(
          ErrorCode.VERIFICATION_MISMATCH,
          "Version %d of %s failed verification with problemCount=%d. The first: %s",
          version,
          table,
          problemCount,
          problems.get(0));
    }
    if (rerun != null && !isValid()) {
      throw StagewriteException.of(
          ErrorCode.RESULT_NOT_DETERMINED,
          "The files of version %d of %s are intact, but a rerun gives other rows (rowCount=%d), and the query does not determine the result of: %s",
          version,
          table,
          rerun.rowCount(),
          String.join("; ", rerun.undeterminedOperators()));
    }
    return this;
  }
}
