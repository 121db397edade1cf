package dev.stagewrite.planner.correction;

import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.plan.PositionSink;
import java.util.List;

/** The leading columns of a query of row changes. The columns of the written row follow them. */
public final class ChangeColumns {
  /** The file of the row that is removed; NULL for an insert. */
  public static final String FILE_ID = PositionSink.FILE_ID_COLUMN;

  /** The position of that row in its file. */
  public static final String POSITION = PinnedInput.ROW_INDEX_COLUMN;

  /** False for a delete, which writes no row. */
  public static final String IS_WRITTEN = "stagewrite_is_written";

  /** All three, in order. */
  public static final List<String> NAMES = List.of(FILE_ID, POSITION, IS_WRITTEN);

  private ChangeColumns() {}
}
