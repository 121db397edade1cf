package dev.stagewrite.core.exchange;

import dev.stagewrite.core.StagewriteException;
import java.util.stream.Stream;

/** Where a worker keeps exchange data that its producer can reproduce (rule 15). */
public enum ExchangeMode {
  /** In the store, like any other object. A lost worker costs no recomputation. */
  REPLICATED,
  /** On one node of the bundled store. Another store treats it like any other object. */
  SINGLE_COPY,
  /** On the disk of the worker that produced it. */
  WORKERS;

  /** Parses the value of an option, such as {@code single-copy}. */
  public static ExchangeMode parseOption(String text) {
    return Stream.of(values())
        .filter(mode -> mode.name().replace('_', '-').equalsIgnoreCase(text))
        .findFirst()
        .orElseThrow(
            () ->
                StagewriteException.ofInvalidInput(
                    "The exchange mode is '%s'; expected replicated, single-copy or workers",
                    text));
  }
}
