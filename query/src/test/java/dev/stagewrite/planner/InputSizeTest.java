package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.StageDefinition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchInput;
import dev.stagewrite.plan.BatchTiling;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.KeyRange;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.Session;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Covers the planning steps that only large inputs select, with default options. */
class InputSizeTest extends QueryTestBase {
  /** The call with DISTINCT has no partial phase, so the planner prefers key ranges. */
  private static final String COUNTS_SQL =
      "SELECT k, count(*) // count(DISTINCT k) AS row_count FROM e GROUP BY k";

  private static final List<String> QUERIES =
      List.of(
          COUNTS_SQL,
          "SELECT k FROM e WHERE k % 3 = 0",
          "SELECT k % 1000 AS bucket, count(*) AS row_count FROM e GROUP BY 1",
          "SELECT k, row_number() OVER (PARTITION BY k) AS number FROM e",
          "SELECT a.k, count(*) AS row_count FROM e a JOIN e b ON a.k = b.k GROUP BY 1",
          COUNTS_SQL + " ORDER BY row_count");

  static IntStream listSeeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void planReadsEveryRowOnce(int seed) {
    Random random = new Random(1_000_003L * seed);
    int slotCount = (int) Math.pow(6000, random.nextDouble());
    // Every other case has the 4 to 24 batches for each slot at which most thresholds lie.
    double sizeBytes =
        switch (seed % 20) {
          case 0 -> 4e13;
          case 2, 4, 6, 8, 10, 12, 14, 16, 18 -> 1e6 * Math.pow(4e6, random.nextDouble());
          default -> slotCount * 1.6e8 * (4 + 20 * random.nextDouble());
        };
    int groupsPerFile = 1 + random.nextInt(8);
    long groupBytes = (long) Math.min(sizeBytes, Math.max(sizeBytes / 400_000, 1e7));
    SyntheticInput input =
        new SyntheticInput(
            (int) Math.ceil(sizeBytes / groupBytes / groupsPerFile),
            groupsPerFile,
            groupBytes,
            (int) (groupBytes / (20 + random.nextInt(20)) / SyntheticInput.KEYS_PER_GROUP));
    QueryRequest request = createRequest(QUERIES.get(random.nextInt(QUERIES.size())));
    JobDefinition definition = defineJob(input, request, slotCount);
    List<StagePlan> stages = QueryPlan.parsePlan(definition.producer()).stages();
    assertThat(stages).anyMatch(stage -> !stage.listScans().isEmpty());
    for (int index = 0; index < stages.size(); index++) {
      for (ScanSource scan : stages.get(index).listScans()) {
        if (scan.mode() == ReadMode.SPLIT && stages.get(index).kind() != StageKind.SAMPLE) {
          assertReadOnce(input, scan, definition.stages().get(index));
        }
      }
    }
  }

  /** Marks each run of equal keys that a batch reads, without using {@link BatchTiling}. */
  private static void assertReadOnce(SyntheticInput input, ScanSource scan, StageDefinition stage) {
    BitSet runs = new BitSet();
    int readCount = 0;
    for (Object batch : stage.batchInputs()) {
      BatchInput split = ((BatchDescription) batch).splits().get(scan.viewName());
      for (InputFile file : split == null ? List.<InputFile>of() : split.files()) {
        int firstGroup = SyntheticInput.getFileIndex(file.location()) * input.groupsPerFile();
        for (int group = 0; group < input.groupsPerFile(); group++) {
          for (int run = 0; run < SyntheticInput.KEYS_PER_GROUP; run++) {
            if (file.selectsRowGroup(group, input.getGroupOffset(group))
                && selectsKey(split, SyntheticInput.getKey(firstGroup + group, run))) {
              runs.set((firstGroup + group) * SyntheticInput.KEYS_PER_GROUP + run);
              readCount++;
            }
          }
        }
      }
    }
    assertThat(List.of(runs.cardinality(), readCount))
        .as("distinct and all runs read of %s", input)
        .containsOnly(input.getGroupCount() * SyntheticInput.KEYS_PER_GROUP);
  }

  private static boolean selectsKey(BatchInput split, long key) {
    KeyRange range = split.keyRange();
    return range == null
        || ((range.lowerBound() == null || key >= range.lowerBound())
            && (range.upperBound() == null || key < range.upperBound()));
  }

  @ParameterizedTest
  @CsvSource({"4, 28", "4, 39", "6, 44"})
  void combinedKeyRangesPublishEveryGroupOnce(int slotCount, int fileCount) {
    SyntheticInput input = new SyntheticInput(fileCount, 10, 10_000_000, 80_000);
    QueryRequest request = createRequest(COUNTS_SQL);
    Job job = openJob(input, request, defineJob(input, request, slotCount));
    fixture.runJob(job, 1);
    long lastKey = SyntheticInput.getKey(input.getGroupCount(), 0);
    fixture.assertSameRows(
        job.getTable(),
        "SELECT k, 80000 * if(k %% 4 = 0 AND k NOT IN (0, %d), 2, 1) FROM range(%d) t(k)"
            .formatted(lastKey, lastKey + 1));
  }

  /** The input has 40 TB, and its keys do not order it. */
  @Test
  void plansForHotKeysFitTheReservedBatchIndexes() {
    SyntheticInput input = new SyntheticInput(4_000, 10, 1_000_000_000, 8_000_000);
    String calls =
        "sum(padding) OVER (PARTITION BY k % #1000000007 ORDER BY k) + lag(k) OVER (PARTITION BY k % #1000000007 ORDER BY padding)";
    String sql =
        "SELECT ("
            + calls.replace("#", "1")
            + " + "
            + calls.replace("#", "2")
            + ")::BIGINT AS n, padding FROM e";
    List<StageDefinition> stages = defineJob(input, createRequest(sql), 4800).stages();
    assertThat(stages).hasSizeGreaterThan(20);
    assertThat(stages.stream().mapToLong(StageDefinition::reservedBatchCount).sum())
        .isLessThan(JobOpener.MAXIMUM_RESERVED_BATCH_COUNT / 2);
  }

  @Test
  void manyLargeStagesShareTheReservedBatchIndexes() {
    SyntheticInput input = new SyntheticInput(4_000, 10, 1_000_000_000, 8_000_000);
    String medians =
        IntStream.range(1, 9)
            .mapToObj(index -> "median(padding + k %% %d) AS m%1$d".formatted(index))
            .collect(Collectors.joining(", ", "SELECT ", " FROM e"));
    List<StageDefinition> stages = defineJob(input, createRequest(medians), 4800).stages();
    assertThat(stages.stream().mapToLong(StageDefinition::reservedBatchCount).sum())
        .isBetween(
            JobOpener.MAXIMUM_RESERVED_BATCH_COUNT / 4L,
            (long) JobOpener.MAXIMUM_RESERVED_BATCH_COUNT);
  }

  @Test
  void storedPlanWithoutOneKeyRangeIsRefused() {
    SyntheticInput input = new SyntheticInput(28, 10, 10_000_000, 80_000);
    QueryRequest request = createRequest(COUNTS_SQL);
    JobDefinition complete = defineJob(input, request, 4);
    JobStages.checkTiling(openJob(input, createRequest(COUNTS_SQL), complete));
    List<?> batches = complete.stages().get(0).batchInputs();
    Job job =
        openJob(
            input,
            request,
            new JobDefinition(
                complete.mode(),
                complete.definition(),
                false,
                true,
                0,
                Json.MAPPER.valueToTree(QueryPlan.parsePlan(complete.producer())),
                batches.subList(1, batches.size()),
                Map.of()));
    assertThatThrownBy(
            () ->
                QueryJobOpener.openJob(
                    job.getTable().getEnvironment(), request, false, head -> complete))
        .hasMessageContainingAll("exactly once", "--restart")
        .isInstanceOfSatisfying(
            StagewriteException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_INPUT));
  }

  private QueryRequest createRequest(String sql) {
    return fixture.createRequest(sql).withBatchSizeBytes(null);
  }

  private Environment createEnvironment(SyntheticInput input) {
    return Environment.of(input.wrapStore(fixture.getStore()));
  }

  private JobDefinition defineJob(SyntheticInput input, QueryRequest request, int slotCount) {
    return new QueryPlanner(createEnvironment(input), slotCount)
        .defineQuery(request, new Session("UTC", 0), Map.of("e", input));
  }

  private Job openJob(SyntheticInput input, QueryRequest request, JobDefinition definition) {
    return requireNonNull(
        new JobOpener(Table.at(createEnvironment(input), request.table()))
            .openDerivedJob(request.jobId(), request.toOptions(), head -> definition)
            .job());
  }
}
