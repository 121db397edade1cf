package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.StageRecord;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.StageChecker;
import dev.stagewrite.plan.StageDecision;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StageSource;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants one defect in the stored form of a valid plan or stage record. */
class StoredPlanCheckersTest extends QueryTestBase {
  private QueryRequest createRequest() {
    fixture.addInput("t", "SELECT hash(range)::VARCHAR AS k FROM range(3000)", 3);
    return fixture.createRequest("SELECT k, median(length(k)) AS m FROM t GROUP BY k");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /stages/0/sink | {"keyColumns": ["missing"]} | type
          /stages/1/sources/0 | {"producerStage": 1} | type
          /stages/0/sink | {"keyColumns": []} | distribution
          /stages/0 | {"kind": "SAMPLE"} | coverage
          """)
  void refusesToResumeAPlan(String pointer, String properties, String checkName)
      throws IOException {
    QueryRequest request = createRequest();
    JobDefinition definition =
        new QueryPlanner(fixture.getEnvironment(), 3).defineJob(request, Optional.empty());
    definition.producer().withObject(pointer).setAll((ObjectNode) Json.MAPPER.readTree(properties));
    Job job =
        requireNonNull(
            new JobOpener(Table.at(fixture.getEnvironment(), request.table()))
                .openDerivedJob(request.jobId(), request.toOptions(), head -> definition)
                .job());

    assertThatThrownBy(() -> JobStages.checkTiling(job)).hasMessageContaining(checkName + " check");
  }

  @Test
  void refusesToRunAStageRecord() {
    Job job = fixture.openJob(createRequest());
    StagePlan stage = QueryPlan.of(job).stages().get(1);
    StageSource source = stage.sources().get(0);
    job.createStageRecord(
        1,
        new StageRecord(
            1,
            Json.MAPPER.valueToTree(
                StageDecision.of(stage.withSources(List.of(source, source)), 1, List.of(), null))));

    assertThatThrownBy(() -> new JobStages(job).readDecision(1)).hasMessageContaining("type check");
  }

  @Test
  void refusesAnOrderThatTheSourceDoesNotKeep() {
    StagePlan consumer =
        createStage(Reproducibility.SAME_ORDER, new ExchangeSource("x", 0, ReadMode.SPLIT));
    StagePlan producer = createStage(Reproducibility.SAME_ORDER);
    BatchDescription first =
        new BatchDescription(Map.of(), Map.of("x", new ExchangeRange(0, 1, 0, 1, 1, 0)));
    BatchDescription second =
        new BatchDescription(Map.of(), Map.of("x", new ExchangeRange(1, 2, 0, 1, 1, 0)));

    StageChecker.checkStage(1, consumer, index -> producer, List.of(first, second));
    assertThatThrownBy(
            () -> StageChecker.checkStage(1, consumer, index -> producer, List.of(second, first)))
        .hasMessageContaining("read x out of order");
    assertThatThrownBy(
            () -> StageChecker.checkPlan(List.of(createStage(Reproducibility.SAME_ROWS), consumer)))
        .hasMessageContaining("a replay may reorder x");
  }

  @Test
  void readsAStageOfFormatVersion2() {
    ObjectNode stored = Json.MAPPER.valueToTree(createStage(Reproducibility.NONE));
    stored.remove("kind");

    assertThat(Json.decodeTree(stored, StagePlan.class, "plan").kind()).isEqualTo(StageKind.CUSTOM);
  }

  private static StagePlan createStage(Reproducibility reproducibility, StageSource... sources) {
    return new StagePlan(
        StageKind.OPERATORS,
        "",
        "",
        List.of(sources),
        new ExchangeSink(List.of(), List.of()),
        0,
        0,
        reproducibility,
        false,
        StageHints.NONE);
  }
}
