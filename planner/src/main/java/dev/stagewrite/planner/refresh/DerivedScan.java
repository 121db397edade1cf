package dev.stagewrite.planner.refresh;

import dev.stagewrite.input.PinnedInput;
import org.jspecify.annotations.Nullable;

/**
 * A source that the operators of a refresh scan in place of an input.
 *
 * @param files the added, removed or unchanged files; null for all current ones
 * @param filter lets a scan of the current files skip rows
 * @param fraction the expected size of what is read, relative to the input
 */
public record DerivedScan(
    String inputName, @Nullable PinnedInput files, @Nullable RangeFilter filter, double fraction) {
  /** Returns the name of the scanned input in the stored plan. */
  public String getStoredName() {
    return files == null ? inputName : files.name();
  }

  /** Returns the scanned rows in words for the user. */
  public String describeRows() {
    return getStoredName() + (filter == null ? "" : " (affected keys)");
  }
}
