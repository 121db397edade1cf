package dev.stagewrite.core.job;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.TableDefinition;
import dev.stagewrite.core.table.TableHead;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * The stored, immutable header of a plan. {@link JobDefinition} describes the shared components.
 *
 * @param options the options that the user supplied, compared when the job id is opened again
 * @param baseVersion the table's version when the job was planned; 0 if it did not exist
 * @param base null if the table did not exist, and in a plan before format version 4
 * @param stages in topological order, with consecutive reserved index ranges from 0
 * @param rangeSize the number of consecutive batches that share a range record
 * @param chunkHashes the SHA-256 digest of each chunk of the batch inputs of all stages
 * @param rights those of the named user who opened the job, which limit all of its requests
 */
public record JobPlan(
    Map<String, String> options,
    WriteMode mode,
    TableDefinition definition,
    Map<String, String> properties,
    long baseVersion,
    @Nullable PlannedBase base,
    @Nullable Rewrite rewrite,
    boolean readsTable,
    boolean isDeterministic,
    List<Stage> stages,
    int rangeSize,
    int chunkSize,
    List<String> chunkHashes,
    JsonNode producer,
    @Nullable UserRights rights) {
  public static final RecordFormat<JobPlan> FORMAT =
      RecordFormat.of("plan", JobPlan.class).withVersion1Upgrade(JobPlan::upgradeVersion1);

  static final RecordFormat<JsonNode> CHUNK_FORMAT = RecordFormat.of("chunk", JsonNode.class);

  /**
   * Returns whether {@code snapshot}, which is null in an empty table, is the job's base. If the
   * plan has only its number, no other snapshot of {@code head} may have that number.
   */
  public boolean isBaseSnapshot(TableHead head, @Nullable Snapshot snapshot) {
    return base == null
        ? head.isOnlySnapshotOfVersion(snapshot, baseVersion)
        : Objects.equals(base.snapshotId(), snapshot == null ? null : snapshot.snapshotId());
  }

  /** Returns the number of batches in the stages that need no stage record. */
  public int batchCount() {
    return sumBatchCounts(stages.stream());
  }

  /** Returns the part of {@link #batchCount} that is not published. */
  public int intermediateBatchCount() {
    return sumBatchCounts(stages.stream().filter(stage -> !stage.isPublished()));
  }

  /** Returns the stage that reserves {@code batchIndex}; any other index is invalid input. */
  public int getStageIndex(int batchIndex) {
    int endIndex = 0;
    for (int stageIndex = 0; stageIndex < stages.size(); stageIndex++) {
      endIndex += stages.get(stageIndex).reservedBatchCount();
      if (batchIndex >= 0 && batchIndex < endIndex) {
        return stageIndex;
      }
    }
    throw StagewriteException.ofInvalidInput(
        "Batch index %d is out of range: the job has at most batchCount=%d", batchIndex, endIndex);
  }

  /** Returns whether the files of a batch enter the table. */
  public boolean isPublished(int batchIndex) {
    return stages.get(getStageIndex(batchIndex)).isPublished();
  }

  /** Returns whether the field at {@code path} is declared JSON once the job has committed. */
  public boolean isJsonColumn(String path) {
    String declaration = properties.get(TableProperties.JSON_COLUMN_PREFIX + path);
    return declaration == null
        ? base != null && base.jsonColumns().contains(path)
        : Boolean.parseBoolean(declaration);
  }

  /** Returns the stages that have {@code stageIndex} as a direct dependency. */
  public IntStream streamDependents(int stageIndex) {
    return IntStream.range(stageIndex + 1, stages.size())
        .filter(index -> stages.get(index).dependencies().contains(stageIndex));
  }

  /** Returns the index of a stage's batch description in the concatenation of all chunks. */
  int getInputIndex(int stageIndex, int offset) {
    return stages.stream().limit(stageIndex).mapToInt(Stage::inputCount).sum() + offset;
  }

  private static int sumBatchCounts(Stream<Stage> stages) {
    return stages.mapToInt(stage -> Objects.requireNonNullElse(stage.batchCount(), 0)).sum();
  }

  private static void upgradeVersion1(ObjectNode plan) {
    int mapCount = plan.required("intermediateBatchCount").intValue();
    int resultCount = plan.required("batchCount").intValue() - mapCount;
    plan.putObject("properties");
    plan.remove(List.of("batchCount", "intermediateBatchCount"));
    plan.set(
        "stages",
        Json.MAPPER.valueToTree(
            mapCount == 0
                ? List.of(new Stage(0, resultCount, resultCount, resultCount, List.of(), true))
                : List.of(
                    new Stage(0, mapCount, mapCount, mapCount, List.of(), false),
                    new Stage(mapCount, resultCount, resultCount, resultCount, List.of(0), true))));
  }
}
