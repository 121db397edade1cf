package dev.stagewrite.query.plan;

import dev.stagewrite.query.engine.Engine;
import java.nio.file.Path;

/**
 * The settings that every execution of a job's SQL shares.
 *
 * @param nowMillis the value of {@code now()}, in milliseconds since the epoch
 */
public record Session(String timeZone, long nowMillis) {
  /** Starts an engine with these settings. */
  public Engine openEngine(Path scratchRoot, int threadCount) {
    return new Engine(scratchRoot, threadCount);
  }
}
