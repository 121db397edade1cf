package dev.stagewrite.benchmarks.store;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.S3ObjectStore;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.store.backend.CachePolicy;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Closed-loop loads on one store. Every response is checked. */
public final class StoreLoad {
  private static final int LARGE_BYTES = 36_000_000;
  private static final int LARGE_THREAD_COUNT = 8;
  private static final int LARGE_OBJECTS_PER_THREAD = 3;
  private static final int LARGE_READ_COUNT = 4;
  private static final Payload SMALL = generatePayload(1024);
  private static final Payload LARGE = generatePayload(LARGE_BYTES);
  private final DoubleSupplier serverCpuSeconds;
  private final int threadCount;
  private final Duration duration;
  private final LongAdder resentWriteCount = new LongAdder();
  private final List<S3ObjectStore> clients;

  /** The wall time of a load, and the CPU time of the servers and of this process. */
  private record Usage(double wallSeconds, double serverSeconds, double clientSeconds) {}

  private record Rates(int writeCount, Usage writes, int readCount, Usage reads) {}

  public StoreLoad(StoreCluster cluster, int threadCount, Duration duration) {
    this(cluster.createClients(), cluster::readCpuSeconds, threadCount, duration);
  }

  /** Creates a load on a remote store, whose CPU time is unknown. */
  public StoreLoad(S3ObjectStore client, int threadCount, Duration duration) {
    this(List.of(client), () -> Double.NaN, threadCount, duration);
  }

  private StoreLoad(
      List<S3ObjectStore> clients,
      DoubleSupplier serverCpuSeconds,
      int threadCount,
      Duration duration) {
    this.clients = clients;
    this.serverCpuSeconds = serverCpuSeconds;
    this.threadCount = threadCount;
    this.duration = duration;
  }

  static Payload generatePayload(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    new SplittableRandom(sizeBytes).nextBytes(content);
    return Payload.of(content);
  }

  private static Payload applyCachePolicy(Payload payload, CachePolicy cachePolicy) {
    return cachePolicy == CachePolicy.BYPASS ? payload.withCacheBypass() : payload;
  }

  /** Creates 1 KB objects with If-None-Match, then reads them with a skew toward the first. */
  public String measureSmallObjects() throws InterruptedException, ExecutionException {
    Rates rates = measureRates(SMALL, () -> {});
    return formatRate("PUT", rates.writeCount(), rates.writes())
        + "; "
        + formatRate("GET", rates.readCount(), rates.reads());
  }

  /**
   * Runs the same load with objects of {@code sizeBytes}, and {@code barrier} before the writes and
   * before the reads.
   */
  public String measureObjects(int sizeBytes, CachePolicy cachePolicy, Runnable barrier)
      throws InterruptedException, ExecutionException {
    Rates rates = measureRates(applyCachePolicy(generatePayload(sizeBytes), cachePolicy), barrier);
    return String.format(
        Locale.ROOT,
        "PUT/s=%.2f GET/s=%.2f resentWrites=%d",
        rates.writeCount() / rates.writes().wallSeconds(),
        rates.readCount() / rates.reads().wallSeconds(),
        resentWriteCount.sumThenReset());
  }

  private Rates measureRates(Payload payload, Runnable barrier)
      throws InterruptedException, ExecutionException {
    Location prefix = Location.of("warehouse", UUID.randomUUID().toString());
    int[] writeCounts = new int[threadCount];
    int[] readCounts = new int[threadCount];
    barrier.run();
    Usage writes =
        runUntilDeadline(
            thread ->
                writeObject(
                    getClient(thread),
                    prefix.resolve(thread + "/" + writeCounts[thread]++),
                    payload,
                    WriteCondition.IF_ABSENT));
    barrier.run();
    Usage reads =
        runUntilDeadline(
            thread -> {
              int index =
                  (int)
                      (writeCounts[thread] * Math.pow(ThreadLocalRandom.current().nextDouble(), 3));
              verifyObject(getClient(thread), prefix.resolve(thread + "/" + index), payload);
              readCounts[thread]++;
            });
    return new Rates(
        IntStream.of(writeCounts).sum(), writes, IntStream.of(readCounts).sum(), reads);
  }

  /** Writes 36 MB objects, reads each several times, and deletes them. */
  public String measureLargeObjects(CachePolicy cachePolicy)
      throws InterruptedException, ExecutionException {
    Payload payload = applyCachePolicy(LARGE, cachePolicy);
    Location prefix = Location.of("warehouse", UUID.randomUUID().toString());
    IntFunction<List<Location>> listKeys =
        thread ->
            IntStream.range(0, LARGE_OBJECTS_PER_THREAD)
                .mapToObj(index -> prefix.resolve(thread + "/" + index))
                .toList();
    Usage writes =
        runThreads(
            LARGE_THREAD_COUNT,
            thread ->
                listKeys
                    .apply(thread)
                    .forEach(
                        key -> writeObject(getClient(thread), key, payload, WriteCondition.NONE)));
    Usage reads =
        runThreads(
            LARGE_THREAD_COUNT,
            thread -> {
              for (int pass = 0; pass < LARGE_READ_COUNT; pass++) {
                for (Location key : listKeys.apply(thread)) {
                  verifyObject(getClient(thread), key, LARGE);
                }
              }
            });
    runThreads(
        LARGE_THREAD_COUNT, thread -> getClient(thread).deleteObjects(listKeys.apply(thread)));
    double gigabytes = LARGE_THREAD_COUNT * LARGE_OBJECTS_PER_THREAD * (LARGE_BYTES / 1e9);
    return formatThroughput("PUT", gigabytes, writes)
        + "; "
        + formatThroughput("GET", LARGE_READ_COUNT * gigabytes, reads);
  }

  /**
   * Signals a node while a client of all endpoints writes to all groups; returns the longest write.
   */
  public Duration measureFailover(StoreCluster cluster, int node, String signal)
      throws InterruptedException, ExecutionException, IOException {
    LongAccumulator longestNanos = new LongAccumulator(Math::max, 0);
    ExecutorService executor = Executors.newSingleThreadExecutor();
    try (S3ObjectStore client =
        StoreCluster.createClient(String.join(",", cluster.getEndpoints()))) {
      Future<Usage> load =
          executor.submit(
              () ->
                  runUntilDeadline(
                      thread -> {
                        long startNanos = System.nanoTime();
                        writeObject(
                            client,
                            Location.of("warehouse", UUID.randomUUID().toString()),
                            SMALL,
                            WriteCondition.NONE);
                        longestNanos.accumulate(System.nanoTime() - startNanos);
                      }));
      Thread.sleep(duration.toMillis() / 4);
      cluster.sendSignal(node, signal);
      load.get();
    } finally {
      executor.shutdown();
    }
    return Duration.ofNanos(longestNanos.get());
  }

  private void writeObject(
      S3ObjectStore client, Location location, Payload payload, WriteCondition condition) {
    if (client.putObject(location, payload, condition).isEmpty()) {
      // Keys are unique, so a resent request was refused because of its own first attempt.
      verifyObject(client, location, payload);
      resentWriteCount.increment();
    }
  }

  private S3ObjectStore getClient(int thread) {
    return clients.get(thread % clients.size());
  }

  static void verifyObject(S3ObjectStore client, Location location, Payload expected) {
    CRC32C checksum = new CRC32C();
    if (expected.getSizeBytes() <= SMALL.getSizeBytes()) {
      checksum.update(client.readObject(location));
    } else {
      client.readRange(
          location,
          null,
          0,
          expected.getSizeBytes(),
          (position, data) -> {
            if (position == 0) {
              checksum.reset();
            }
            checksum.update(data);
          });
    }
    int actual = (int) checksum.getValue();
    if (actual != expected.getCrc32c()) {
      throw new IllegalStateException(
          "A read returned CRC32C " + actual + ", expected " + expected.getCrc32c());
    }
  }

  private Usage runUntilDeadline(IntConsumer request)
      throws InterruptedException, ExecutionException {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    return runThreads(
        threadCount,
        thread -> {
          do {
            request.accept(thread);
          } while (System.nanoTime() < deadlineNanos);
        });
  }

  private Usage runThreads(int count, IntConsumer task)
      throws InterruptedException, ExecutionException {
    ExecutorService executor = Executors.newFixedThreadPool(count);
    try {
      Usage before = readUsage();
      for (Future<Object> result :
          executor.invokeAll(
              IntStream.range(0, count)
                  .mapToObj(thread -> Executors.callable(() -> task.accept(thread)))
                  .toList())) {
        result.get();
      }
      Usage after = readUsage();
      return new Usage(
          after.wallSeconds() - before.wallSeconds(),
          after.serverSeconds() - before.serverSeconds(),
          after.clientSeconds() - before.clientSeconds());
    } finally {
      executor.shutdown();
    }
  }

  private Usage readUsage() {
    return new Usage(
        System.nanoTime() / 1e9,
        serverCpuSeconds.getAsDouble(),
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1000.0);
  }

  private static String formatRate(String method, int count, Usage usage) {
    return String.format(
        Locale.ROOT,
        "%s %.0f/s, CPU us/request server=%.0f client=%.0f",
        method,
        count / usage.wallSeconds(),
        1e6 * usage.serverSeconds() / count,
        1e6 * usage.clientSeconds() / count);
  }

  private static String formatThroughput(String method, double gigabytes, Usage usage) {
    return String.format(
        Locale.ROOT,
        "%s %.0f MB/s, CPU s/GB server=%.2f client=%.2f",
        method,
        1000 * gigabytes / usage.wallSeconds(),
        usage.serverSeconds() / gigabytes,
        usage.clientSeconds() / gigabytes);
  }
}
