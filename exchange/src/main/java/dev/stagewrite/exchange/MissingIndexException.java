package dev.stagewrite.exchange;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import org.jspecify.annotations.Nullable;

/** A group of an exchange index is missing or damaged, and this process must not build it. */
public final class MissingIndexException extends StagewriteException {
  private static final long serialVersionUID = 1L;

  private final int stageIndex;
  private final int groupIndex;

  MissingIndexException(IndexGroupId id, @Nullable StagewriteException cause) {
    super(
        ErrorCode.FRAGMENTS_MISSING,
        "The exchange index with stageIndex="
            + id.stageIndex()
            + " and groupIndex="
            + id.groupIndex()
            + (cause == null ? " is missing" : " is unreadable: " + cause.getMessage()),
        cause);
    this.stageIndex = id.stageIndex();
    this.groupIndex = id.groupIndex();
  }

  public IndexGroupId getGroupId() {
    return new IndexGroupId(stageIndex, groupIndex);
  }
}
