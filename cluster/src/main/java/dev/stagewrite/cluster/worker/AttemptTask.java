package dev.stagewrite.cluster.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.concurrent.FatalErrors;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.cluster.worker.AttemptExecutor.Event;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.exchange.Replacement;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.exchange.ExchangeLostException;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.RunnableBatch;
import dev.stagewrite.query.inspect.VerificationBatch;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one assignment: fetch, compute and stage. Only computing takes a slot, so the attempts of a
 * slot overlap.
 */
final class AttemptTask {
  private static final Duration ZOMBIE_POLL_INTERVAL = Duration.ofMillis(200);
  private final Assignment assignment;
  private final long sequenceNumber;
  private final WorkerResources resources;
  private final Consumer<Event> listener;

  /** The permits of {@code fetchMegabytes} that it must release. */
  private final AtomicInteger heldFetchPermits = new AtomicInteger();

  private boolean isCancelled;
  private volatile @Nullable RunnableBatch fetchingBatch;
  private volatile @Nullable RunnableBatch computingBatch;
  private @Nullable Runnable cancelAction;
  private @Nullable Thread waitingThread;

  /** Present while the attempt waits for a slot. */
  private @Nullable CompletableFuture<?> queuedResult;

  /** A wait that an interrupt ends. */
  private interface Wait {
    void await() throws InterruptedException;
  }

  AttemptTask(
      Assignment assignment,
      long sequenceNumber,
      WorkerResources resources,
      Consumer<Event> listener) {
    this.assignment = assignment;
    this.sequenceNumber = sequenceNumber;
    this.resources = resources;
    this.listener = listener;
  }

  /** Lets the attempt fetch before those that arrive later. Call it before {@link #runAttempt}. */
  void reserveFetchPermits() {
    heldFetchPermits.set(resources.reserveFetchPermits());
  }

  /** Returns the bytes that the attempt has written, if it holds a slot. */
  Optional<WorkerMessage.OutputSize> findOutputSize() {
    return Optional.ofNullable(computingBatch)
        .map(batch -> new WorkerMessage.OutputSize(assignment.id(), batch.getOutputSizeBytes()));
  }

  boolean isEvaluatingJoinFilter() {
    RunnableBatch batch = fetchingBatch;
    return batch != null && batch.isEvaluatingJoinFilter();
  }

  /**
   * Keeps the attempt from starting another phase. Unlike {@link #cancelAttempt}, it never blocks.
   */
  synchronized void markCancelled() {
    isCancelled = true;
  }

  /**
   * Makes the attempt fail soon. A store request is never interrupted, because other attempts may
   * share it.
   */
  void cancelAttempt() {
    Runnable action;
    synchronized (this) {
      isCancelled = true;
      if (waitingThread != null) {
        waitingThread.interrupt();
      }
      if (queuedResult != null) {
        queuedResult.cancel(false);
      }
      action = cancelAction;
    }
    if (action != null) {
      action.run();
    }
  }

  /** Runs the attempt, and sends its report before it deletes its local files. */
  void runAttempt() {
    try (RunnerCache.Entry entry = resources.runners().acquireEntry(assignment.plan())) {
      Job job = entry.loadJob();
      Optional<Fragment> staged =
          assignment.mayBeStaged() && assignment.kind() != Assignment.Kind.RECOVERY
              ? job.findFragment(assignment.batchIndex(), null)
              : Optional.empty();
      if (staged.isPresent()) {
        sendReport(staged.get(), null, true);
        return;
      }
      try (RunnableBatch batch = createBatch(entry)) {
        listener.accept(
            Event.of(new WorkerMessage.InputSize(assignment.id(), batch.getInputSizeBytes())));
        if (getFetchPermits(batch) == 0) {
          releaseFetchPermits();
        }
        Fragment fragment = runBatch(job, batch).orElse(null);
        Replacement replacement =
            assignment.kind() == Assignment.Kind.RECOVERY
                ? batch.findReplacement().orElse(null)
                : null;
        listener.accept(
            Event.of(
                new WorkerMessage.Report(assignment.id(), fragment, null, false, replacement)));
      } catch (ExchangeLostException e) {
        entry.retainRunner();
        throw e;
      }
    } catch (RuntimeException | Error e) {
      sendReport(null, Failure.of(e), false);
      FatalErrors.rethrowLinkageError(e);
    } finally {
      releaseFetchPermits();
    }
  }

  private void sendReport(
      @Nullable Fragment fragment, @Nullable Failure failure, boolean wasAlreadyStaged) {
    listener.accept(
        Event.of(new WorkerMessage.Report(assignment.id(), fragment, failure, wasAlreadyStaged)));
  }

  private RunnableBatch createBatch(RunnerCache.Entry entry) {
    if (VerificationBatch.isVerification(entry.loadJob())) {
      return new VerificationBatch(
          entry.loadJob(), assignment.batchIndex(), resources.runners().getEngineSettings());
    }
    BatchRunner runner = entry.loadRunner();
    String text = assignment.input();
    JsonNode input = text == null ? null : Json.decodeValue(text.getBytes(UTF_8), JsonNode.class);
    return assignment.kind() == Assignment.Kind.RECOVERY
        ? runner.createRecovery(assignment.batchIndex(), input)
        : runner.createBatch(assignment.batchIndex(), input, assignment.mayBeStaged());
  }

  private Optional<Fragment> runBatch(Job job, RunnableBatch batch) {
    setCancelAction(batch::cancel);
    fetchInput(batch);
    long fetchedAtNanos = System.nanoTime();
    int uploadPermits = callInSlot(() -> computeResult(batch, fetchedAtNanos));
    try {
      checkNotCancelled();
      while (assignment.kind() == Assignment.Kind.ZOMBIE
          && !job.getStateMachine().readState().state().hasEnded()) {
        awaitCancellably(() -> Thread.sleep(ZOMBIE_POLL_INTERVAL.toMillis()));
      }
      return batch.stageResult(
          () -> {
            if (assignment.delayMillis() > 0) {
              awaitCancellably(() -> Thread.sleep(assignment.delayMillis()));
            }
          });
    } finally {
      resources.uploadKilobytes().release(uploadPermits);
    }
  }

  private int getFetchPermits(RunnableBatch batch) {
    // A repeated attempt must be able to overtake a fetch that hangs.
    return assignment.mayBeStaged() || assignment.kind() == Assignment.Kind.RECOVERY
        ? 0
        : WorkerResources.getFetchPermits(batch.getInputSizeBytes());
  }

  private void fetchInput(RunnableBatch batch) {
    int fetchPermits = getFetchPermits(batch);
    if (fetchPermits > 0 && heldFetchPermits.get() == 0) {
      awaitCancellably(() -> resources.fetchMegabytes().acquire(fetchPermits));
      heldFetchPermits.set(fetchPermits);
    }
    fetchingBatch = batch;
    batch.fetchInput();
    fetchingBatch = null;
    releaseFetchPermits();
  }

  /** Lets other attempts fetch. Thread-safe and idempotent. */
  void releaseFetchPermits() {
    resources.fetchMegabytes().release(heldFetchPermits.getAndSet(0));
  }

  /** Computes in a slot, and returns the upload permits that it acquired. */
  private int computeResult(RunnableBatch batch, long fetchedAtNanos) {
    computingBatch = batch;
    listener.accept(Event.of(new AttemptExecutor.Started(assignment.id(), batch.describeInput())));
    long startNanos = System.nanoTime();
    batch.computeResult();
    long computeNanos = System.nanoTime() - startNanos;
    // A zombie waits for the end of its job, which must not wait for the zombie's permits.
    int uploadPermits =
        assignment.kind() == Assignment.Kind.ZOMBIE
            ? 0
            : resources.getUploadPermits(batch.getOutputSizeBytes());
    if (uploadPermits > 0) {
      awaitCancellably(() -> resources.uploadKilobytes().acquire(uploadPermits));
    }
    listener.accept(
        Event.of(
            new WorkerMessage.Computed(
                assignment.id(),
                batch.getInputSizeBytes(),
                computeNanos,
                System.nanoTime() - fetchedAtNanos - computeNanos,
                batch.getSpilledBytes(),
                batch.findScanReader().map(Enum::name).orElse(null))));
    // A drain keeps the attempts that hold a slot or are computed, so it must be one of them.
    computingBatch = null;
    return uploadPermits;
  }

  /**
   * Runs {@code step} on a slot's thread, and wraps its failure in a {@link CompletionException}.
   */
  private <T> T callInSlot(Supplier<T> step) {
    CompletableFuture<T> result = new CompletableFuture<>();
    synchronized (this) {
      checkNotCancelled();
      queuedResult = result;
    }
    return result
        .completeAsync(
            () -> {
              markSlotTaken();
              return step.get();
            },
            resources.getSlotExecutor(sequenceNumber))
        .join();
  }

  private synchronized void markSlotTaken() {
    checkNotCancelled();
    queuedResult = null;
  }

  private synchronized void setCancelAction(Runnable action) {
    checkNotCancelled();
    cancelAction = action;
  }

  private void awaitCancellably(Wait wait) {
    synchronized (this) {
      checkNotCancelled();
      waitingThread = Thread.currentThread();
    }
    try {
      wait.await();
    } catch (InterruptedException e) {
      throw new StagewriteException(
          ErrorCode.FAILURE, assignment.describeBatch() + " was cancelled", e);
    } finally {
      synchronized (this) {
        waitingThread = null;
        Thread.interrupted();
      }
    }
  }

  private synchronized void checkNotCancelled() {
    if (isCancelled) {
      throw StagewriteException.of(
          ErrorCode.FAILURE, "%s was cancelled", assignment.describeBatch());
    }
  }
}
