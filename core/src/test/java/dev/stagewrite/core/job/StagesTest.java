package dev.stagewrite.core.job;

import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static dev.stagewrite.core.testing.TestTable.stageBatch;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.maintenance.ExchangeReleaser;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.testing.TestTable;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StagesTest {
  /**
   * Stage 0 feeds stage 2; stages 1 and 2 feed stage 3. Their first batches are 0, 1, 2 and 102.
   */
  private static final List<StageDefinition> STAGES =
      List.of(
          StageDefinition.ofFixed(List.of("events"), List.of(), false),
          StageDefinition.ofFixed(List.of("rates"), List.of(), false),
          StageDefinition.ofAdaptive(List.of(), 100, List.of(0), false),
          StageDefinition.ofAdaptive(List.of("lanes"), 1_000_000, List.of(1, 2), true));

  private final TestTable fixture = new TestTable();
  private final Job job = restartJob(STAGES);

  @Test
  void takesExpectedSetFromPlanAndStageRecords() {
    stageBatch(job, 0, "event");
    stageBatch(job, 1, "rate");
    assertFailure(this::commitJob, ErrorCode.FRAGMENTS_MISSING, "not decided yet: 2-3");
    assertFailure(() -> job.startAttempt(102), ErrorCode.FRAGMENTS_MISSING, "stage 3");
    decideStage(job, 2, 0);
    decideStage(job, 3, 3);
    assertThat(decideStage(loadJob(), 3, 1).batchCount()).as("the first record wins").isEqualTo(3);
    assertThat(loadJob().readBatchInput(102, String.class)).isEqualTo("lanes");
    assertFailure(() -> job.startAttempt(105), ErrorCode.INVALID_INPUT, "batchCount=3");
    stageBatch(job, 102, "a");
    stageBatch(job, 104, "c");
    assertFailure(
        this::commitJob, ErrorCode.FRAGMENTS_MISSING, "1 of 5 batches are not staged: 103");
    stageBatch(job, 103, "b");
    assertThat(commitJob().batchCount()).isEqualTo(5);
    assertThat(fixture.readRows()).containsExactly("a", "b", "c");
    assertThat(fixture.listPaths("data/")).hasSize(3);
    assertThat(fixture.listPaths("_exchange/")).hasSize(2);

    new GarbageCollector(fixture.table).collectTable(false);
    assertThat(fixture.listPaths("_exchange/")).isEmpty();
    assertThat(loadJob().findBatchCount(3)).hasValue(3);
  }

  @Test
  void releasesDataOnceItsConsumersHaveReplicatedOutput() {
    Committer committer = new Committer(job);
    stageExchanges(job, committer);
    ExchangeReleaser releaser = new ExchangeReleaser(job, stageIndex -> true);
    assertThat(
            new ExchangeReleaser(job, stageIndex -> false)
                .releaseStages(committer::isStageComplete))
        .isEmpty();
    assertThat(releaser.releaseStages(committer::isStageComplete)).containsExactly(0);
    assertThat(fixture.listPaths("_exchange/")).hasSize(2);
    decideStage(job, 3, 1);
    committer.addFragment(stageBatch(job, 102, "a"));
    assertThat(releaser.releaseStages(committer::isStageComplete)).containsExactly(1, 2);
    assertThat(fixture.listPaths("_exchange/")).isEmpty();
    assertThat(commitJob().rowCount()).isEqualTo(1);
  }

  @Test
  void keepsSourcesOfStageWithoutBatchesForItsDependents() {
    Committer committer = new Committer(job);
    committer.addFragment(stageBatch(job, 0, "event"));
    decideStage(job, 2, 0);
    assertThat(
            new ExchangeReleaser(job, stageIndex -> true).releaseStages(committer::isStageComplete))
        .isEmpty();
  }

  @Test
  void restartsLostStageOnceWithItsDependents() {
    Committer committer = new Committer(job);
    stageExchanges(job, committer);
    decideStage(job, 3, 2);
    committer.addFragment(stageBatch(job, 102, "old-0"));
    assertThat(job.isCurrent(job.restartStage(0, 102))).as("the consumer has a record").isTrue();

    JobState state = job.restartStage(0, 103);
    assertThat(job.restartStage(0, 103)).isEqualTo(state);
    assertThat(List.of(0, 1, 2, 3))
        .filteredOn(index -> job.isStageCurrent(index, state))
        .containsExactly(1);
    new ExchangeReleaser(job, stageIndex -> true).releaseReplacedStages(state);
    assertThat(fixture.listPaths("_exchange/"))
        .singleElement()
        .asString()
        .startsWith("_exchange/job/1-");

    Fragment zombieFragment = stageBatch(job, 103, "old-1");
    assertFailure(committer::commitJob, ErrorCode.CONFLICT, "restarted");
    Job restarted = loadJob();
    Committer successor = new Committer(restarted);
    stageExchanges(restarted, successor);
    decideStage(restarted, 3, 2);
    assertFailure(
        () -> successor.addFragment(zombieFragment), ErrorCode.INVALID_INPUT, "stageGeneration");
    stageBatch(restarted, 102, "new-0");
    stageBatch(restarted, 103, "new-1");
    successor.commitJob();
    assertThat(fixture.readRows()).containsExactly("new-0", "new-1");
  }

  @Test
  void publishesNothingOfReplacedPlan() {
    List<StageDefinition> stages =
        List.of(
            StageDefinition.ofFixed(List.of("a"), List.of(), true),
            StageDefinition.ofFixed(List.of("b"), List.of(), true));
    Job replaced = restartJob(stages);
    stageBatch(replaced, 0, "old-0");
    Job restarted = restartJob(stages);
    stageBatch(replaced, 1, "old-1");
    assertFailure(() -> new Committer(replaced).commitJob(), ErrorCode.CONFLICT);
    assertFailure(this::commitJob, ErrorCode.FRAGMENTS_MISSING, "0-1");
    stageBatch(restarted, 0, "new-0");
    stageBatch(restarted, 1, "new-1");
    commitJob();
    assertThat(fixture.readRows()).containsExactly("new-0", "new-1");
    JobOpener.OpenedJob repeated =
        new JobOpener(fixture.table)
            .restartJob(
                "job",
                Map.of(),
                head -> {
                  throw new AssertionError("A committed job was planned");
                });
    assertThat(repeated.state().status()).isEqualTo(JobState.Status.COMMITTED);
  }

  @Test
  void refusesInvalidGraphAndOlderWorker() {
    assertFailure(
        () -> restartJob(List.of(StageDefinition.ofFixed(List.of(), List.of(0), true))),
        ErrorCode.INVALID_INPUT,
        "earlier stages");
    assertFailure(
        () ->
            restartJob(
                List.of(StageDefinition.ofAdaptive(List.of(), Integer.MAX_VALUE, List.of(), true))),
        ErrorCode.INVALID_INPUT,
        "reservedBatchCount");
    assertThat(job.canRunOn(Job.SUPPORTED_FORMAT_VERSIONS)).isTrue();
    assertThat(job.canRunOn(Map.of())).isFalse();
  }

  private static void stageExchanges(Job target, Committer committer) {
    committer.addFragment(stageBatch(target, 0, "event"));
    committer.addFragment(stageBatch(target, 1, "rate"));
    decideStage(target, 2, 1);
    committer.addFragment(stageBatch(target, 2, "total"));
  }

  private static StageRecord decideStage(Job target, int stageIndex, int batchCount) {
    return target.createStageRecord(
        stageIndex, new StageRecord(batchCount, TextNode.valueOf("choice")));
  }

  private Job loadJob() {
    return Job.load(fixture.table, "job");
  }

  private CommitResult commitJob() {
    return new Committer(loadJob()).commitJob();
  }

  private Job restartJob(List<StageDefinition> stages) {
    return requireNonNull(
        new JobOpener(fixture.table)
            .restartJob(
                "job",
                Map.of(),
                head ->
                    new JobDefinition(
                        WriteMode.OVERWRITE,
                        SchemaAssigner.assignDefinition(
                            TestTable.SCHEMA, List.of(), WriteMode.OVERWRITE, head),
                        false,
                        true,
                        stages,
                        Json.MAPPER.createObjectNode(),
                        Map.of(),
                        Map.of()))
            .job());
  }
}
