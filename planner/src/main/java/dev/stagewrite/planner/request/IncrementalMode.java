package dev.stagewrite.planner.request;

/** Whether an overwrite may recompute an existing table in full, in place of refreshing it. */
public enum IncrementalMode {
  /** It may, if the rules do not apply or a full run is cheaper. */
  AUTOMATIC,
  /** It may not. It is refreshed whatever the cost, and refused if the rules do not apply. */
  REQUIRED
}
