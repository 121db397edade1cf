package dev.stagewrite.query.analysis;

import com.fasterxml.jackson.annotation.JsonValue;

/** How a query can be divided into batches without changing its result. */
public enum QueryClass {
  /** Each output row comes from one row of the split input. */
  ROW_LOCAL("row-local"),
  /** Each output row comes from rows of the split input that have the same key. */
  KEY_LOCAL("key-local"),
  /** The query must see the whole split input at once. */
  GLOBAL("global");

  private final String label;

  QueryClass(String label) {
    this.label = label;
  }

  @JsonValue
  @Override
  public String toString() {
    return label;
  }
}
