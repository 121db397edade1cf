package dev.stagewrite.cluster.coordinator;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.scheduling.BatchInputs;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.Stage;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one stage of a large plan ahead of the scheduler, so that assignments can carry their
 * inputs. Consecutive batches go to different workers, each of which would otherwise download every
 * chunk of the plan. Thread-safe.
 */
final class BatchInputCache implements BatchInputs {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchInputCache.class);
  private static final int PREFETCHED_CHUNK_COUNT = 4;
  private static final int RETAINED_CHUNK_COUNT = 8;
  private final Job job;
  private final Stage stage;
  private final int chunkSize;
  private final int chunkCount;

  /** The JSON text of the stage's inputs, in chunks. A chunk that could not be read is empty. */
  private final NavigableMap<Integer, CompletableFuture<List<String>>> chunks = new TreeMap<>();

  private BatchInputCache(Job job, Stage stage) {
    this.job = job;
    this.stage = stage;
    this.chunkSize = job.getPlan().chunkSize();
    this.chunkCount = (stage.inputCount() + chunkSize - 1) / chunkSize;
  }

  /** Returns the inputs of a stage. The workers read a plan of one chunk themselves. */
  static BatchInputs of(Job job, int stageIndex) {
    return job.getPlan().chunkHashes().size() > 1
        ? new BatchInputCache(job, job.getPlan().stages().get(stageIndex))
        : BatchInputs.NONE;
  }

  @Override
  public synchronized boolean prepareInput(int batchIndex) {
    int offset = batchIndex - stage.firstBatchIndex();
    if (offset >= stage.inputCount()) {
      return true;
    }
    int chunkIndex = offset / chunkSize;
    for (int next = chunkIndex;
        next < Math.min(chunkCount, chunkIndex + PREFETCHED_CHUNK_COUNT);
        next++) {
      chunks.computeIfAbsent(
          next,
          index ->
              CompletableFuture.supplyAsync(
                  () -> readChunk(index),
                  job.getTable().getEnvironment().parallelism().executor()));
    }
    chunks.headMap(chunkIndex - RETAINED_CHUNK_COUNT).clear();
    return requireNonNull(chunks.get(chunkIndex)).isDone();
  }

  @Override
  public synchronized @Nullable String findInput(int batchIndex) {
    int offset = batchIndex - stage.firstBatchIndex();
    CompletableFuture<List<String>> chunk = chunks.get(offset / chunkSize);
    List<String> inputs = chunk == null ? List.of() : chunk.getNow(List.of());
    return offset % chunkSize < inputs.size() ? inputs.get(offset % chunkSize) : null;
  }

  private List<String> readChunk(int chunkIndex) {
    try {
      return IntStream.range(
              chunkIndex * chunkSize, Math.min(stage.inputCount(), (chunkIndex + 1) * chunkSize))
          .mapToObj(
              offset ->
                  job.readBatchInput(stage.firstBatchIndex() + offset, JsonNode.class).toString())
          .toList();
    } catch (RuntimeException | Error e) {
      LOGGER.warn(
          "table={} job={} chunk={} of the plan is left to the workers: {}",
          job.getTable().getLocation(),
          job.getId(),
          chunkIndex,
          Failure.of(e).toSingleLine());
      return List.of();
    }
  }
}
