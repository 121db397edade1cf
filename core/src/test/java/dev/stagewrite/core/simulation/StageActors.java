package dev.stagewrite.core.simulation;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.BaseFiles;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.Stage;
import dev.stagewrite.core.job.StageDefinition;
import dev.stagewrite.core.job.StageRecord;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.ExchangeReleaser;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;

/**
 * Runs the stages of one loaded job. No attempt reproduces another's output, so every record
 * carries its lineage: the plan, generations, stage records and attempts from which it was
 * computed.
 */
record StageActors(World world, Job job) {
  private static final int PARTITION_COUNT = 3;
  private static final int RESERVED_BATCH_COUNT = 5;
  // Every file has the same bytes, so any deduplication by content loses batches.
  private static final byte[] CONTENT = {42};

  /**
   * Returns a random graph of {@code stageCount} stages, of which at least the last is published.
   */
  static List<StageDefinition> drawStages(RandomGenerator random, int stageCount) {
    List<StageDefinition> stages = new ArrayList<>();
    for (int index = 0; index < stageCount; index++) {
      List<Integer> dependencies =
          IntStream.range(0, index)
              .filter(earlier -> !stages.get(earlier).isPublished() && random.nextInt(3) > 0)
              .boxed()
              .toList();
      boolean isPublished = index == stageCount - 1 || random.nextInt(6) == 0;
      stages.add(
          index > 0 && random.nextBoolean()
              ? StageDefinition.ofAdaptive(
                  List.of(), RESERVED_BATCH_COUNT, dependencies, isPublished)
              : StageDefinition.ofFixed(
                  Collections.nCopies(random.nextInt(4), Map.of()), dependencies, isPublished));
    }
    return stages;
  }

  /**
   * Decides and runs each stage in turn, without looking at whether the job still runs. Returns
   * false if it stopped at a missing input.
   */
  boolean runStages(IntPredicate shouldRun, Consumer<Fragment> listener) {
    for (int stageIndex = 0; stageIndex < job.getPlan().stages().size(); stageIndex++) {
      Stage stage = job.getPlan().stages().get(stageIndex);
      List<Optional<Fragment>> records =
          stage.dependencies().stream()
              .flatMap(dependency -> listBatches(dependency).stream())
              .map(index -> job.findFragment(index, null))
              .toList();
      if (records.contains(Optional.empty())) {
        return false;
      }
      List<Fragment> inputs = records.stream().map(Optional::orElseThrow).toList();
      Set<String> lineage =
          new TreeSet<>(
              Set.of(
                  "plan=" + job.getPlanId(),
                  "generation-" + stageIndex + "=" + job.getGeneration(stageIndex)));
      inputs.forEach(input -> addLineage(lineage, input.producer()));
      if (stage.batchCount() == null) {
        int batchCount = world.random().nextInt(3);
        StageRecord record =
            new StageRecord(
                batchCount, extendLineage(lineage, "batchCount-" + stageIndex + "=" + batchCount));
        addLineage(lineage, job.createStageRecord(stageIndex, record).producer());
      }
      List<Integer> batches = listBatches(stageIndex);
      Collections.rotate(batches, world.random().nextInt(4));
      for (int batchIndex : batches) {
        if (shouldRun.test(batchIndex)) {
          if (!readInputs(batchIndex, inputs)) {
            return false;
          }
          stageBatch(batchIndex, lineage).ifPresent(listener);
        }
      }
    }
    return true;
  }

  void releaseStages(Committer committer) {
    new ExchangeReleaser(job, StageModel::isReplicated).releaseStages(committer::isStageComplete);
  }

  private boolean readInputs(int batchIndex, List<Fragment> inputs) {
    for (Fragment input : inputs) {
      if (input.files().stream()
          .anyMatch(file -> job.getTable().getStore().headObject(file.location()).isEmpty())) {
        int lostStage = job.getPlan().getStageIndex(input.batchIndex());
        world.model().getStageModel().reportMissingData(job.getGeneration(lostStage));
        JobState state = job.restartStage(lostStage, batchIndex);
        new ExchangeReleaser(job, StageModel::isReplicated).releaseReplacedStages(state);
        return false;
      }
    }
    return true;
  }

  private Optional<Fragment> stageBatch(int batchIndex, Set<String> inputLineage) {
    Attempt attempt = job.startAttempt(batchIndex);
    if (job.getPlan().mode().isRewrite()) {
      rewritePartition(attempt);
    } else {
      for (int fileCount = new int[] {0, 1, 1, 2}[world.random().nextInt(4)];
          fileCount > 0;
          fileCount--) {
        writeFile(
            attempt,
            world.random().nextInt(PARTITION_COUNT),
            List.of(attempt.getId() + "/" + fileCount));
      }
    }
    Optional<Fragment> fragment =
        attempt.stageFragment(
            extendLineage(inputLineage, "attempt-" + batchIndex + "=" + attempt.getId()));
    world.model().getStageModel().injectLoss(job.getId(), world.random());
    return fragment;
  }

  private void rewritePartition(Attempt attempt) {
    WriteMode mode = job.getPlan().mode();
    List<String> removedRows = new ArrayList<>();
    for (String uri : BaseFiles.read(job).deleteFilesByDataFile().keySet()) {
      TableModel.WrittenFile file = world.model().getWrittenFile(Location.parse(uri));
      if (file.partition() == TableModel.REWRITTEN_PARTITION) {
        attempt.removeFile(Location.parse(uri), mode == WriteMode.COMPACT ? 0 : file.rows().size());
        removedRows.addAll(file.rows());
      }
    }
    List<String> rows = mode == WriteMode.COMPACT ? removedRows : List.of(attempt.getId());
    if (mode != WriteMode.DELETE && !rows.isEmpty()) {
      writeFile(attempt, TableModel.REWRITTEN_PARTITION, rows);
    }
  }

  private void writeFile(Attempt attempt, int partition, List<String> rows) {
    ByteBuffer value = Conversions.toByteBuffer(Types.IntegerType.get(), partition);
    FileMetrics metrics =
        new FileMetrics(
            rows.size(),
            List.of(value),
            List.of(new FileMetrics.Column(1, null, null, null, null, value, value)),
            List.of());
    world
        .model()
        .addWrittenFile(
            attempt.writeFile(Payload.of(CONTENT), metrics).location(),
            new TableModel.WrittenFile(attempt.getId(), partition, rows));
  }

  private List<Integer> listBatches(int stageIndex) {
    int firstIndex = job.getPlan().stages().get(stageIndex).firstBatchIndex();
    return new ArrayList<>(
        IntStream.range(firstIndex, firstIndex + job.findBatchCount(stageIndex).orElseThrow())
            .boxed()
            .toList());
  }

  private static void addLineage(Set<String> lineage, JsonNode entries) {
    entries.forEach(entry -> lineage.add(entry.textValue()));
  }

  private static JsonNode extendLineage(Set<String> lineage, String entry) {
    List<String> entries = new ArrayList<>(lineage);
    entries.add(entry);
    return Json.MAPPER.valueToTree(entries);
  }
}
