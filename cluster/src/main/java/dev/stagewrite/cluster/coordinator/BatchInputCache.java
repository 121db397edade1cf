package dev.stagewrite.cluster.coordinator;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.scheduling.BatchInputs;
import dev.stagewrite.core.job.Job;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a large plan ahead of the scheduler, so that assignments can carry their inputs.
 * Consecutive batches go to different workers, each of which would otherwise download every chunk
 * of the plan. Thread-safe.
 */
final class BatchInputCache implements BatchInputs {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchInputCache.class);
  private static final int PREFETCHED_CHUNK_COUNT = 4;
  private static final int RETAINED_CHUNK_COUNT = 8;
  private final Job job;
  private final int chunkSize;
  private final int chunkCount;

  /** The JSON text of each input, by chunk index. A chunk that could not be read is empty. */
  private final NavigableMap<Integer, CompletableFuture<List<String>>> chunks = new TreeMap<>();

  private BatchInputCache(Job job) {
    this.job = job;
    this.chunkSize = job.getPlan().chunkSize();
    this.chunkCount = job.getPlan().chunkHashes().size();
  }

  /** Returns the inputs of a job. The workers read a plan of one chunk themselves. */
  static BatchInputs of(Job job) {
    return job.getPlan().chunkHashes().size() > 1 ? new BatchInputCache(job) : BatchInputs.NONE;
  }

  @Override
  public synchronized boolean prepareInput(int batchIndex) {
    int chunkIndex = batchIndex / chunkSize;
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
    CompletableFuture<List<String>> chunk = chunks.get(batchIndex / chunkSize);
    List<String> inputs = chunk == null ? List.of() : chunk.getNow(List.of());
    return inputs.isEmpty() ? null : inputs.get(batchIndex % chunkSize);
  }

  private List<String> readChunk(int chunkIndex) {
    try {
      return IntStream.range(
              chunkIndex * chunkSize,
              Math.min(job.getPlan().batchCount(), (chunkIndex + 1) * chunkSize))
          .mapToObj(index -> job.readBatchInput(index, JsonNode.class).toString())
          .toList();
    } catch (RuntimeException | Error e) {
      LOGGER.warn(
          "job={} chunk={} of the plan is left to the workers: {}",
          job.getId(),
          chunkIndex,
          Failure.of(e).toSingleLine());
      return List.of();
    }
  }
}
