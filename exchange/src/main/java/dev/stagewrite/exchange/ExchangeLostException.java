package dev.stagewrite.exchange;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.Arrays;
import java.util.List;

/** The exchange data of batches that have records is missing or damaged (rule 16). */
public final class ExchangeLostException extends StagewriteException {
  private static final long serialVersionUID = 1L;

  private final int[] batchIndexes;
  private final boolean isRecoverable;

  /** {@code isRecoverable} is false if running the batches again gave other rows. */
  public ExchangeLostException(String message, List<Integer> batchIndexes, boolean isRecoverable) {
    super(ErrorCode.FRAGMENTS_MISSING, message, null);
    this.batchIndexes = batchIndexes.stream().mapToInt(Integer::intValue).toArray();
    this.isRecoverable = isRecoverable;
  }

  /** Returns the producers of the lost data, which belong to one stage. */
  public List<Integer> getBatchIndexes() {
    return Arrays.stream(batchIndexes).boxed().toList();
  }

  /**
   * Returns whether running those batches again may restore it; otherwise their stage must restart.
   */
  public boolean isRecoverable() {
    return isRecoverable;
  }
}
