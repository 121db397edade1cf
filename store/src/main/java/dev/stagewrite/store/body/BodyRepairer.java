package dev.stagewrite.store.body;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.WriteHints;
import dev.stagewrite.store.chunk.ByteBuffers;
import dev.stagewrite.store.state.BodyId;
import dev.stagewrite.store.state.GroupState;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the bodies of one group whose local copy is missing or damaged, and copies them from peers.
 */
final class BodyRepairer {
  private static final Logger LOGGER = LoggerFactory.getLogger(BodyRepairer.class);
  private static final int SCAN_PAGE_SIZE = 100;
  private static final int COPY_THREAD_COUNT = 4;
  private static final int SEGMENT_RETRY_COUNT = 5;
  private static final long SEGMENT_RETRY_DELAY_MILLIS = 200;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How long a copy that is still arriving postpones the repair of a committed body. */
  private static final long ARRIVAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** After this many scan intervals, a peer's bad sector no longer keeps this node unready. */
  private static final int UNREADABLE_SCAN_COUNT = 2;

  private enum Status {
    /** The body was just committed or failed a read; its copy may be intact or arriving. */
    UNCHECKED,
    MISSING,
    /** No peer can read its copy, and at least one of those may be intact. */
    UNREADABLE,
    /** Every peer has reported that it has no intact copy either. */
    LOST
  }

  /** {@code sinceNanos} is the time at which the body got its status. */
  private record Check(Status status, long dueAtNanos, long sinceNanos) {
    Check(Status status, long dueAtNanos) {
      this(status, dueAtNanos, System.nanoTime());
    }
  }

  private final BodyEnvironment environment;
  private final Context context;
  private final long scanIntervalNanos;
  private final BodyFiles files;
  private final GroupBodies bodies;
  private final ExecutorService copyExecutor = Executors.newFixedThreadPool(COPY_THREAD_COUNT);
  private final Map<BodyId, Check> checks = new ConcurrentHashMap<>();
  private final AtomicLong requestedScanCount = new AtomicLong();
  private volatile long completedScanCount = -1;
  private volatile String lastFailure = "";
  private long scannedAtNanos = System.nanoTime();
  private String scanPosition = "";

  BodyRepairer(
      BodyEnvironment environment,
      Context context,
      Duration scanInterval,
      BodyFiles files,
      GroupBodies bodies) {
    this.environment = environment;
    this.context = context;
    this.files = files;
    this.bodies = bodies;
    scanIntervalNanos = scanInterval.toNanos();
  }

  /** May be called on any thread. */
  void addBody(BodyId body) {
    if (!body.hasSingleCopy()) {
      checks.putIfAbsent(body, new Check(Status.UNCHECKED, System.nanoTime()));
    }
  }

  /** Makes the node unready until it has looked for every body. May be called on any thread. */
  void requestFullScan() {
    requestedScanCount.incrementAndGet();
  }

  Optional<String> findProblem() {
    if (completedScanCount != requestedScanCount.get()) {
      return Optional.of("the body files have not been checked yet");
    }
    return checks.entrySet().stream().anyMatch(check -> isOverdue(check.getKey(), check.getValue()))
        ? Optional.of("up to " + checks.size() + " bodies must be copied from peers" + lastFailure)
        : Optional.empty();
  }

  private boolean isOverdue(BodyId body, Check check) {
    return check.status() == Status.MISSING
        || (check.status() == Status.UNREADABLE
            && System.nanoTime() - check.sinceNanos() < UNREADABLE_SCAN_COUNT * scanIntervalNanos)
        || (check.status() == Status.UNCHECKED
            && System.nanoTime() - check.dueAtNanos() > RETRY_DELAY_NANOS
            && !isExpected(body, check));
  }

  private boolean isExpected(BodyId body, Check check) {
    return System.nanoTime() - check.dueAtNanos() < ARRIVAL_TIMEOUT_NANOS && files.isArriving(body);
  }

  long countMissingBodies() {
    return checks.size();
  }

  void repairBodies(GroupState state) throws InterruptedException {
    scanBodies(state);
    files.getUnreadableBodies().forEach(this::addBody);
    Map<BodyId, Callable<Object>> copies = new LinkedHashMap<>();
    checks.forEach(
        (body, check) -> {
          if (System.nanoTime() - check.dueAtNanos() < 0 || isExpected(body, check)) {
            return;
          }
          if (needsCopy(state, body)) {
            copies.put(body, Executors.callable(() -> repairBody(state, body, check)));
          } else {
            forgetBody(body);
          }
        });
    long sizeBytes = copies.keySet().stream().mapToLong(BodyId::sizeBytes).sum();
    environment.repairActivity().addPendingBytes(sizeBytes);
    try {
      copyExecutor.invokeAll(copies.values());
    } finally {
      environment.repairActivity().addPendingBytes(-sizeBytes);
    }
  }

  /** Examines one page of bodies. It continues during a full scan, and while files are missing. */
  private void scanBodies(GroupState state) {
    long requestedCount = requestedScanCount.get();
    boolean isFullScan = completedScanCount != requestedCount;
    if (isFullScan) {
      scanPosition = "";
    } else if (scanPosition.isEmpty() && System.nanoTime() - scannedAtNanos < scanIntervalNanos) {
      return;
    }
    List<BodyId> missing;
    do {
      List<BodyId> page = state.listBodies(scanPosition, SCAN_PAGE_SIZE);
      missing =
          page.stream().filter(body -> !body.hasSingleCopy() && !files.hasFile(body)).toList();
      for (BodyId body : missing) {
        checks.merge(
            body,
            new Check(Status.MISSING, System.nanoTime()),
            (known, found) -> known.status() == Status.UNCHECKED && isFullScan ? found : known);
      }
      scanPosition = page.size() < SCAN_PAGE_SIZE ? "" : page.get(page.size() - 1).toName();
    } while (!scanPosition.isEmpty() && (isFullScan || !missing.isEmpty()));
    scannedAtNanos = System.nanoTime();
    completedScanCount = requestedCount;
  }

  private boolean needsCopy(GroupState state, BodyId body) {
    return (files.getUnreadableBodies().contains(body) || !files.hasFile(body))
        && state.isReferenced(body);
  }

  private void forgetBody(BodyId body) {
    files.getUnreadableBodies().remove(body);
    checks.remove(body);
  }

  private void repairBody(GroupState state, BodyId body, Check check) {
    try {
      if (needsCopy(state, body)) {
        copyBody(body);
      }
      forgetBody(body);
    } catch (FileAlreadyExistsException e) {
      // The body's upload has ended during the copy.
      forgetBody(body);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException | ExecutionException | RuntimeException e) {
      Check next = createNextCheck(check, e);
      String failure = "; last failure: " + e.getMessage();
      if (next.status() != check.status() || !failure.equals(lastFailure)) {
        LOGGER.warn("cannot repair body {} yet: {}", body.toName(), e.getMessage());
      }
      lastFailure = failure;
      checks.put(body, next);
    }
  }

  private Check createNextCheck(Check previous, Exception failure) {
    long nowNanos = System.nanoTime();
    if (Failures.isLost(failure)) {
      return new Check(Status.LOST, nowNanos + scanIntervalNanos);
    }
    Status status = Failures.isUnreadable(failure) ? Status.UNREADABLE : Status.MISSING;
    return new Check(
        status,
        nowNanos + RETRY_DELAY_NANOS,
        status == previous.status() ? previous.sinceNanos() : nowNanos);
  }

  /** Writes each segment while the next one is being read. */
  private void copyBody(BodyId body) throws IOException, ExecutionException, InterruptedException {
    try (PartialFile file =
        new PartialFile(files, environment.directory(), body, WriteHints.DEFAULT)) {
      BlockChecksums checksums = new BlockChecksums(body);
      BodyRange remainder = BodyRange.ofWholeBody(body);
      for (CompletableFuture<Buffer> next = startRead(remainder); next != null; ) {
        CompletableFuture<Buffer> read = next;
        BodyRange current = remainder;
        remainder = remainder.skipSegment();
        next = remainder.length() > 0 ? startRead(remainder) : null;
        Buffer content = awaitSegment(current, read);
        checksums.addData(ByteBuffers.viewBytes(content));
        environment.repairActivity().recordCopy();
        file.writeBytes(ByteBuffers.viewBytes(content));
      }
      file.writeBytes(checksums.finishTrailer());
      file.publishFile();
    }
  }

  /** Repeats a failed read of a later segment, because a new copy would start at byte 0. */
  private Buffer awaitSegment(BodyRange remainder, CompletableFuture<Buffer> firstRead)
      throws ExecutionException, InterruptedException {
    CompletableFuture<Buffer> read = firstRead;
    for (int retryCount = 0; ; retryCount++) {
      try {
        return read.get();
      } catch (ExecutionException e) {
        if (remainder.offset() == 0 || Failures.isLost(e) || retryCount == SEGMENT_RETRY_COUNT) {
          throw e;
        }
      }
      Thread.sleep(SEGMENT_RETRY_DELAY_MILLIS << retryCount);
      read = startRead(remainder);
    }
  }

  private CompletableFuture<Buffer> startRead(BodyRange remainder) {
    CompletableFuture<Buffer> content = new CompletableFuture<>();
    context.runOnContext(
        unused ->
            bodies
                .readRepairSegment(remainder.takeSegment())
                .onSuccess(content::complete)
                .onFailure(content::completeExceptionally));
    return content;
  }

  void stopCopies() throws InterruptedException {
    copyExecutor.shutdownNow();
    copyExecutor.awaitTermination(1, TimeUnit.MINUTES);
  }
}
