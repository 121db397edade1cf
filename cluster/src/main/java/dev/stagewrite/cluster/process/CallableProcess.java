package dev.stagewrite.cluster.process;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.core.ByteSizes;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.engine.ScratchSpace;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link ChildProcess} that answers concurrent requests within limits. Thread-safe. */
public final class CallableProcess implements AutoCloseable {
  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final long CANCELLATION_TIMEOUT_MILLIS = 3000;
  private static final long MINIMUM_MEMORY_BYTES = 256_000_000;
  private static final long REQUIRED_SCRATCH_BYTES = 256 << 20;

  private final Limits limits;
  private final ChildProcess process;
  private final AtomicLong nextCallId = new AtomicLong();
  private final Map<Long, CompletableFuture<Message>> responses = new ConcurrentHashMap<>();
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

  /** The process ended during a call. The message completes "The process ...". */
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

  private record Message(long callId, @Nullable JsonNode value, @Nullable Failure failure) {}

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
                    .getOrDefault(response.callId(), new CompletableFuture<>())
                    .complete(response),
            status -> exit.complete(new Exit("crashed with " + status, false)));
  }

  /** Answers the parent's calls, each on its own thread. Does not return. */
  public static <T> void serveCalls(Class<T> requestType, Function<T, Object> handler) {
    Executor threads =
        Executors.newCachedThreadPool(Parallelism.createThreadFactory("stagewrite-call"));
    ParentConnection.receiveMessages(
        Message.class,
        call ->
            threads.execute(
                () -> {
                  try {
                    Object result =
                        handler.apply(Json.MAPPER.convertValue(call.value(), requestType));
                    ParentConnection.sendMessage(
                        new Message(call.callId(), Json.MAPPER.valueToTree(result), null));
                  } catch (RuntimeException | Error e) {
                    ParentConnection.sendMessage(new Message(call.callId(), null, Failure.of(e)));
                  }
                }));
  }

  /**
   * Returns the handler's result, or throws its failure. A timeout is invalid input. The process is
   * killed if the call continues for 3 s while {@code isCancelled} holds.
   */
  public <T> T callHandler(Object request, Class<T> resultType, BooleanSupplier isCancelled)
      throws ProcessEndedException, InterruptedException {
    long callId = nextCallId.getAndIncrement();
    CompletableFuture<Message> future = new CompletableFuture<>();
    responses.put(callId, future);
    try {
      process.sendMessage(new Message(callId, Json.MAPPER.valueToTree(request), null));
      Message response = awaitResponse(future, isCancelled);
      if (response.failure() != null) {
        throw response.failure().toException();
      }
      return Json.MAPPER.convertValue(response.value(), resultType);
    } finally {
      responses.remove(callId);
    }
  }

  private Message awaitResponse(CompletableFuture<Message> future, BooleanSupplier isCancelled)
      throws ProcessEndedException, InterruptedException {
    long cancelledMillis = 0;
    for (long waitedMillis = 0;
        waitedMillis < limits.timeout().toMillis();
        waitedMillis += POLL_INTERVAL_MILLIS) {
      try {
        return future.get(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException | ExecutionException e) {
        if (process.readResidentBytes() > limits.memoryBytes()) {
          killProcess(
              "passed its memory limit of " + ByteSizes.formatSize(limits.memoryBytes()), false);
        }
        cancelledMillis += isCancelled.getAsBoolean() ? POLL_INTERVAL_MILLIS : 0;
        if (cancelledMillis > CANCELLATION_TIMEOUT_MILLIS) {
          killProcess("was killed after the cancellation of a call", true);
        }
        if (hasEnded()) {
          throw new ProcessEndedException(exit.join());
        }
      }
    }
    killProcess("was killed after the timeout of another call", true);
    throw StagewriteException.of(
        ErrorCode.INVALID_INPUT,
        "The request did not end within timeoutSeconds=%d",
        limits.timeout().toSeconds());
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
