package dev.stagewrite.systemtests.promises;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/**
 * The rows with an even or an odd item that one job wrote into one partition. So a delete can
 * remove a part of a file.
 */
record RowGroup(String jobId, long region, boolean hasOddItems) {
  static RowGroup of(String jobId, long region, long item) {
    return new RowGroup(jobId, region, item % 2 != 0);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static RowGroup parseText(String text) {
    String[] parts = text.split("/", -1);
    return new RowGroup(parts[0], Long.parseLong(parts[1]), Boolean.parseBoolean(parts[2]));
  }

  @JsonValue
  @Override
  public String toString() {
    return jobId + "/" + region + "/" + hasOddItems;
  }
}
