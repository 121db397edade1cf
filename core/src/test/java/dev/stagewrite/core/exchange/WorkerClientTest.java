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
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WorkerClientTest {
  private static final int LOST = -1;
  private static final Location OBJECT = Location.parse("s3://warehouse/table/stage/00/object");

  private final Parallelism parallelism =
      Parallelism.ofThreads(4 * WorkerClient.MAXIMUM_REQUESTS_PER_WORKER);
  private final CompletableFuture<Void> responseGate = new CompletableFuture<>();
  private final AtomicInteger requestCount = new AtomicInteger();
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
    Duration timeout = Duration.ofMillis(500);
    WorkerClient client = new WorkerClient("token", false, null, timeout);

    assertThat(readByte(client)).isEqualTo(LOST);
    assertThat(client.getLossTimeout()).isEqualTo(timeout);

    responseGate.complete(null);
    while (client.getLossTimeout().equals(timeout)) {
      Sleeper.SYSTEM.sleep(Duration.ofMillis(10));
    }
    assertThat(client.getLossTimeout()).isEqualTo(timeout.multipliedBy(2));
    assertThat(readByte(client)).isEqualTo(7);
  }

  @Test
  void oneOfHundredsOfWorkersMayAnswerLate() {
    WorkerClient client = new WorkerClient("token", false, null, Duration.ofMillis(100));
    client.expectWorkers(600);
    assertThat(client.getLossTimeout()).isEqualTo(Duration.ofMillis(700));
    // A stall of the test's machine must not expire the timeout.
    client.expectWorkers(50_000);
    Supplier<Integer> read = parallelism.startTask(() -> readByte(client));

    waitForRequests(1);
    Sleeper.SYSTEM.sleep(Duration.ofMillis(500));
    responseGate.complete(null);

    assertThat(read.get()).isEqualTo(7);
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void slowWorkerReceivesBoundedRequestCount() {
    WorkerClient client = new WorkerClient("token", false, null, Duration.ofMinutes(1));
    CompletableFuture<Void> reads =
        CompletableFuture.runAsync(
            () -> parallelism.forEachIndex(parallelism.limit(), index -> readByte(client)),
            parallelism.executor());
    waitForRequests(WorkerClient.MAXIMUM_REQUESTS_PER_WORKER);
    Sleeper.SYSTEM.sleep(Duration.ofMillis(300));
    assertThat(requestCount).hasValue(WorkerClient.MAXIMUM_REQUESTS_PER_WORKER);

    responseGate.complete(null);
    reads.join();
    assertThat(requestCount).hasValue(parallelism.limit());
  }

  @Test
  void silentWorkerThatAcceptsConnectionsGetsAnotherRequest() {
    WorkerClient client = new WorkerClient("token", false, null, Duration.ofSeconds(1));
    Supplier<Integer> read = parallelism.startTask(() -> readByte(client));
    waitForRequests(2);
    responseGate.complete(null);
    assertThat(read.get()).isEqualTo(7);
  }

  @Test
  void declaredLossAbortsRequestsUntilItIsWithdrawn() {
    WorkerClient client = new WorkerClient("token", false, null, Duration.ofHours(1));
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
    while (requestCount.get() < expectedCount) {
      Sleeper.SYSTEM.sleep(Duration.ofMillis(10));
    }
  }

  private int readByte(WorkerClient client) {
    AtomicInteger value = new AtomicInteger();
    WorkerAddress holder =
        new WorkerAddress(false, "127.0.0.1", server.getAddress().getPort(), "1");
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
    requestCount.incrementAndGet();
    responseGate.join();
    try (exchange) {
      exchange.sendResponseHeaders(200, 1);
      exchange.getResponseBody().write(7);
    }
  }
}
