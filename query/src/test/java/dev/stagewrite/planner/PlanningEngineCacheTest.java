package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.plan.Session;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class PlanningEngineCacheTest extends QueryTestBase {
  private static String readClock(Engine engine) {
    return engine.query("SELECT now()::VARCHAR", row -> row.getString(1)).get(0);
  }

  @Test
  void reusedEngineHasTheTimeAndZoneOfItsSession() {
    Engine lastEngine;
    try (PlanningEngineCache cache = new PlanningEngineCache()) {
      Session session = new Session("UTC", 0);
      Engine first = cache.useEngine(session, List.of(), Function.identity());
      assertThat(cache.useEngine(new Session("UTC", 1000), List.of(), Function.identity()))
          .isSameAs(first);
      assertThat(readClock(first)).isEqualTo("1970-01-01 00:00:01+00");
      lastEngine = cache.useEngine(new Session("Asia/Tokyo", 0), List.of(), Function.identity());
      assertThat(readClock(lastEngine)).isEqualTo("1970-01-01 09:00:00+09");
      assertThat(first.getDirectory()).doesNotExist();
    }
    assertThat(lastEngine.getDirectory()).doesNotExist();
  }

  @Test
  void jobDoesNotSeeTheInputsOfThePreviousJob() {
    fixture.addInput("e", "SELECT 1 AS v", 1);
    fixture.addCsvInput("rates", "v,rate\n1,2\n");
    try (PlanningEngineCache cache = new PlanningEngineCache()) {
      QueryPlanner planner = new QueryPlanner(fixture.getEnvironment(), 1, cache);
      QueryRequest request = fixture.createRequest("FROM e JOIN rates USING (v)");
      QueryExplanation first = planner.explainQuery(request);
      assertThat(planner.explainQuery(request)).isEqualTo(first);
      assertThatThrownBy(
              () ->
                  planner.explainQuery(
                      QueryRequest.of("other", request.table(), "FROM e", Map.of())))
          .hasMessageContaining("does not exist");
    }
  }
}
