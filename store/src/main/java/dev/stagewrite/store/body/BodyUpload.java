package dev.stagewrite.store.body;

import dev.stagewrite.store.backend.CachePolicy;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.chunk.ByteBuffers;
import dev.stagewrite.store.chunk.ChunkPool;
import dev.stagewrite.store.chunk.ChunkWriter;
import dev.stagewrite.store.state.BodyId;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Streams one body to all replicas of its group, and succeeds once a majority has it on disk. A
 * replica that holds up the majority is dropped and later repairs its copy. Confined to the context
 * that created it.
 */
public final class BodyUpload {

  private static final long TICK_MILLIS = 50;

  /** The total time for which the majority waits for the last replica. */
  private static final int LAG_LIMIT_TICKS = 10;

  private static final int FINISH_LIMIT_TICKS = 40;
  private static final int STALL_LIMIT_TICKS = 400;

  private static final class Target {
    final int nodeIndex;
    final BodySink sink;
    int outstandingCount;
    boolean durable;

    Target(int nodeIndex, BodySink sink) {
      this.nodeIndex = nodeIndex;
      this.sink = sink;
    }
  }

  private final Vertx vertx;
  private final SlowNodes slowNodes;
  private final CachePolicy cachePolicy;
  private final List<Target> targets = new ArrayList<>();
  private final int majority;
  private final BlockChecksums checksums;
  private final ChunkWriter chunks;
  private final Promise<Void> result = Promise.promise();
  private final List<StoreException> failures = new ArrayList<>();
  private final long timerId;
  private @Nullable Promise<Void> capacity;
  private boolean finishing;
  private long appendedBytes;
  private int lagTicks;
  private int stallTicks;

  BodyUpload(
      BodyEnvironment environment,
      BodyId body,
      Map<Integer, BodySink> sinks,
      SlowNodes slowNodes,
      CachePolicy cachePolicy) {
    vertx = environment.vertx();
    checksums = new BlockChecksums(body);
    chunks = new ChunkWriter(this::sendChunk);
    this.slowNodes = slowNodes;
    this.cachePolicy = cachePolicy;
    sinks.forEach((nodeIndex, sink) -> targets.add(new Target(nodeIndex, sink)));
    majority = targets.size() / 2 + 1;
    timerId = vertx.setPeriodic(TICK_MILLIS, unused -> checkProgress());
  }

  /** Appends data, and completes when the replicas can take more. */
  public Future<Void> appendData(Buffer data) {
    if (result.future().isComplete()) {
      return result.future();
    }
    appendedBytes += data.length();
    checksums.addData(ByteBuffers.viewBytes(data));
    chunks.writeData(data);
    return capacity == null
        ? (result.future().failed() ? result.future() : Future.succeededFuture())
        : capacity.future();
  }

  /** Completes when a majority has the body on disk. */
  public Future<Void> finishUpload() {
    finishing = true;
    lagTicks = 0;
    chunks.writeBytes(checksums.finishTrailer());
    chunks.flushChunk();
    for (Target target : List.copyOf(targets)) {
      target
          .sink
          .finishFile()
          .onSuccess(
              unused -> {
                target.durable = true;
                stallTicks = 0;
                updateState();
              })
          .onFailure(failure -> dropTarget(target, failure));
    }
    return result.future();
  }

  public void abortUpload() {
    failUpload(Failures.createUnavailable("the upload was aborted"));
  }

  private Future<?> sendChunk(ByteBuffer chunk) {
    List<Future<Void>> writes = new ArrayList<>();
    for (Target target : List.copyOf(targets)) {
      target.outstandingCount++;
      writes.add(
          target
              .sink
              .writeChunk(chunk.duplicate())
              .onSuccess(
                  unused -> {
                    target.outstandingCount--;
                    stallTicks = 0;
                    updateState();
                  })
              .onFailure(failure -> dropTarget(target, failure)));
    }
    updateState();
    return Future.join(writes);
  }

  private boolean hasCapacity(Target target) {
    return target.outstandingCount < ChunkPool.getWindowChunkCount();
  }

  private void updateState() {
    if (countTargets(target -> target.durable) >= majority) {
      result.tryComplete();
    }
    if (countTargets(target -> !target.durable) == 0) {
      vertx.cancelTimer(timerId);
    }
    boolean blocked = !finishing && countTargets(target -> !hasCapacity(target)) > 0;
    Promise<Void> waiting = capacity;
    if (blocked && waiting == null) {
      capacity = Promise.promise();
    } else if (!blocked && waiting != null) {
      capacity = null;
      waiting.complete();
    }
  }

  private void checkProgress() {
    // The window may have grown.
    updateState();
    Predicate<Target> isCurrent = finishing ? target -> target.durable : this::hasCapacity;
    if (countTargets(isCurrent) < majority) {
      if (++stallTicks >= STALL_LIMIT_TICKS) {
        failUpload(
            Failures.createUnavailable(
                "a majority of replicas accepted no data for "
                    + STALL_LIMIT_TICKS * TICK_MILLIS
                    + " ms"));
      }
      return;
    }
    for (Target lagging : targets.stream().filter(isCurrent.negate()).toList()) {
      if (++lagTicks >= (finishing ? FINISH_LIMIT_TICKS : computeLagLimitTicks())) {
        slowNodes.markSlow(lagging.nodeIndex);
      }
      if (slowNodes.isSlow(lagging.nodeIndex)) {
        dropTarget(
            lagging, Failures.createUnavailable("node " + lagging.nodeIndex + " is too slow"));
      }
    }
  }

  /** Direct writes wait for the disk, so a healthy replica lags too. */
  private long computeLagLimitTicks() {
    return cachePolicy == CachePolicy.BYPASS
        ? LAG_LIMIT_TICKS + DirectWriter.computeAllowedMillis(appendedBytes) / TICK_MILLIS
        : LAG_LIMIT_TICKS;
  }

  private void dropTarget(Target target, Throwable failure) {
    if (!targets.remove(target)) {
      return;
    }
    target.sink.abortFile();
    failures.add(Failures.convertFailure(failure));
    if (targets.size() >= majority) {
      updateState();
    } else {
      failUpload(
          failures.stream()
              .filter(Failures::isDiskFull)
              .findFirst()
              .orElseGet(
                  () ->
                      Failures.combineFailures(
                          "cannot store the value on a majority of replicas: "
                              + failures.stream()
                                  .map(Throwable::getMessage)
                                  .collect(Collectors.joining("; ")),
                          failures)));
    }
  }

  private void failUpload(StoreException failure) {
    vertx.cancelTimer(timerId);
    List<Target> remaining = List.copyOf(targets);
    targets.clear();
    remaining.forEach(target -> target.sink.abortFile());
    Promise<Void> waiting = capacity;
    capacity = null;
    result.tryFail(failure);
    if (waiting != null) {
      waiting.fail(failure);
    }
  }

  private long countTargets(Predicate<Target> condition) {
    return targets.stream().filter(condition).count();
  }
}
