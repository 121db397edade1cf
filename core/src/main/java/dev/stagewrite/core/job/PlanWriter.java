package dev.stagewrite.core.job;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.CatalogPointer;
import dev.stagewrite.core.table.CheckScope;
import dev.stagewrite.core.table.StoredChecks;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Validates a job's definition, and stores it under a new plan id (rule 1). */
record PlanWriter(Table table, int rangeSize) {
  private static final int CHUNK_SIZE = 1000;

  /** A stored plan that no state names yet. */
  record WrittenPlan(String id, String hash, JobPlan plan, @Nullable String tableUuid) {}

  static int checkBatchCount(int batchCount) {
    if (batchCount < 0 || batchCount > JobOpener.MAXIMUM_BATCH_COUNT) {
      throw StagewriteException.ofInvalidInput(
          "The job has batchCount=%d; expected 0 to the limit of %d",
          batchCount, JobOpener.MAXIMUM_BATCH_COUNT);
    }
    return batchCount;
  }

  WrittenPlan writePlan(
      String jobId,
      Map<String, String> options,
      JobDefinition definition,
      Optional<TableHead> head) {
    Map<String, String> statedProperties = new TreeMap<>(definition.properties());
    statedProperties.keySet().removeIf(key -> key.startsWith(StoredChecks.SCOPE_PROPERTY_PREFIX));
    TableProperties.checkChanges(statedProperties);
    TableProperties.checkFormatVersion(definition.definition(), definition.properties());
    Rewrite rewrite = definition.rewrite();
    if (definition.mode().isRewrite() != (rewrite != null)) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' has mode=%s, which does not go with rewrite=%s",
          jobId, definition.mode().getOptionValue(), rewrite);
    }
    List<Stage> stages = reserveIndexes(definition.stages());
    List<?> inputs = definition.batchInputs();
    checkBatchCount(inputs.size());
    String tableUuid =
        table.getPointer() instanceof CatalogPointer catalog
            ? catalog.prepareTable(
                head,
                definition.definition().parseSpec(),
                TableProperties.getFormatVersion(definition.properties()))
            : null;
    String planId = table.getEnvironment().generateUuid();
    Location prefix = table.getLayout().getPlanPrefix(jobId, planId);
    Parallelism parallelism = table.getEnvironment().parallelism();
    // These are written together with the header, so a small job takes one round trip.
    Map<Location, Payload> lastFiles = new ConcurrentSkipListMap<>();
    definition
        .attachments()
        .forEach(
            (name, payload) -> lastFiles.put(Job.getAttachmentLocation(prefix, name), payload));
    if (rewrite != null) {
      BaseFiles baseFiles =
          BaseFiles.of(
              BaseFiles.scanFiles(
                  table, head.orElse(null), rewrite, definition.definition().parseSpec().schema()));
      lastFiles.put(
          prefix.resolve(BaseFiles.OBJECT_NAME),
          Payload.of(BaseFiles.FORMAT.encodeRecord(baseFiles)));
    }
    List<String> chunkHashes =
        parallelism.map(
            IntStream.range(0, (inputs.size() + CHUNK_SIZE - 1) / CHUNK_SIZE).boxed().toList(),
            chunkIndex -> {
              byte[] content =
                  JobPlan.CHUNK_FORMAT.encodeRecord(
                      Json.MAPPER
                          .getNodeFactory()
                          .pojoNode(
                              inputs.subList(
                                  chunkIndex * CHUNK_SIZE,
                                  Math.min(inputs.size(), (chunkIndex + 1) * CHUNK_SIZE))));
              Location location = Job.getChunkLocation(prefix, chunkIndex);
              if (chunkIndex == 0) {
                lastFiles.put(location, Payload.of(content));
              } else {
                table.writeFile(location, content);
              }
              return Digests.computeSha256(content);
            });
    JobPlan plan =
        new JobPlan(
            new TreeMap<>(options),
            definition.mode(),
            definition.definition(),
            StoredChecks.recordUser(
                head.map(TableHead::metadata).orElse(null),
                TableProperties.addCheckScopes(
                    head,
                    definition.properties(),
                    definition.mode(),
                    CheckScope.of(table.getLocation().getName(), List.of())),
                UserRights.findName(table.getEnvironment().getRights())),
            head.map(TableHead::getCurrentVersion).orElse(0L),
            head.map(found -> PlannedBase.of(found.metadata(), definition.definition()))
                .orElse(null),
            rewrite,
            definition.readsTable(),
            definition.isDeterministic(),
            stages,
            rangeSize,
            CHUNK_SIZE,
            chunkHashes,
            definition.producer(),
            table.getEnvironment().getRights());
    byte[] header = JobPlan.FORMAT.encodeRecord(plan);
    lastFiles.put(Job.getHeaderLocation(prefix), Payload.of(header));
    parallelism.forEach(
        List.copyOf(lastFiles.entrySet()),
        file -> table.getStore().putObject(file.getKey(), file.getValue(), WriteCondition.NONE));
    return new WrittenPlan(planId, Digests.computeSha256(header), plan, tableUuid);
  }

  private static List<Stage> reserveIndexes(List<StageDefinition> definitions) {
    List<Stage> stages = new ArrayList<>();
    int firstIndex = 0;
    for (StageDefinition stage : definitions) {
      int reservedCount = stage.reservedBatchCount();
      Integer batchCount = stage.batchCount();
      if (reservedCount < (batchCount == null ? 0 : checkBatchCount(batchCount))
          || reservedCount > JobOpener.MAXIMUM_RESERVED_BATCH_COUNT - firstIndex) {
        throw StagewriteException.ofInvalidInput(
            "Stage %d has reservedBatchCount=%d; expected at least its batchCount=%s, and at most %d in all stages",
            stages.size(), reservedCount, batchCount, JobOpener.MAXIMUM_RESERVED_BATCH_COUNT);
      }
      if (!stage.dependencies().stream().allMatch(index -> index >= 0 && index < stages.size())) {
        throw StagewriteException.ofInvalidInput(
            "Stage %d has dependencies=%s; expected only earlier stages",
            stages.size(), stage.dependencies());
      }
      stages.add(
          new Stage(
              firstIndex,
              reservedCount,
              batchCount,
              stage.batchInputs().size(),
              stage.dependencies(),
              stage.isPublished()));
      firstIndex += reservedCount;
    }
    return List.copyOf(stages);
  }
}
