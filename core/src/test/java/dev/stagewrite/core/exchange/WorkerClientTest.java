package dev.stagewrite.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.storage.Location;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WorkerClientTest {
  private static final int LOST = -1;
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Location OBJECT = Location.parse("s3://warehouse/table/stage/00/object");

  private final Parallelism parallelism =
      Parallelism.ofThreads(4 * WorkerClient.MAXIMUM_REQUESTS_PER_WORKER);
  private final CompletableFuture<Void> responseGate = new CompletableFuture<>();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final AtomicLong clock = new AtomicLong();
  private final WorkerClient client = new WorkerClient("token", false, null, TIMEOUT, clock::get);

  /** This many requests end without an answer, each after {@link #TIMEOUT} on the clock. */
  private volatile int unansweredCount;

  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 1024);
    server.setExecutor(parallelism.executor());
    server.createContext("/", this::serveRequest);
    server.start();
  }

  @AfterEach
  void stopServer() {
    responseGate.complete(null);
    server.stop(0);
  }

  @Test
  void timeoutDoublesOnlyAfterWorkerAnswersLate() {
    unansweredCount = 3;
    assertThat(readByte(client)).isEqualTo(LOST);
    assertThat(Duration.ofNanos(clock.get())).isEqualTo(TIMEOUT.multipliedBy(3));
    assertThat(client.getLossTimeout()).isEqualTo(TIMEOUT);

    responseGate.complete(null);
    waitUntil(() -> !client.getLossTimeout().equals(TIMEOUT));
    assertThat(client.getLossTimeout()).isEqualTo(TIMEOUT.multipliedBy(2));
    assertThat(readByte(client)).isEqualTo(7);

    clock.addAndGet(Duration.ofMinutes(10).toNanos());
    assertThat(client.getLossTimeout()).isEqualTo(TIMEOUT);
  }

  @Test
  void workerThatDeliversOnlySmallResponsesStaysLost() {
    server.removeContext("/");
    server.createContext(
        "/",
        exchange -> {
          if (exchange.getRequestURI().getPath().endsWith(",1")) {
            serveRequest(exchange);
          } else {
            requestCount.incrementAndGet();
            clock.addAndGet(TIMEOUT.toNanos());
            exchange.close();
          }
        });
    responseGate.complete(null);
    Location location = new Location(OBJECT + getAddress().toSuffix());
    List<RangeRead> reads = List.of(new RangeRead(location, 0, 100_000, (position, data) -> {}));

    assertThat(client.readRanges(getAddress(), reads, () -> {})).containsOnlyKeys(location);
    // The fifth request is the second probe.
    waitUntil(() -> requestCount.get() >= 5 || client.isUsableAdopter(getAddress()));
    assertThat(readByte(client)).isEqualTo(LOST);
    assertThat(client.getLossTimeout()).isEqualTo(TIMEOUT);
    client.setLostWorkers(Set.of("1"));
  }

  @Test
  void oneOfHundredsOfWorkersMayAnswerLate() {
    client.expectWorkers(600);
    assertThat(client.getLossTimeout()).isEqualTo(TIMEOUT.multipliedBy(7));
    unansweredCount = 3;
    responseGate.complete(null);

    assertThat(readByte(client)).isEqualTo(7);
    assertThat(requestCount).hasValue(4);
  }

  @Test
  void lateAnswerCostsOnlyOneRequest() {
    Duration initialTimeout = Duration.ofMillis(100);
    WorkerClient scaledClient = new WorkerClient("token", false, null, initialTimeout, clock::get);
    scaledClient.expectWorkers(500_000);
    Supplier<Integer> read = parallelism.startTask(() -> readByte(scaledClient));
    waitForRequests(1);
    // A socket's timeout cannot be injected. A longer delay does not change the result.
    Sleeper.SYSTEM.sleep(initialTimeout.multipliedBy(5));
    responseGate.complete(null);

    assertThat(read.get()).isEqualTo(7);
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void adopterThatSendsSlowlyIsExcludedForOneMinuteAndKeepsItsOwnObjects() {
    // The response never ends, but no socket times out.
    server.removeContext("/");
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            while (!responseGate.isDone()) {
              exchange.getResponseBody().write(7);
              exchange.getResponseBody().flush();
              Sleeper.SYSTEM.sleep(Duration.ofMillis(10));
            }
          }
        });
    WorkerClient shortClient =
        new WorkerClient("token", false, null, Duration.ofSeconds(1), clock::get);
    WorkerAddress adopter = getAddress();
    Location copy = AdoptionRequest.getCopyLocation(OBJECT, adopter);
    List<RangeRead> reads = List.of(new RangeRead(copy, 0, 100_000, (position, data) -> {}));

    assertThat(shortClient.readAdoptedRanges(adopter, reads)).containsOnlyKeys(copy);
    assertThat(shortClient.isUsableAdopter(adopter)).isFalse();

    server.removeContext("/");
    server.createContext("/", this::serveRequest);
    responseGate.complete(null);
    assertThat(shortClient.readAdoptedRanges(adopter, reads)).containsOnlyKeys(copy);
    assertThat(requestCount).hasValue(0);
    assertThat(readByte(shortClient)).isEqualTo(7);
    assertThat(shortClient.isUsableAdopter(adopter)).isFalse();

    clock.addAndGet(Duration.ofMinutes(1).toNanos());
    assertThat(shortClient.isUsableAdopter(adopter)).isTrue();
  }

  @Test
  void adopterThatBreaksConnectionsIsExcludedAtItsDeadline() {
    unansweredCount = Integer.MAX_VALUE;
    Location copy = AdoptionRequest.getCopyLocation(OBJECT, getAddress());

    assertThat(
            client.readAdoptedRanges(
                getAddress(), List.of(new RangeRead(copy, 0, 1, (position, data) -> {}))))
        .containsOnlyKeys(copy);
    assertThat(requestCount).hasValue(1);
    assertThat(client.isUsableAdopter(getAddress())).isFalse();
  }

  @Test
  void slowWorkerReceivesBoundedRequestCount() throws InterruptedException {
    client.expectWorkers(50_000);
    List<Thread> readers =
        Stream.generate(() -> new Thread(() -> readByte(client)))
            .limit(parallelism.limit())
            .toList();
    readers.forEach(Thread::start);
    waitForRequests(WorkerClient.MAXIMUM_REQUESTS_PER_WORKER);
    // A reader that has sent its request is RUNNABLE, and one that lacks a permit is WAITING.
    waitUntil(
        () ->
            requestCount.get()
                    + readers.stream()
                        .filter(reader -> reader.getState() == Thread.State.WAITING)
                        .count()
                >= readers.size());
    assertThat(requestCount).hasValue(WorkerClient.MAXIMUM_REQUESTS_PER_WORKER);

    responseGate.complete(null);
    for (Thread reader : readers) {
      reader.join();
    }
    assertThat(requestCount).hasValue(readers.size());
  }

  @Test
  void silentWorkerThatAcceptsConnectionsGetsAnotherRequest() {
    unansweredCount = 2;
    responseGate.complete(null);
    assertThat(readByte(client)).isEqualTo(7);
    assertThat(requestCount).hasValue(3);
  }

  @Test
  void declaredLossAbortsRequestsUntilItIsWithdrawn() {
    // No socket times out within the test's timeout.
    client.expectWorkers(50_000);
    Supplier<Integer> read = parallelism.startTask(() -> readByte(client));
    waitForRequests(1);
    client.setLostWorkers(Set.of("1"));
    assertThat(read.get()).isEqualTo(LOST);
    assertThat(readByte(client)).isEqualTo(LOST);
    assertThat(requestCount).hasValue(1);

    responseGate.complete(null);
    client.setLostWorkers(Set.of());
    assertThat(readByte(client)).isEqualTo(7);
  }

  private void waitForRequests(int expectedCount) {
    waitUntil(() -> requestCount.get() >= expectedCount);
  }

  private static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Sleeper.SYSTEM.sleep(Duration.ofMillis(10));
    }
  }

  private WorkerAddress getAddress() {
    return new WorkerAddress(false, "127.0.0.1", server.getAddress().getPort(), "1");
  }

  private int readByte(WorkerClient client) {
    AtomicInteger value = new AtomicInteger();
    WorkerAddress holder = getAddress();
    return client
            .readRanges(
                holder,
                List.of(
                    new RangeRead(
                        new Location(OBJECT + holder.toSuffix()),
                        0,
                        1,
                        (position, data) -> value.set(data.get()))),
                () -> {})
            .isEmpty()
        ? value.get()
        : LOST;
  }

  private void serveRequest(HttpExchange exchange) throws IOException {
    if (requestCount.incrementAndGet() <= unansweredCount) {
      clock.addAndGet(TIMEOUT.toNanos());
      exchange.close();
      return;
    }
    responseGate.join();
    try (exchange) {
      exchange.sendResponseHeaders(200, 1);
      exchange.getResponseBody().write(7);
    }
  }
}
