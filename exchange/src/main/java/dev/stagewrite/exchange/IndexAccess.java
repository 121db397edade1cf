package dev.stagewrite.exchange;

/** What a process does about a missing or damaged group of an exchange index. */
public enum IndexAccess {
  /** Builds and stores it: a coordinator, or a process that runs batches without one. */
  READ_WRITE,

  /** Throws a {@link MissingIndexException}, which a worker reports to its coordinator. */
  READ_ONLY
}
