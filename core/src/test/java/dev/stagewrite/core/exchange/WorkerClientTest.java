package dev.stagewrite.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.storage.Location;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WorkerClientTest {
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
    Duration timeout = Duration.ofSeconds(1);
    WorkerClient client = new WorkerClient("token", false, null, timeout);

    assertThatThrownBy(() -> readByte(client)).hasMessageContaining("is lost");
    assertThat(client.getLossTimeout()).isEqualTo(timeout);

    responseGate.complete(null);
    while (client.getLossTimeout().equals(timeout)) {
      Sleeper.SYSTEM.sleep(Duration.ofMillis(10));
    }
    assertThat(client.getLossTimeout()).isEqualTo(timeout.multipliedBy(2));
    assertThat(readByte(client)).isEqualTo(7);
  }

  @Test
  void slowWorkerReceivesBoundedRequestCount() {
    WorkerClient client = new WorkerClient("token", false, null, Duration.ofMinutes(1));
    CompletableFuture<Void> reads =
        CompletableFuture.runAsync(
            () -> parallelism.forEachIndex(parallelism.limit(), index -> readByte(client)),
            parallelism.executor());
    while (requestCount.get() < WorkerClient.MAXIMUM_REQUESTS_PER_WORKER) {
      Sleeper.SYSTEM.sleep(Duration.ofMillis(10));
    }
    Sleeper.SYSTEM.sleep(Duration.ofMillis(300));
    assertThat(requestCount).hasValue(WorkerClient.MAXIMUM_REQUESTS_PER_WORKER);

    responseGate.complete(null);
    reads.join();
    assertThat(requestCount).hasValue(parallelism.limit());
  }

  private int readByte(WorkerClient client) {
    AtomicInteger value = new AtomicInteger();
    WorkerAddress holder =
        new WorkerAddress(false, "127.0.0.1", server.getAddress().getPort(), "1");
    client.readRange(holder, OBJECT, 0, 1, (position, data) -> value.set(data.get()), () -> {});
    return value.get();
  }

  private void serveRequest(HttpExchange exchange) throws IOException {
    requestCount.incrementAndGet();
    responseGate.join();
    try (exchange) {
      exchange.sendResponseHeaders(206, 1);
      exchange.getResponseBody().write(7);
    }
  }
}
