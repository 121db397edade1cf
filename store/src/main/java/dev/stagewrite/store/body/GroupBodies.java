package dev.stagewrite.store.body;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.store.backend.CachePolicy;
import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.WriteHints;
import dev.stagewrite.store.chunk.ChunkPool;
import dev.stagewrite.store.chunk.ChunkReceiver;
import dev.stagewrite.store.chunk.ChunkWriter;
import dev.stagewrite.store.peer.HedgedCaller;
import dev.stagewrite.store.peer.MessageChecksum;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.peer.TimeSource;
import dev.stagewrite.store.state.BodyId;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.streams.WriteStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads the bodies of one group, wherever its replicas are. Methods are called on a
 * context and do not block.
 */
public final class GroupBodies {
  /** A range is verified before its first byte is sent, so longer ranges are sent in segments. */
  private static final long ZERO_COPY_LIMIT_BYTES = 256L << 20;

  /** The extra disk request of a direct write does not pay for a smaller body. */
  private static final long BYPASS_MINIMUM_BYTES = 2 << 20;

  private static final long HEDGE_DELAY_MILLIS = 500;
  private static final long READ_TIMEOUT_MILLIS = 20_000;
  private static final long QUEUE_TIMEOUT_MILLIS = 1000;
  private static final long REFUSAL_RETRY_DELAY_MILLIS = 100;
  private static final int REFUSAL_RETRY_COUNT = 40;
  private static final int MAXIMUM_LOST_SEGMENT_COUNT = 256;

  private final BodyEnvironment environment;
  private final int groupIndex;
  private final @Nullable BodyFiles files;
  private final @Nullable HedgedCaller peerCaller;
  private final HolderMonitor holderMonitor;
  private final SenderMonitor senderMonitor;
  private final SlowNodes slowNodes = new SlowNodes();

  /** The latest segments of which no replica had an intact copy. */
  private final Deque<BodyRange> lostSegments = new ConcurrentLinkedDeque<>();

  /** {@code files} is null if this node is no member of the group. */
  public GroupBodies(BodyEnvironment environment, int groupIndex, @Nullable BodyFiles files) {
    this.environment = environment;
    this.groupIndex = groupIndex;
    this.files = files;
    TimeSource time = TimeSource.of(environment.vertx());
    holderMonitor = new HolderMonitor(time);
    senderMonitor = new SenderMonitor(environment);
    List<Integer> peers = new ArrayList<>(environment.topology().getOtherMembers(groupIndex));
    // Different nodes prefer different replicas.
    Collections.rotate(peers, environment.topology().nodeIndex());
    peerCaller = peers.isEmpty() ? null : new HedgedCaller(time, peers, HEDGE_DELAY_MILLIS);
  }

  /**
   * Gives a new body its checksum mask and, for a single copy, its holder. A store without an id
   * may have nodes that know neither.
   */
  public BodyId placeBody(BodyId body, WriteHints hints) {
    if (!environment.directory().hasStoreId()) {
      return body;
    }
    ThreadLocalRandom random = ThreadLocalRandom.current();
    List<Integer> members = environment.topology().getMembers(groupIndex);
    Integer holderIndex =
        files != null
            ? environment.topology().nodeIndex()
            : members.get(random.nextInt(members.size()));
    return new BodyId(
        body.nodeIndex(),
        body.epoch(),
        body.number(),
        body.sizeBytes(),
        random.nextInt(1, BodyId.CHECKSUM_MASK_LIMIT),
        hints.isSingleCopy() ? holderIndex : null);
  }

  private boolean isLocal(BodyId body) {
    Integer holderIndex = body.holderIndex();
    return files != null
        && (holderIndex == null || holderIndex == environment.topology().nodeIndex());
  }

  public BodyUpload startUpload(BodyId body, WriteHints requestedHints) {
    WriteHints hints =
        body.sizeBytes() < BYPASS_MINIMUM_BYTES
            ? requestedHints.withCachePolicy(CachePolicy.KEEP)
            : requestedHints;
    Map<Integer, BodySink> sinks = new LinkedHashMap<>();
    Integer holderIndex = body.holderIndex();
    for (int member :
        holderIndex == null
            ? environment.topology().getMembers(groupIndex)
            : List.of(holderIndex)) {
      sinks.put(
          member,
          member == environment.topology().nodeIndex()
              ? createLocalSink(body, hints)
              : environment
                  .arrivalMonitor()
                  .monitorSink(
                      new RemoteSink(environment.client(), member, groupIndex, body, hints),
                      body.sizeBytes(),
                      /* isLocal= */ false));
    }
    return new BodyUpload(environment, body, sinks, slowNodes, hints.cachePolicy());
  }

  private BodySink createLocalSink(BodyId body, WriteHints hints) {
    return environment
        .arrivalMonitor()
        .monitorSink(
            new LocalSink(
                environment.writeQueue(),
                environment.directory(),
                requireNonNull(files),
                body,
                hints),
            body.sizeBytes(),
            /* isLocal= */ true);
  }

  /** Stores the file that another node's upload sends, and completes when it is durable. */
  public Future<Void> receiveFile(BodyId body, HttpServerRequest request) {
    return environment
        .uploadLimiter()
        .admitRequest(
            () ->
                senderMonitor.monitorUpload(
                    body.nodeIndex(), request, receiveAdmittedFile(body, request)))
        .onFailure(failure -> ChunkReceiver.discardBody(request));
  }

  private Future<Void> receiveAdmittedFile(BodyId body, HttpServerRequest request) {
    BodySink sink = createLocalSink(body, WriteHints.parseHeaders(request.headers()));
    Promise<Void> result = Promise.promise();
    AtomicInteger outstandingCount = new AtomicInteger();
    ChunkWriter chunks =
        new ChunkWriter(
            chunk -> {
              if (outstandingCount.incrementAndGet() >= ChunkPool.getWindowChunkCount()) {
                ChunkReceiver.pauseRequest(request);
              }
              return sink.writeChunk(chunk)
                  .onFailure(result::tryFail)
                  .onComplete(
                      unused -> {
                        if (outstandingCount.decrementAndGet() < ChunkPool.getWindowChunkCount()) {
                          ChunkReceiver.resumeRequest(request);
                        }
                      });
            });
    ChunkReceiver.enableChunks(request.handler(chunks::writeData));
    // A complete body whose sender has disconnected is still stored, unless the disk is behind.
    request
        .response()
        .closeHandler(
            unused -> {
              if (environment.writeQueue().isCongested()) {
                result.tryFail(Failures.createUnavailable("the sender has disconnected"));
              }
            });
    request
        .end()
        .compose(
            unused -> {
              chunks.flushChunk();
              return sink.finishFile();
            })
        .onSuccess(result::tryComplete)
        .onFailure(result::tryFail);
    return result.future().onFailure(failure -> sink.abortFile());
  }

  /**
   * Sends a range of the local copy without copying it, or fails before it has written anything.
   */
  public Future<Void> sendLocalRange(BodyRange range, HttpServerRequest request) {
    return environment
        .downloadLimiter()
        .admitDownload(request, () -> sendAdmittedRange(range, request.response()));
  }

  private Future<Void> sendAdmittedRange(BodyRange range, HttpServerResponse response) {
    // The checksum covers the very bytes that matched the stored checksums.
    CRC32C checksum = new CRC32C();
    return openLocalRange(range, response, checksum::update)
        .compose(
            channel -> {
              MessageChecksum.addHeader(response.headers(), checksum);
              return sendFile(channel, range, response);
            });
  }

  /**
   * Serves {@link PeerOperation#GET_TRAILER_CHECKSUM}. It does not use the read executor, whose
   * threads wait for this call on other nodes.
   */
  public Future<Buffer> readTrailerChecksum(BodyId body) {
    return environment
        .vertx()
        .executeBlocking(() -> requireNonNull(files).readTrailerChecksum(body), false)
        .map(checksum -> Buffer.buffer(Long.BYTES).appendLong(checksum));
  }

  /**
   * Writes a range to {@code output} and ends it. Bytes come from any replica whose checksums are
   * right.
   */
  public Future<Void> sendRange(BodyRange range, WriteStream<Buffer> output) {
    if (range.length() == 0) {
      return output.end();
    }
    // A response that has begun can only be cut off, so the client's retry must fail before it
    // begins.
    for (BodyRange lost : lostSegments) {
      if (range.contains(lost)) {
        return readSegment(lost)
            .compose(
                unused -> {
                  lostSegments.remove(lost);
                  return sendRange(range, output);
                });
      }
    }
    if (files != null
        && output instanceof HttpServerResponse response
        && claimDirectRead(files, range)) {
      return DirectTransfer.sendRange(environment.readExecutor(), files, range, response)
          .andThen(unused -> environment.directReadPermits().release())
          .compose(
              remainder ->
                  remainder.length() == 0 ? output.end() : sendSegments(remainder, output));
    }
    if (isLocal(range.body())
        && range.length() <= ZERO_COPY_LIMIT_BYTES
        && output instanceof HttpServerResponse response) {
      return openLocalRange(range, response, bytes -> {})
          .compose(
              channel -> sendFile(channel, range, response),
              failure ->
                  Failures.isOverloaded(failure) || response.closed()
                      ? Future.failedFuture(failure)
                      : sendSegments(range, output));
    }
    return sendSegments(range, output);
  }

  /** Returns whether {@code range} should use direct I/O, and then holds a permit for it. */
  private boolean claimDirectRead(BodyFiles local, BodyRange range) {
    if (!environment.directReadPermits().tryAcquire()) {
      return false;
    }
    boolean isDirect = local.getUncachedBodies().claimDirectRead(range);
    if (!isDirect) {
      environment.directReadPermits().release();
    }
    return isDirect;
  }

  /** Does no work for a client that has disconnected, or that is about to time out. */
  private Future<FileChannel> openLocalRange(
      BodyRange range, HttpServerResponse response, Consumer<ByteBuffer> consumer) {
    long startNanos = System.nanoTime();
    return environment
        .readExecutor()
        .executeBlocking(
            () -> {
              requireConnected(response);
              long waitMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
              if (waitMillis > QUEUE_TIMEOUT_MILLIS) {
                throw Failures.createOverloaded(
                    "the read waited " + waitMillis + " ms for the disk");
              }
              return requireNonNull(files)
                  .openVerified(range, consumer.andThen(bytes -> requireConnected(response)));
            },
            false);
  }

  private static void requireConnected(HttpServerResponse response) {
    if (response.closed()) {
      throw Failures.createUnavailable("the client has disconnected");
    }
  }

  private static Future<Void> sendFile(
      FileChannel channel, BodyRange range, HttpServerResponse response) {
    return Future.succeededFuture()
        .compose(unused -> response.sendFile(channel, range.offset(), range.length()))
        .andThen(
            unused -> {
              try {
                channel.close();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  private Future<Void> sendSegments(BodyRange range, WriteStream<Buffer> output) {
    return environment
        .segmentLimiter()
        .admitRead(
            range.length(),
            segmentBytes -> {
              Promise<Void> result = Promise.promise();
              sendNextSegment(
                  readSegment(range.takeSegment(segmentBytes)),
                  range.skipSegment(segmentBytes),
                  segmentBytes,
                  output,
                  result);
              return result.future();
            });
  }

  /** Writes {@code segment} while the first segment of {@code remainder} is being read. */
  private void sendNextSegment(
      Future<Buffer> segment,
      BodyRange remainder,
      int segmentBytes,
      WriteStream<Buffer> output,
      Promise<Void> result) {
    if (remainder.length() == 0) {
      segment.compose(output::end).onComplete(result);
    } else {
      Future<Buffer> next =
          readLaterSegment(
              remainder.takeSegment(segmentBytes), result.future(), REFUSAL_RETRY_COUNT);
      segment
          .compose(output::write)
          .onSuccess(
              unused ->
                  sendNextSegment(
                      next, remainder.skipSegment(segmentBytes), segmentBytes, output, result))
          .onFailure(result::fail);
    }
  }

  /** Repeats a refused read, because a failure would waste the bytes of {@code transfer}. */
  private Future<Buffer> readLaterSegment(BodyRange segment, Future<?> transfer, int retryCount) {
    return readSegment(segment)
        .recover(
            failure ->
                Failures.isOverloaded(failure) && retryCount > 0 && !transfer.isComplete()
                    ? environment
                        .vertx()
                        .timer(REFUSAL_RETRY_DELAY_MILLIS)
                        .compose(unused -> readLaterSegment(segment, transfer, retryCount - 1))
                    : Future.failedFuture(failure));
  }

  private Future<Buffer> readFromPeer(
      int peer, BodyRange segment, Future<?> cancellation, Runnable progressListener) {
    return environment
        .client()
        .callPeerUntil(
            cancellation,
            progressListener,
            peer,
            PeerOperation.READ_BODY,
            groupIndex,
            Codec.encodeBuffer(segment));
  }

  /** Reads a segment from the local copy, or else from a peer. */
  Future<Buffer> readSegment(BodyRange segment) {
    return readSegment(segment, false);
  }

  /** Like {@link #readSegment}, but an error of the local copy counts as its loss. */
  Future<Buffer> readRepairSegment(BodyRange segment) {
    return readSegment(segment, true);
  }

  private Future<Buffer> readSegment(BodyRange segment, boolean isRepair) {
    BodyFiles local = isLocal(segment.body()) ? files : null;
    HedgedCaller caller = peerCaller;
    Future<Buffer> localContent =
        local == null
            ? Future.failedFuture(Failures.createLost("no local copy"))
            : environment.readExecutor().executeBlocking(() -> local.readRange(segment), false);
    Future<Buffer> content = localContent;
    // Ends the calls whose responses are no longer needed.
    Promise<Void> cancellation = Promise.promise();
    Integer holderIndex = segment.body().holderIndex();
    if (holderIndex != null && local == null) {
      content =
          holderMonitor.monitorRead(
              holderIndex,
              progressListener ->
                  readFromPeer(holderIndex, segment, cancellation.future(), progressListener),
              () ->
                  readFromPeer(
                      holderIndex, segment.takeSegment(1), cancellation.future(), () -> {}));
    } else if (holderIndex == null && caller != null) {
      content =
          content.recover(
              failure ->
                  caller.callOnce(
                      READ_TIMEOUT_MILLIS,
                      (peer, progressListener) ->
                          readFromPeer(peer, segment, cancellation.future(), progressListener)));
    }
    content.onComplete(unused -> cancellation.complete());
    return content.recover(
        failure -> {
          String message = "no intact copy of the value is available: " + failure.getMessage();
          if (!Failures.isLost(failure) || !Failures.isLost(localContent.cause())) {
            // After an error of a peer, that peer may still supply the segment.
            boolean hasNoSource =
                caller == null ? Failures.isUnreadable(failure) : Failures.isLost(failure);
            if (isRepair && hasNoSource) {
              return Future.failedFuture(Failures.createLost(message));
            }
            return Future.failedFuture(
                isRepair && Failures.isUnreadable(failure)
                    ? Failures.createUnreadable(message)
                    : Failures.combineFailures(message, List.of(failure)));
          }
          if (!lostSegments.contains(segment)
              && lostSegments.offerFirst(segment)
              && lostSegments.size() > MAXIMUM_LOST_SEGMENT_COUNT) {
            lostSegments.pollLast();
          }
          return Future.failedFuture(Failures.createLost(message));
        });
  }
}
