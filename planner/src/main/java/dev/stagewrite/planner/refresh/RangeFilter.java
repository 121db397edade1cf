package dev.stagewrite.planner.refresh;

import dev.stagewrite.engine.Column;
import dev.stagewrite.plan.JoinFilter;
import dev.stagewrite.sql.relation.SharedQuery;

/** Lets a scan skip the rows whose column cannot give a key of a set. */
public final class RangeFilter {
  private final KeySet keys;
  private final Column column;
  private final KeyTerm term;

  RangeFilter(KeySet keys, Column column, KeyTerm term) {
    this.keys = keys;
    this.column = column;
    this.term = term;
  }

  /** Returns the query whose stage must precede the scan. */
  public SharedQuery getRanges() {
    return keys.ranges();
  }

  /** Returns the stored form, given the index of the stage of {@link #getRanges}. */
  public JoinFilter toJoinFilter(int rangeStage) {
    return keys.createFilter(column, term, rangeStage);
  }
}
