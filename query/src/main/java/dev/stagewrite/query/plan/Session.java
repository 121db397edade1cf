package dev.stagewrite.query.plan;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.EngineSettings;
import dev.stagewrite.query.engine.Sql;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.Function;

/**
 * The settings that every execution of a job's SQL shares.
 *
 * @param nowMillis the value of {@code now()}, in milliseconds since the epoch
 */
public record Session(String timeZone, long nowMillis) {
  /** Starts an engine with default resources and these settings. */
  public Engine openEngine(Path scratchRoot, int threadCount) {
    return openEngine(EngineSettings.of(scratchRoot, threadCount));
  }

  /** Starts an engine in this time zone, in which macros hide the functions that read the clock. */
  public Engine openEngine(EngineSettings settings) {
    return openEngine(settings, Engine::new);
  }

  /** As {@link #openEngine(EngineSettings)}, with an unused engine from {@code engineFactory}. */
  public Engine openEngine(
      EngineSettings settings, Function<EngineSettings, Engine> engineFactory) {
    Engine engine = engineFactory.apply(settings.withTimeZone(timeZone));
    try {
      defineClock(engine);
      return engine;
    } catch (StagewriteException e) {
      engine.close();
      throw e;
    }
  }

  /** Makes the functions that read the clock return {@code nowMillis}. */
  public void defineClock(Engine engine) {
    String now = "TIMESTAMPTZ " + Sql.quoteLiteral(Instant.ofEpochMilli(nowMillis));
    engine.execute(
        """
          CREATE OR REPLACE MACRO now() AS $now;
          CREATE OR REPLACE MACRO get_current_timestamp() AS $now;
          CREATE OR REPLACE MACRO transaction_timestamp() AS $now;
          CREATE OR REPLACE MACRO "current_date"() AS CAST($now AS DATE);
          CREATE OR REPLACE MACRO today() AS CAST($now AS DATE);
          CREATE OR REPLACE MACRO get_current_time() AS CAST($now AS TIMETZ);
          CREATE OR REPLACE MACRO current_localtimestamp() AS CAST($now AS TIMESTAMP);
          CREATE OR REPLACE MACRO current_localtime() AS CAST(CAST($now AS TIMESTAMP) AS TIME);
          CREATE OR REPLACE MACRO age(a) AS system.main.age(CAST($now AS DATE), a), (a, b) AS system.main.age(a, b)
          """
            .replace("$now", now));
  }
}
