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
  OVERWRITE_PARTITIONS;

  /** Returns the name that users write, such as {@code overwrite-partitions}. */
  public String getOptionValue() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Parses the name that users write. */
  public static WriteMode parse(String text) {
    return Stream.of(values())
        .filter(mode -> mode.getOptionValue().equalsIgnoreCase(text))
        .findAny()
        .orElseThrow(
            () ->
                StagewriteException.ofInvalidInput(
                    "Mode '%s' is invalid: expected overwrite, append or overwrite-partitions",
                    text));
  }
}
