package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.plan.QueryPlan;
import org.junit.jupiter.api.Test;

class MapLiteralTest extends QueryTestBase {
  @Test
  void buildsMapsWithConstantKeysByACast() {
    fixture.addInput("e", "SELECT v, nullif(v % 3, 0)::VARCHAR AS s FROM range(99) r(v)", 2);
    assertThat(
            runQuery("SELECT MAP {'a': v, 'B \"c\"': 1.5, 'd': NULL} AS m FROM e")
                .stages()
                .get(0)
                .sql())
        .doesNotContain("list_value");
    runQuery("SELECT MAP {'a': s, 'A': 'x'} AS m, MAP {'a' || v: s} AS n, MAP {'a': s} FROM e");
    runQuery(
        "SELECT MAP {'a': MAP {'b': [s]}, 'c': NULL} AS m, MAP {'a': {x: v}, 'b': {y: s}} AS n FROM e");
    runQuery(
        "SELECT MAP {'a': s} AS m, MAP {'n': count(v), 'top': max(v)} AS n FROM e GROUP BY MAP {'a': s}");
    runQuery("SELECT MAP {'a': unnest([v, 1]), 'b': '7', 'c': (SELECT max(v) FROM e)} AS m FROM e");
  }

  private QueryPlan runQuery(String sql) {
    return fixture.runAndCompare(fixture.createRequest(sql), 1);
  }
}
