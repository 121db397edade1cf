package dev.stagewrite.planner.source.text;

import dev.stagewrite.engine.type.SqlTypes;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** The order in which column names first occur in the files of an input, in any format. */
public final class ColumnOrder {
  private final Map<String, Integer> indexesByName = new HashMap<>();

  /** The columns that some file lacks, although it has a later one. */
  private final BitSet skippedIndexes = new BitSet();

  private boolean isStable = true;

  /** Adds the column names of the next file. */
  public void addFile(Collection<String> names) {
    int nextIndex = 0;
    for (String name : names) {
      int index =
          indexesByName.computeIfAbsent(SqlTypes.foldName(name), unused -> indexesByName.size());
      if (index < nextIndex || skippedIndexes.get(index)) {
        isStable = false;
      } else {
        skippedIndexes.set(nextIndex, index);
        nextIndex = index + 1;
      }
    }
  }

  /** Returns the index of {@code name}; one after all others if no file has it. */
  public int getIndex(String name) {
    return indexesByName.getOrDefault(SqlTypes.foldName(name), indexesByName.size());
  }

  /**
   * Returns whether every selection of the files has its columns in this order. That holds if
   * columns were only appended or removed.
   */
  public boolean isStable() {
    return isStable;
  }
}
