package dev.stagewrite.benchmarks.store;

import com.google.errorprone.annotations.Immutable;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.S3ObjectStore;
import dev.stagewrite.core.storage.WriteCondition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
 * A closed-loop load on the bundled store: verified reads with a skew, uploads, and the renewals of
 * a lease.
 */
public final class HotGroupLoad {
  private static final int THREADS_PER_CLIENT = 16;
  private static final long SAMPLE_INTERVAL_MILLIS = 100;
  private final Workload workload;
  private final Payload content;
  private final StoreCluster cluster;
  private final S3ObjectStore leaseClient;
  private final List<Location> locations;
  private final Location lease;

  /**
   * The requests of a load.
   *
   * @param objectCount of the objects that are read, and of those that are written
   * @param isSingleGroup whether all objects are in group 0
   */
  @Immutable
  public record Workload(
      int sizeBytes, double uploadFraction, int objectCount, boolean isSingleGroup, String suffix) {
    public static final Workload MIXED = new Workload(2 << 20, 0.1, 32, true, "");

    public static Workload ofUploads(int sizeBytes) {
      return new Workload(sizeBytes, 1, 30, false, "");
    }

    public static Workload ofHotObject(int sizeBytes, String suffix) {
      return new Workload(sizeBytes, 0, 1, true, suffix);
    }
  }

  /** The counters of one run. */
  private static final class Run {
    final LongAdder transferredBytes = new LongAdder();
    final LongAdder failureCount = new LongAdder();
    final LongAccumulator longestRequestNanos = new LongAccumulator(Math::max, 0);
    final LongAccumulator longestRenewalNanos = new LongAccumulator(Math::max, 0);
    final CountDownLatch start = new CountDownLatch(1);
    volatile boolean isStopped;
    long peakDescriptorCount;
    long peakThreadCount;
    long peakResidentKibibytes;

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
  public HotGroupLoad(StoreCluster cluster, Workload workload) {
    this.workload = workload;
    content = StoreLoad.generatePayload(workload.sizeBytes());
    this.cluster = cluster;
    leaseClient = cluster.createClients().get(0);
    // The response tells the client the number of groups.
    leaseClient.headObject(Location.of("warehouse", "ready"));
    locations =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> Location.of("warehouse", "hot/" + index + workload.suffix()))
            .filter(
                location ->
                    !workload.isSingleGroup() || leaseClient.isBalancedLocation(location, 0))
            .limit(2 * workload.objectCount() + 1)
            .toList();
    lease = locations.get(2 * workload.objectCount());
    if (workload.uploadFraction() < 1) {
      locations
          .subList(0, workload.objectCount())
          .forEach(location -> leaseClient.putObject(location, content, WriteCondition.NONE));
    }
  }

  /**
   * Runs the load, and returns its figures once the last request has ended. The rate omits the
   * first quarter.
   */
  public String measureLoad(int threadCount, Duration duration)
      throws InterruptedException, ExecutionException, IOException {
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
      sampleUsage(run, startNanos + duration.toNanos() / 4);
      run.transferredBytes.reset();
      long warmNanos = System.nanoTime();
      sampleUsage(run, startNanos + duration.toNanos());
      run.isStopped = true;
      long stopNanos = System.nanoTime();
      double megabytesPerSecond = 1e3 * run.transferredBytes.sum() / (stopNanos - warmNanos);
      for (Future<?> task : tasks) {
        task.get();
      }
      return String.format(
          Locale.ROOT,
          "threads=%d MB/s=%.1f peakDescriptors=%d peakThreads=%d peakResidentMiB=%d"
              + " failedRequests=%d longestRequestSeconds=%.1f"
              + " longestRenewalSeconds=%.2f drainSeconds=%.1f",
          threadCount,
          megabytesPerSecond,
          run.peakDescriptorCount,
          run.peakThreadCount,
          run.peakResidentKibibytes >> 10,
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
      int index =
          (int)
              (workload.objectCount()
                  * Math.pow(random.nextDouble(), workload.isSingleGroup() ? 3 : 1));
      run.measureRequest(
          run.longestRequestNanos,
          () -> {
            if (random.nextDouble() < workload.uploadFraction()) {
              client.putObject(
                  locations.get(workload.objectCount() + index), content, WriteCondition.NONE);
            } else {
              StoreLoad.verifyObject(client, locations.get(index), content);
            }
            run.transferredBytes.add(content.getSizeBytes());
          });
    }
    return true;
  }

  /** Equal content has an equal ETag, so every renewal has the same condition. */
  private boolean renewLease(Run run) throws InterruptedException {
    Payload record = Payload.of(new byte[100]);
    WriteCondition condition =
        WriteCondition.ifUnchanged(
            leaseClient.putObject(lease, record, WriteCondition.NONE).orElseThrow());
    while (!run.isStopped) {
      run.measureRequest(
          run.longestRenewalNanos,
          () -> {
            if (leaseClient.putObject(lease, record, condition).isEmpty()) {
              throw new IllegalStateException("The renewal of " + lease + " was rejected");
            }
          });
      Thread.sleep(SAMPLE_INTERVAL_MILLIS);
    }
    return true;
  }

  /** Records the largest usage of any node until {@code endNanos}. */
  private void sampleUsage(Run run, long endNanos) throws IOException, InterruptedException {
    while (System.nanoTime() - endNanos < 0) {
      for (long processId : cluster.getProcessIds()) {
        Path process = Path.of("/proc/" + processId);
        try (Stream<Path> descriptors = Files.list(process.resolve("fd"))) {
          run.peakDescriptorCount = Math.max(run.peakDescriptorCount, descriptors.count());
        }
        List<String> status = Files.readAllLines(process.resolve("status"));
        run.peakThreadCount = Math.max(run.peakThreadCount, parseField(status, "Threads:"));
        run.peakResidentKibibytes =
            Math.max(run.peakResidentKibibytes, parseField(status, "VmRSS:"));
      }
      Thread.sleep(SAMPLE_INTERVAL_MILLIS);
    }
  }

  private static long parseField(List<String> status, String name) {
    return Long.parseLong(
        status.stream()
            .filter(line -> line.startsWith(name))
            .findFirst()
            .orElseThrow()
            .replaceAll("[^0-9]", ""));
  }
}
