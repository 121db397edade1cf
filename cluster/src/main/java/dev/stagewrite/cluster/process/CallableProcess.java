package dev.stagewrite.cluster.process;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.concurrent.FatalErrors;
import dev.stagewrite.core.ByteSizes;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.engine.ScratchSpace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link ChildProcess} that answers concurrent requests within limits. Thread-safe. */
public final class CallableProcess implements AutoCloseable {
  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final long CANCELLATION_TIMEOUT_MILLIS = 3000;

  /**
   * Killing the process fails its other streams, and a cancelled call may be fetching a large file.
   */
  private static final long STREAM_CANCELLATION_TIMEOUT_MILLIS = 60_000;

  /**
   * The chunks of one call that the parent may hold: one is consumed while the next is in transit.
   */
  private static final int CHUNK_WINDOW_SIZE = 2;

  /** Of the memory limit. The rest covers what evicted calls allocate until they have stopped. */
  private static final double EVICTION_FRACTION = 0.6;

  private static final long MINIMUM_MEMORY_BYTES = 256_000_000;
  private static final long REQUIRED_SCRATCH_BYTES = 256 << 20;

  private final Limits limits;
  private final ChildProcess process;
  private final AtomicLong nextCallId = new AtomicLong();
  private final Map<Long, BlockingQueue<Message>> responses = new ConcurrentHashMap<>();
  private final CompletableFuture<Exit> exit = new CompletableFuture<>();

  /** The process is killed when its memory, or the duration of one call, passes its limit. */
  public record Limits(long memoryBytes, Duration timeout) {
    /** Refuses limits within which no process can start. */
    public Limits {
      if (memoryBytes < MINIMUM_MEMORY_BYTES || timeout.toSeconds() < 1) {
        throw StagewriteException.ofInvalidInput(
            "memoryBytes=%d must be at least %d, and timeoutSeconds=%d at least 1",
            memoryBytes, MINIMUM_MEMORY_BYTES, timeout.toSeconds());
      }
    }
  }

  /** The process ended during a call, or evicted it. The message completes "The process ...". */
  public static final class ProcessEndedException extends Exception {
    private static final long serialVersionUID = 1;

    private final boolean hasKnownCause;

    private ProcessEndedException(Exit exit) {
      super(exit.reason());
      hasKnownCause = exit.hasKnownCause();
    }

    /** Returns whether the cause was a call that was cancelled or has failed with a timeout. */
    public boolean hasKnownCause() {
      return hasKnownCause;
    }
  }

  private record Exit(String reason, boolean hasKnownCause) {}

  private enum Kind {
    CALL,
    CHUNK,
    ACKNOWLEDGEMENT,
    CANCELLATION,
    RESULT
  }

  private record Message(
      long callId, Kind kind, @Nullable JsonNode value, @Nullable Failure failure) {
    Message(long callId, Kind kind) {
      this(callId, kind, null, null);
    }
  }

  /** A call as its handler sees it. */
  public static final class Call {
    private final long id;
    private final Semaphore window = new Semaphore(CHUNK_WINDOW_SIZE);
    private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();

    private Call(long id) {
      this.id = id;
    }

    /** Sends a part of the result, once the parent has consumed the earlier ones. */
    public void sendChunk(byte[] chunk) {
      window.acquireUninterruptibly();
      if (cancellation.isDone()) {
        window.release();
        throw createCancellationFailure();
      }
      ParentConnection.sendMessage(new Message(id, Kind.CHUNK, BinaryNode.valueOf(chunk), null));
    }

    /** Runs {@code listener} when the parent cancels the call, or now if it has. */
    @SuppressWarnings("FutureReturnValueIgnored") // The parent kills a process that ignores it.
    public void addCancellationListener(Runnable listener) {
      cancellation.thenRun(listener);
    }

    private void receiveSignal(Kind kind) {
      if (kind == Kind.CANCELLATION) {
        cancellation.complete(true);
      }
      window.release();
    }
  }

  /** Starts {@code mainClass}, which must call {@link #serveCalls}. */
  public CallableProcess(Class<?> mainClass, Limits limits, Map<String, String> variables) {
    this.limits = limits;
    process =
        new ChildProcess(
            List.of("-Xmx" + ((limits.memoryBytes() / 2) >> 20) + "m"),
            variables,
            mainClass,
            List.of(),
            ScratchSpace.chooseRoot(ScratchDirectory.getDefaultRoot(), REQUIRED_SCRATCH_BYTES),
            Message.class,
            response ->
                responses
                    .getOrDefault(response.callId(), new LinkedBlockingQueue<>())
                    .add(response),
            status -> exit.complete(new Exit("crashed with " + status, false)));
  }

  /** Answers the parent's calls, each on its own thread. Does not return. */
  public static <T> void serveCalls(Class<T> requestType, Function<T, Object> handler) {
    serveCalls(requestType, (request, call) -> handler.apply(request));
  }

  /** As above, for a handler that streams its result or can be cancelled. */
  public static <T> void serveCalls(Class<T> requestType, BiFunction<T, Call, Object> handler) {
    Executor threads =
        Executors.newCachedThreadPool(Parallelism.createThreadFactory("stagewrite-call"));
    Map<Long, Call> calls = new ConcurrentHashMap<>();
    ParentConnection.receiveMessages(
        Message.class,
        message -> {
          if (message.kind() != Kind.CALL) {
            Optional.ofNullable(calls.get(message.callId()))
                .ifPresent(call -> call.receiveSignal(message.kind()));
            return;
          }
          Call call = new Call(message.callId());
          calls.put(call.id, call);
          threads.execute(
              () -> {
                try {
                  Object result =
                      handler.apply(Json.MAPPER.convertValue(message.value(), requestType), call);
                  ParentConnection.sendMessage(
                      new Message(call.id, Kind.RESULT, Json.MAPPER.valueToTree(result), null));
                } catch (RuntimeException | Error e) {
                  ParentConnection.sendMessage(
                      new Message(call.id, Kind.RESULT, null, Failure.of(e)));
                  FatalErrors.rethrowLinkageError(e);
                } finally {
                  calls.remove(call.id);
                }
              });
        });
  }

  /**
   * Returns the handler's result, or throws its failure. A timeout is invalid input. The process is
   * killed if the call continues for 3 s while {@code isCancelled} holds.
   */
  public <T> T callHandler(Object request, Class<T> resultType, BooleanSupplier isCancelled)
      throws ProcessEndedException, InterruptedException {
    return callHandler(request, resultType, isCancelled, null);
  }

  /**
   * As above. {@code chunkConsumer} gets what the handler streams; it may block, and must not fail.
   * Each chunk restarts the timeout.
   */
  <T> T callHandler(
      Object request,
      Class<T> resultType,
      BooleanSupplier isCancelled,
      @Nullable Consumer<byte[]> chunkConsumer)
      throws ProcessEndedException, InterruptedException {
    long callId = nextCallId.getAndIncrement();
    BlockingQueue<Message> queue = new LinkedBlockingQueue<>();
    responses.put(callId, queue);
    try {
      process.sendMessage(new Message(callId, Kind.CALL, Json.MAPPER.valueToTree(request), null));
      long timeoutMillis =
          chunkConsumer == null ? CANCELLATION_TIMEOUT_MILLIS : STREAM_CANCELLATION_TIMEOUT_MILLIS;
      Message response =
          chunkConsumer == null
              ? awaitResponse(callId, queue, isCancelled, timeoutMillis)
              : awaitFirstChunk(callId, queue, isCancelled);
      while (response.kind() == Kind.CHUNK) {
        requireNonNull(chunkConsumer).accept(requireNonNull(response.value()).binaryValue());
        process.sendMessage(
            new Message(
                callId, isCancelled.getAsBoolean() ? Kind.CANCELLATION : Kind.ACKNOWLEDGEMENT));
        checkMemory();
        response = awaitResponse(callId, queue, isCancelled, timeoutMillis);
      }
      if (response.failure() != null) {
        throw response.failure().toException();
      }
      return Json.MAPPER.convertValue(response.value(), resultType);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      responses.remove(callId);
    }
  }

  /**
   * Evicts the call if memory runs short beside other calls. It can still be repeated elsewhere,
   * whereas killing the process would fail every stream that has begun.
   */
  private Message awaitFirstChunk(
      long callId, BlockingQueue<Message> queue, BooleanSupplier isCancelled)
      throws ProcessEndedException, InterruptedException {
    AtomicBoolean isEvicted = new AtomicBoolean();
    BooleanSupplier shouldStop =
        () -> {
          if (responses.size() > 1
              && process.readResidentBytes() > EVICTION_FRACTION * limits.memoryBytes()) {
            isEvicted.set(true);
          }
          return isEvicted.get() || isCancelled.getAsBoolean();
        };
    Message response;
    do {
      response = awaitResponse(callId, queue, shouldStop, STREAM_CANCELLATION_TIMEOUT_MILLIS);
    } while (isEvicted.get() && response.kind() == Kind.CHUNK);
    if (isEvicted.get()) {
      throw new ProcessEndedException(new Exit("has too little memory for another query", false));
    }
    return response;
  }

  private Message awaitResponse(
      long callId,
      BlockingQueue<Message> queue,
      BooleanSupplier isCancelled,
      long cancellationTimeoutMillis)
      throws ProcessEndedException, InterruptedException {
    long cancelledMillis = 0;
    for (long waitedMillis = 0;
        waitedMillis < limits.timeout().toMillis();
        waitedMillis += POLL_INTERVAL_MILLIS) {
      Message response = queue.poll(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      if (response != null) {
        return response;
      }
      checkMemory();
      if (isCancelled.getAsBoolean()) {
        process.sendMessage(new Message(callId, Kind.CANCELLATION));
        cancelledMillis += POLL_INTERVAL_MILLIS;
      }
      if (cancelledMillis > cancellationTimeoutMillis) {
        killProcess("was killed after the cancellation of a call", true);
      }
      if (hasEnded()) {
        throw new ProcessEndedException(exit.join());
      }
    }
    killProcess("was killed after the timeout of another call", true);
    throw StagewriteException.of(
        ErrorCode.INVALID_INPUT,
        "The request did not end within timeoutSeconds=%d",
        limits.timeout().toSeconds());
  }

  private void checkMemory() {
    if (process.readResidentBytes() > limits.memoryBytes()) {
      killProcess(
          "passed its memory limit of " + ByteSizes.formatSize(limits.memoryBytes()), false);
    }
  }

  /** Returns the failure of a call whose caller has cancelled it. */
  public static StagewriteException createCancellationFailure() {
    return StagewriteException.of(ErrorCode.FAILURE, "The request was cancelled");
  }

  private void killProcess(String reason, boolean hasKnownCause) {
    exit.complete(new Exit(reason, hasKnownCause));
    process.killProcess();
  }

  public boolean hasEnded() {
    return exit.isDone();
  }

  @Override
  public void close() {
    process.close();
  }
}
