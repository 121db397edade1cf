package dev.stagewrite.plan;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.engine.Sql;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.Function;

/**
 * The settings that every execution of a job's SQL shares.
 *
 * @param nowMillis the value of {@code now()}, in milliseconds since the epoch
 */
public record Session(String timeZone, long nowMillis) {
  private static final String CLOCK_MACROS =
      """
      CREATE MACRO now() AS stagewrite_now();
      CREATE MACRO get_current_timestamp() AS stagewrite_now();
      CREATE MACRO transaction_timestamp() AS stagewrite_now();
      CREATE MACRO "current_date"() AS CAST(stagewrite_now() AS DATE);
      CREATE MACRO today() AS CAST(stagewrite_now() AS DATE);
      CREATE MACRO get_current_time() AS CAST(stagewrite_now() AS TIMETZ);
      CREATE MACRO current_localtimestamp() AS CAST(stagewrite_now() AS TIMESTAMP);
      CREATE MACRO current_localtime() AS CAST(CAST(stagewrite_now() AS TIMESTAMP) AS TIME);
      CREATE MACRO age(a) AS system.main.age(CAST(stagewrite_now() AS DATE), a), (a, b) AS system.main.age(a, b)
      """;

  /** Starts an engine with default resources and these settings. */
  public Engine openEngine(Path scratchRoot, int threadCount) {
    return openEngine(EngineSettings.of(scratchRoot, threadCount));
  }

  /** Starts an engine in this time zone, in which macros hide the functions that read the clock. */
  public Engine openEngine(EngineSettings settings) {
    return openEngine(settings.withTimeZone(timeZone), Engine::new);
  }

  private Engine openEngine(
      EngineSettings settings, Function<EngineSettings, Engine> engineFactory) {
    Engine engine = engineFactory.apply(settings);
    try {
      defineClock(engine);
      engine.execute(CLOCK_MACROS);
      return engine;
    } catch (StagewriteException e) {
      engine.close();
      throw e;
    }
  }

  /** Starts an engine for later sessions of its time zone, which must call {@link #defineClock}. */
  public static Engine startEngine(
      EngineSettings settings, Function<EngineSettings, Engine> engineFactory) {
    return new Session(settings.timeZone(), 0).openEngine(settings, engineFactory);
  }

  /** Makes the functions that read the clock return {@code nowMillis}, in a session's engine. */
  public void defineClock(Engine engine) {
    engine.execute(
        "CREATE OR REPLACE MACRO stagewrite_now() AS TIMESTAMPTZ "
            + Sql.quoteLiteral(Instant.ofEpochMilli(nowMillis)));
  }

  /**
   * Returns false if {@code sql} binds in a session's engine without the clock. Function names do
   * not show that, because DuckDB's own macros, such as {@code ago}, read the clock too.
   */
  public boolean isClockReadBy(Engine engine, String sql) {
    engine.execute("DROP MACRO stagewrite_now");
    try {
      engine.describeQuery(sql);
      return false;
    } catch (StagewriteException e) {
      return true;
    } finally {
      defineClock(engine);
    }
  }
}
