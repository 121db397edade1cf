package dev.stagewrite.benchmarks.store;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.S3ObjectStore;
import dev.stagewrite.core.storage.WriteCondition;
import java.io.File;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A closed-loop load on group 0 of the bundled store: verified reads with a skew, uploads, and the
 * renewals of a lease.
 */
public final class HotGroupLoad {
  private static final int OBJECT_COUNT = 32;
  private static final int THREADS_PER_CLIENT = 16;
  private static final double UPLOAD_FRACTION = 0.1;
  private static final long SAMPLE_INTERVAL_MILLIS = 100;
  private static final Payload CONTENT = StoreLoad.generatePayload(2 << 20);
  private final StoreCluster cluster;
  private final S3ObjectStore leaseClient;
  private final List<Location> locations;
  private final Location lease;

  /** The counters of one run. */
  private static final class Run {
    final LongAdder transferredBytes = new LongAdder();
    final LongAdder failureCount = new LongAdder();
    final LongAccumulator longestRequestNanos = new LongAccumulator(Math::max, 0);
    final LongAccumulator longestRenewalNanos = new LongAccumulator(Math::max, 0);
    final CountDownLatch start = new CountDownLatch(1);
    volatile boolean isStopped;

    void measureRequest(LongAccumulator longestNanos, Runnable request) {
      long startNanos = System.nanoTime();
      try {
        request.run();
      } catch (StagewriteException e) {
        failureCount.increment();
      }
      longestNanos.accumulate(System.nanoTime() - startNanos);
    }
  }

  /** Writes the objects that the load reads. */
  public HotGroupLoad(StoreCluster cluster) {
    this.cluster = cluster;
    leaseClient = cluster.createClients().get(0);
    // The response tells the client the number of groups.
    leaseClient.headObject(Location.of("warehouse", "ready"));
    locations =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> Location.of("warehouse", "hot/" + index))
            .filter(location -> leaseClient.isBalancedLocation(location, 0))
            .limit(2 * OBJECT_COUNT + 1)
            .toList();
    lease = locations.get(2 * OBJECT_COUNT);
    locations.forEach(location -> leaseClient.putObject(location, CONTENT, WriteCondition.NONE));
  }

  /** Runs the load, and returns its figures once the last request has ended. */
  public String measureLoad(int threadCount, Duration duration)
      throws InterruptedException, ExecutionException {
    List<S3ObjectStore> clients =
        Stream.generate(() -> cluster.createClients().get(0))
            .limit(1 + (threadCount - 1) / THREADS_PER_CLIENT)
            .toList();
    Run run = new Run();
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      List<Future<?>> tasks = new ArrayList<>(List.of(executor.submit(() -> renewLease(run))));
      for (int thread = 0; thread < threadCount; thread++) {
        S3ObjectStore client = clients.get(thread / THREADS_PER_CLIENT);
        tasks.add(executor.submit(() -> transferObjects(client, run)));
      }
      long startNanos = System.nanoTime();
      run.start.countDown();
      int peakDescriptorCount = 0;
      while (System.nanoTime() - startNanos < duration.toNanos()) {
        peakDescriptorCount = Math.max(peakDescriptorCount, countDescriptors());
        Thread.sleep(SAMPLE_INTERVAL_MILLIS);
      }
      run.isStopped = true;
      long stopNanos = System.nanoTime();
      double megabytesPerSecond = 1e3 * run.transferredBytes.sum() / (stopNanos - startNanos);
      for (Future<?> task : tasks) {
        task.get();
      }
      return String.format(
          Locale.ROOT,
          "threads=%d MB/s=%.0f peakDescriptors=%d failedRequests=%d longestRequestSeconds=%.1f"
              + " longestRenewalSeconds=%.2f drainSeconds=%.1f",
          threadCount,
          megabytesPerSecond,
          peakDescriptorCount,
          run.failureCount.sum(),
          run.longestRequestNanos.get() / 1e9,
          run.longestRenewalNanos.get() / 1e9,
          (System.nanoTime() - stopNanos) / 1e9);
    } finally {
      executor.shutdownNow();
      clients.forEach(S3ObjectStore::close);
    }
  }

  private boolean transferObjects(S3ObjectStore client, Run run) throws InterruptedException {
    run.start.await();
    ThreadLocalRandom random = ThreadLocalRandom.current();
    while (!run.isStopped) {
      int index = (int) (OBJECT_COUNT * Math.pow(random.nextDouble(), 3));
      run.measureRequest(
          run.longestRequestNanos,
          () -> {
            if (random.nextDouble() < UPLOAD_FRACTION) {
              client.putObject(locations.get(OBJECT_COUNT + index), CONTENT, WriteCondition.NONE);
            } else {
              StoreLoad.verifyObject(client, locations.get(index), CONTENT);
            }
            run.transferredBytes.add(CONTENT.getSizeBytes());
          });
    }
    return true;
  }

  /** Equal content has an equal ETag, so every renewal has the same condition. */
  private boolean renewLease(Run run) throws InterruptedException {
    Payload content = Payload.of(new byte[100]);
    WriteCondition condition =
        WriteCondition.ifUnchanged(
            leaseClient.putObject(lease, content, WriteCondition.NONE).orElseThrow());
    while (!run.isStopped) {
      run.measureRequest(
          run.longestRenewalNanos,
          () -> {
            if (leaseClient.putObject(lease, content, condition).isEmpty()) {
              throw new IllegalStateException("The renewal of " + lease + " was rejected");
            }
          });
      Thread.sleep(SAMPLE_INTERVAL_MILLIS);
    }
    return true;
  }

  /** Returns the largest number of open descriptors of any node. */
  private int countDescriptors() {
    return cluster.getProcessIds().stream()
        .map(processId -> new File("/proc/" + processId + "/fd").list())
        .mapToInt(names -> names == null ? 0 : names.length)
        .max()
        .orElseThrow();
  }
}
