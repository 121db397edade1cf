package dev.stagewrite.store.body;

import dev.stagewrite.store.backend.CachePolicy;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.chunk.ByteBuffers;
import dev.stagewrite.store.disk.StorageSettings;
import dev.stagewrite.store.state.BodyId;
import dev.stagewrite.store.state.BodyListener;
import dev.stagewrite.store.state.GroupState;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this node's body files of one group agree with the applied state: copies missing and
 * corrupt bodies from peers, deletes garbage, and verifies checksums.
 */
public final class BodyMaintenance implements BodyListener, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BodyMaintenance.class);
  private static final long INTERVAL_MILLIS = 100;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How long a copy that is still arriving postpones the repair of a committed body. */
  private static final long ARRIVAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Deletion(BodyId body, long dueAtNanos) {}

  private final BodyEnvironment environment;
  private final Context context;
  private final StorageSettings settings;
  private final BodyFiles files;
  private final GroupBodies bodies;
  private final ScheduledExecutorService executor = Executors.newScheduledThreadPool(2);

  /** Bodies whose local copy may be missing, with the time at which each became due for a check. */
  private final Map<BodyId, Long> uncheckedBodies = new ConcurrentHashMap<>();

  private final Queue<Deletion> deletions = new ConcurrentLinkedQueue<>();
  private final Deque<BodyRange> scrubQueue = new ArrayDeque<>();
  private final AtomicLong loadCount = new AtomicLong();
  private volatile long repairedLoadCount = -1;
  private long scannedAtNanos = System.nanoTime();
  private long scrubbedAtNanos = System.nanoTime();

  /** {@code context} carries the reads from peers. */
  public BodyMaintenance(
      BodyEnvironment environment,
      Context context,
      StorageSettings settings,
      BodyFiles files,
      GroupBodies bodies) {
    this.environment = environment;
    this.context = context;
    this.settings = settings;
    this.files = files;
    this.bodies = bodies;
  }

  /** {@code stateSupplier} returns the state of the replica if it has caught up. */
  public void startMaintenance(Supplier<Optional<GroupState>> stateSupplier) {
    scheduleTask(stateSupplier, this::repairBodies);
    scheduleTask(
        stateSupplier,
        state -> {
          deleteDueBodies();
          scrubSegment(state);
        });
  }

  private interface Task {
    void run(GroupState state) throws IOException, InterruptedException;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task handles its failures.
  private void scheduleTask(Supplier<Optional<GroupState>> stateSupplier, Task task) {
    executor.scheduleWithFixedDelay(
        () ->
            stateSupplier
                .get()
                .ifPresent(
                    state -> {
                      try {
                        task.run(state);
                      } catch (InterruptedException e) {
                        Thread.currentThread().interrupt();
                      } catch (IOException | RuntimeException e) {
                        LOGGER.warn(
                            "body maintenance failed and will be repeated: {}", e.toString());
                      }
                    }),
        0,
        INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  @Override
  public void handleBodyAdded(BodyId body) {
    uncheckedBodies.put(body, System.nanoTime());
  }

  @Override
  public void handleBodyRemoved(BodyId body) {
    deletions.add(new Deletion(body, System.nanoTime() + settings.deletionDelay().toNanos()));
  }

  @Override
  public void handleStateLoaded() {
    loadCount.incrementAndGet();
  }

  /**
   * Returns whether every body that was missing when the state was loaded has had one repair
   * attempt.
   */
  public boolean isInitialRepairDone() {
    return repairedLoadCount == loadCount.get();
  }

  public long countMissingBodies() {
    return uncheckedBodies.size();
  }

  private void repairBodies(GroupState state) throws IOException, InterruptedException {
    long currentLoadCount = loadCount.get();
    if (repairedLoadCount != currentLoadCount
        || System.nanoTime() - scannedAtNanos >= settings.scanInterval().toNanos()) {
      scanFiles(state);
      scannedAtNanos = System.nanoTime();
    }
    files
        .getUnreadableBodies()
        .forEach(body -> uncheckedBodies.putIfAbsent(body, System.nanoTime()));
    for (Map.Entry<BodyId, Long> unchecked : Map.copyOf(uncheckedBodies).entrySet()) {
      BodyId body = unchecked.getKey();
      long overdueNanos = System.nanoTime() - unchecked.getValue();
      if (overdueNanos < 0 || (overdueNanos < ARRIVAL_TIMEOUT_NANOS && files.isArriving(body))) {
        continue;
      }
      try {
        if (state.isReferenced(body)
            && (files.getUnreadableBodies().contains(body) || !files.hasFile(body))) {
          copyBody(body);
        }
        files.getUnreadableBodies().remove(body);
        uncheckedBodies.remove(body, unchecked.getValue());
      } catch (IOException | ExecutionException | StoreException e) {
        LOGGER.warn("cannot repair body {} yet: {}", body.toName(), e.getMessage());
        uncheckedBodies.put(body, System.nanoTime() + RETRY_DELAY_NANOS);
      }
    }
    repairedLoadCount = currentLoadCount;
  }

  private void scanFiles(GroupState state) throws IOException {
    Set<BodyId> unreferenced = new HashSet<>(files.listBodies());
    for (BodyId body : state.listBodies()) {
      unreferenced.remove(body);
      if (!files.hasFile(body)) {
        uncheckedBodies.putIfAbsent(body, System.nanoTime());
      }
    }
    unreferenced.stream().filter(state::isGarbage).forEach(this::handleBodyRemoved);
  }

  private void copyBody(BodyId body) throws IOException, ExecutionException, InterruptedException {
    try (PartialFile file =
        new PartialFile(files, environment.directory(), body, CachePolicy.KEEP)) {
      BlockChecksums checksums = new BlockChecksums();
      for (BodyRange remainder = BodyRange.ofWholeBody(body);
          remainder.length() > 0;
          remainder = remainder.skipSegment()) {
        BodyRange segment = remainder.takeSegment();
        CompletableFuture<Buffer> content = new CompletableFuture<>();
        context.runOnContext(
            unused ->
                bodies
                    .readSegment(segment)
                    .onSuccess(content::complete)
                    .onFailure(content::completeExceptionally));
        checksums.addData(ByteBuffers.viewBytes(content.get()));
        file.writeBytes(ByteBuffers.viewBytes(content.get()));
      }
      file.writeBytes(checksums.finishTrailer());
      file.publishFile();
    }
  }

  private void deleteDueBodies() throws IOException {
    for (Deletion next = deletions.peek();
        next != null && System.nanoTime() - next.dueAtNanos() >= 0;
        next = deletions.peek()) {
      files.deleteBody(deletions.remove().body());
    }
  }

  /**
   * Verifies one segment per call, which limits the rate of reads. A failed read schedules the
   * repair.
   */
  private void scrubSegment(GroupState state) throws IOException {
    BodyRange range = scrubQueue.poll();
    if (range != null) {
      scrubbedAtNanos = System.nanoTime();
      if (state.isReferenced(range.body())) {
        files.openVerified(range.takeSegment()).close();
        if (range.skipSegment().length() > 0) {
          scrubQueue.addFirst(range.skipSegment());
        }
      }
    } else if (System.nanoTime() - scrubbedAtNanos >= settings.scrubInterval().toNanos()) {
      scrubbedAtNanos = System.nanoTime();
      state.database().verifyChecksums();
      state.listBodies().forEach(body -> scrubQueue.add(BodyRange.ofWholeBody(body)));
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    try {
      executor.awaitTermination(1, TimeUnit.MINUTES);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
