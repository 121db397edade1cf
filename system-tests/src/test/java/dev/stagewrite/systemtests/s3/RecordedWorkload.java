package dev.stagewrite.systemtests.s3;

import static dev.stagewrite.systemtests.s3.RegisterOperation.ABSENT;
import static dev.stagewrite.systemtests.s3.RegisterOperation.UNCHANGED;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RetryPolicy;
import dev.stagewrite.core.storage.S3ObjectStore;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.WriteCondition;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Clients that send random requests, one attempt each, to every node, and record what they get. */
final class RecordedWorkload implements AutoCloseable {
  private static final int CLIENTS_PER_NODE = 3;
  private static final int HOT_KEY_COUNT = 8;
  // The checker's cost is exponential in the unknown outcomes of a key, so such a key becomes
  // read-only.
  private static final int UNKNOWN_OUTCOME_LIMIT = 3;
  private final long originNanos = System.nanoTime();
  private final List<S3ObjectStore> stores;
  private final List<Thread> threads = new ArrayList<>();
  private final List<Key> keys = Collections.synchronizedList(new ArrayList<>());
  private final List<Key> hotKeys = Collections.synchronizedList(new ArrayList<>());
  private final Map<String, Integer> valuesByEtag = new ConcurrentHashMap<>();
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();
  private final AtomicInteger lastValue = new AtomicInteger();
  private final AtomicInteger writeCount = new AtomicInteger();
  private final AtomicInteger unknownCount = new AtomicInteger();
  private volatile boolean isRunning = true;

  private record Key(
      Location location, Queue<RegisterOperation> history, AtomicInteger unknownCount) {}

  /** What a read returned; {@code etag} is null for a missing key. */
  private record Version(int value, String etag) {}

  RecordedWorkload(List<URI> endpoints, long seed) {
    stores =
        endpoints.stream()
            .map(
                endpoint ->
                    new S3ObjectStore(
                        InProcessStore.createSettings(
                            Map.of(
                                "STAGEWRITE_S3_RETRY_TIMEOUT_MS",
                                "0",
                                "STAGEWRITE_S3_STALL_TIMEOUT_MS",
                                "5000"),
                            endpoint)))
            .toList();
    Stream.generate(this::createKey).limit(HOT_KEY_COUNT).forEach(hotKeys::add);
    for (int index = 0; index < CLIENTS_PER_NODE * stores.size(); index++) {
      int node = index % stores.size();
      SplittableRandom random = new SplittableRandom(seed * 1000 + index);
      threads.add(new Thread(() -> runClient(node, random), "client-" + index));
    }
    threads.forEach(Thread::start);
  }

  int getWriteCount() {
    return writeCount.get();
  }

  private Key createKey() {
    synchronized (keys) {
      Key key =
          new Key(
              Location.of("warehouse", "key-" + keys.size()),
              new ConcurrentLinkedQueue<>(),
              new AtomicInteger());
      keys.add(key);
      return key;
    }
  }

  private void runClient(int node, SplittableRandom random) {
    while (isRunning) {
      try {
        sendRequests(node, random);
        Sleeper.SYSTEM.sleep(Duration.ofMillis(random.nextInt(10)));
      } catch (RuntimeException e) {
        if (StagewriteException.getCodeOf(e) != ErrorCode.STORE_UNAVAILABLE) {
          violations.add("Node " + node + " gave an unexpected error: " + e);
        }
        Sleeper.SYSTEM.sleep(Duration.ofMillis(50));
      }
    }
  }

  private void sendRequests(int node, SplittableRandom random) {
    int choice = random.nextInt(100);
    if (choice < 20) {
      readKey(
          node,
          keys.get(
              keys.size()
                  - 1
                  - random.nextInt(random.nextBoolean() ? keys.size() : HOT_KEY_COUNT)));
      return;
    }
    int hotIndex = random.nextInt(1 + random.nextInt(HOT_KEY_COUNT));
    if (choice < 25 || hotKeys.get(hotIndex).unknownCount().get() >= UNKNOWN_OUTCOME_LIMIT) {
      hotKeys.set(hotIndex, createKey());
    }
    Key key = hotKeys.get(hotIndex);
    Version version = readKey(node, key);
    if (choice < 75) {
      putValue(
          node,
          key,
          WriteCondition.ifUnchanged(version.etag()),
          state -> state == version.value(),
          " if " + version.value());
    } else if (choice < 85) {
      putValue(node, key, WriteCondition.NONE, state -> true, "");
    } else if (choice < 92) {
      recordWrite(
          key,
          "node " + node + " DELETE",
          state -> true,
          ABSENT,
          () -> stores.get(node).deleteObjects(List.of(key.location())).isEmpty());
    } else {
      long startNanos = getNanos();
      Optional<ObjectInfo> info = stores.get(node).headObject(key.location());
      String etag = info.map(ObjectInfo::etag).orElse("none");
      // The value of an ETag can become known later, or never if its write had an unknown outcome.
      IntPredicate hasEtag =
          state ->
              info.isEmpty()
                  ? state == ABSENT
                  : state != ABSENT
                      && state == valuesByEtag.getOrDefault(etag, state)
                      && getSizeBytes(state) == info.get().sizeBytes();
      key.history()
          .add(
              new RegisterOperation(
                  "node " + node + " HEAD " + etag, hasEtag, UNCHANGED, startNanos, getNanos()));
    }
  }

  private Version readKey(int node, Key key) {
    long startNanos = getNanos();
    Optional<StoredObject> object = stores.get(node).getObject(key.location());
    long endNanos = getNanos();
    int value = object.map(found -> ByteBuffer.wrap(found.content()).getInt()).orElse(ABSENT);
    object.ifPresent(
        found -> {
          if (!Arrays.equals(found.content(), generateContent(value))
              || valuesByEtag.computeIfAbsent(found.etag(), unused -> value) != value) {
            violations.add(
                "Node "
                    + node
                    + " returned wrong bytes or a wrong ETag for value "
                    + value
                    + " of "
                    + key.location());
          }
        });
    key.history()
        .add(
            new RegisterOperation(
                "node " + node + " GET " + value,
                state -> state == value,
                UNCHANGED,
                startNanos,
                endNanos));
    return new Version(value, object.map(StoredObject::etag).orElse(null));
  }

  private void putValue(
      int node,
      Key key,
      WriteCondition condition,
      IntPredicate precondition,
      String conditionText) {
    int value = lastValue.incrementAndGet();
    recordWrite(
        key,
        "node " + node + " PUT " + value + conditionText,
        precondition,
        value,
        () -> {
          Optional<String> etag =
              stores
                  .get(node)
                  .putObject(key.location(), Payload.of(generateContent(value)), condition);
          etag.ifPresent(written -> valuesByEtag.put(written, value));
          return etag.isPresent();
        });
  }

  private void recordWrite(
      Key key,
      String description,
      IntPredicate precondition,
      int newState,
      BooleanSupplier request) {
    long startNanos = getNanos();
    try {
      if (request.getAsBoolean()) {
        key.history()
            .add(
                new RegisterOperation(description, precondition, newState, startNanos, getNanos()));
        writeCount.incrementAndGet();
      } else {
        key.history()
            .add(
                new RegisterOperation(
                    description + " refused",
                    precondition.negate(),
                    UNCHANGED,
                    startNanos,
                    getNanos()));
      }
    } catch (RuntimeException e) {
      key.history()
          .add(
              new RegisterOperation(
                  description, precondition, newState, startNanos, RegisterOperation.UNKNOWN_END));
      key.unknownCount().incrementAndGet();
      unknownCount.incrementAndGet();
      throw e;
    }
  }

  /** One value in eight is large enough to be replicated outside the log. */
  private static int getSizeBytes(int value) {
    return value % 8 == 0 ? 70_000 + value * 7919 % 300_000 : 16 + value % 1000;
  }

  private static byte[] generateContent(int value) {
    byte[] content = new byte[getSizeBytes(value)];
    new SplittableRandom(value).nextBytes(content);
    return ByteBuffer.wrap(content).putInt(value).array();
  }

  long getNanos() {
    return System.nanoTime() - originNanos;
  }

  /**
   * Stops the clients, reads every key through every node, and returns what no linearizable store
   * would do.
   */
  List<String> findViolations() throws InterruptedException {
    stopClients();
    RetryPolicy retries = RetryPolicy.ofTimeout(Duration.ofSeconds(60));
    keys.parallelStream()
        .forEach(
            key -> {
              IntStream.range(0, stores.size())
                  .forEach(
                      node ->
                          retries.retryOn(ErrorCode.STORE_UNAVAILABLE, () -> readKey(node, key)));
              List<RegisterOperation> history =
                  key.history().stream()
                      .sorted(Comparator.comparingLong(RegisterOperation::startNanos))
                      .toList();
              LinearizabilityChecker.findViolation(history)
                  .ifPresent(
                      operation ->
                          violations.add(
                              key.location()
                                  + " is not linearizable at "
                                  + operation
                                  + history.stream()
                                      .map(each -> "\n  " + each)
                                      .collect(Collectors.joining())));
            });
    System.out.printf(
        "%d operations on %d keys: %d acknowledged writes, %d unknown outcomes%n",
        keys.stream().mapToInt(key -> key.history().size()).sum(),
        keys.size(),
        writeCount.get(),
        unknownCount.get());
    return violations.stream().limit(10).toList();
  }

  private void stopClients() throws InterruptedException {
    isRunning = false;
    for (Thread thread : threads) {
      thread.join();
    }
  }

  @Override
  public void close() throws InterruptedException {
    stopClients();
    stores.forEach(S3ObjectStore::close);
  }
}
