package dev.stagewrite.core.job;

import dev.stagewrite.core.StagewriteException;
import java.util.Locale;
import java.util.stream.Stream;

/** What a commit does with the table's current rows. */
public enum WriteMode {
  /** Replaces all rows; may change the schema and partitioning. */
  OVERWRITE,
  /** Keeps all rows. */
  APPEND,
  /** Replaces the partitions that the job wrote to. */
  OVERWRITE_PARTITIONS,
  /** Replaces the rows that satisfy a condition. */
  OVERWRITE_WHERE,
  /** Replaces the rows that have a key of the job's result. */
  UPSERT,
  /** Removes the rows that satisfy a condition. */
  DELETE,
  /** Replaces the rows that an UPDATE statement selects. */
  UPDATE,
  /** Inserts, replaces and removes rows as a MERGE statement says. */
  MERGE,
  /** Replaces the rows whose inputs changed, so that the table has the rows of an overwrite. */
  REFRESH,
  /** Replaces files by others with the same rows. */
  COMPACT;

  /** Returns whether a job replaces single files that it read, and so needs a {@link Rewrite}. */
  public boolean isRewrite() {
    return this != OVERWRITE && this != APPEND && this != OVERWRITE_PARTITIONS;
  }

  /**
   * Returns whether a job has a result, which is the rows that it writes and does not only copy.
   */
  public boolean addsRows() {
    return this != DELETE && this != COMPACT;
  }

  /** Returns the name that users write, such as {@code overwrite-partitions}. */
  public String getOptionValue() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Parses the name that users write. */
  public static WriteMode parse(String text) {
    return Stream.of(values())
        .filter(
            mode ->
                (!mode.isRewrite() || mode == UPSERT)
                    && mode.getOptionValue().equalsIgnoreCase(text))
        .findAny()
        .orElseThrow(
            () ->
                StagewriteException.ofInvalidInput(
                    "Mode '%s' is invalid: expected overwrite, append, overwrite-partitions or upsert",
                    text));
  }

  /** Returns whether the name {@code t} in a check has every row of the new version. */
  public boolean checksWholeVersion() {
    return this == OVERWRITE || this == REFRESH || !addsRows();
  }
}
