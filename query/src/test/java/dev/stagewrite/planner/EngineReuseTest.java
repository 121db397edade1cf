package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.engine.MemoryPool;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.EngineCache;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs consecutive jobs on the engines of one {@link EngineCache}. */
class EngineReuseTest {
  private final List<Engine> engines = new ArrayList<>();

  @AutoClose
  private final EngineCache cache =
      new EngineCache(
          1,
          settings -> {
            engines.add(new Engine(settings));
            return engines.get(engines.size() - 1);
          });

  @TempDir private Path directory;
  @AutoClose private QueryFixture fixture;

  @BeforeEach
  void createFixture() throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput("numbers", "SELECT range AS id, range % 3 AS k FROM range(20)", 2);
    fixture.addInput("texts", "SELECT range AS id, 'k' || range % 4 AS k FROM range(30)", 2);
  }

  private Job runJob(QueryRequest request) {
    Job job = fixture.openJob(request);
    try (BatchRunner runner =
        new BatchRunner(job, EngineSettings.of(directory, 1), cache, new MemoryPool(1))) {
      for (int index = 0; index < job.getPlan().stages().size(); index++) {
        JobRunner.runBatches(runner, JobRunner.resolveBatches(job, index));
      }
    }
    new Committer(job).commitJob();
    return job;
  }

  @Test
  void givesEachJobItsOwnRowsAndClock() {
    for (String input : List.of("numbers", "numbers", "texts")) {
      String sql = "SELECT k, max(id) AS id FROM " + input + " GROUP BY k";
      Job job = runJob(fixture.createRequest(sql));

      fixture.assertSameRows(job.getTable(), sql);
      assertThat(engines).hasSize(1);
      List<Long> clockMillis =
          engines.get(0).query("SELECT epoch_ms(now())", row -> row.getLong(1));
      assertThat(clockMillis).containsExactly(QueryPlan.of(job).session().nowMillis());
      List<String> views = engines.get(0).query("SHOW TABLES", row -> row.getString(1));
      assertThat(views).isEmpty();
    }
  }

  @Test
  void startsAnotherEngineForAnotherTimeZoneAndEvictsTheOldest() {
    runJob(fixture.createRequest("FROM numbers"));
    runJob(fixture.createRequest("FROM numbers").withTimeZone("Asia/Tokyo"));

    assertThat(engines).extracting(Engine::isUtc).containsExactly(true, false);
    assertThat(engines.get(0).getDirectory()).doesNotExist();
  }

  @Test
  void closesEngineOfFailedQuery() {
    assertThatThrownBy(() -> runJob(fixture.createRequest("SELECT k::INTEGER AS k FROM texts")))
        .hasMessageContaining("Conversion Error");

    assertThat(engines.get(0).getDirectory()).doesNotExist();
  }

  @Test
  void replacesUsedEngineOnceAfterItsIdleTime() {
    runJob(fixture.createRequest("FROM numbers"));
    cache.replaceIdleEngines(Duration.ofHours(1));
    assertThat(engines).hasSize(1);

    cache.replaceIdleEngines(Duration.ZERO);
    cache.replaceIdleEngines(Duration.ZERO);
    runJob(fixture.createRequest("FROM numbers"));

    assertThat(engines).hasSize(2);
    assertThat(engines.get(0).getDirectory()).doesNotExist();
  }
}
