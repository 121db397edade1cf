package dev.stagewrite.systemtests.promises;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** The rows that one job wrote into one partition. */
record RowGroup(String jobId, long region) {
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static RowGroup parseText(String text) {
    String[] parts = text.split("/", -1);
    return new RowGroup(parts[0], Long.parseLong(parts[1]));
  }

  @JsonValue
  @Override
  public String toString() {
    return jobId + "/" + region;
  }
}
