package dev.stagewrite.store.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.chunk.EventLoops;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ConnectionLimiterTest {
  private static final int LIMIT = 6;
  private final AtomicLong nowNanos = new AtomicLong();
  private final ConnectionLimiter limiter = new ConnectionLimiter(LIMIT, nowNanos::get);
  private final Vertx vertx = EventLoops.createVertx(1);
  private final Promise<Void> delayedResponses = Promise.promise();
  private final Semaphore delayedRequests = new Semaphore(0);
  private final List<Socket> sockets = new ArrayList<>();
  private final int port =
      vertx
          .createHttpServer(new HttpServerOptions().setHttp2ClearTextEnabled(false))
          .connectionHandler(limiter::addConnection)
          .requestHandler(this::serveRequest)
          .listen(0, "127.0.0.1")
          .await()
          .actualPort();

  private void serveRequest(HttpServerRequest request) {
    limiter.limitKeepAlive(request.response());
    if ("/delayed".equals(request.path())) {
      limiter.trackRequest(
          request, delayedResponses.future().compose(unused -> request.response().end()));
      delayedRequests.release();
    } else {
      request.response().end();
    }
  }

  @AfterEach
  void stopServer() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    vertx.close().await();
  }

  private Socket sendRequest(String path) throws IOException {
    Socket socket = new Socket("127.0.0.1", port);
    sockets.add(socket);
    socket.setSoTimeout(30_000);
    socket
        .getOutputStream()
        .write(("GET " + path + " HTTP/1.1\r\nHost: a\r\n\r\n").getBytes(UTF_8));
    return socket;
  }

  private static String readHead(Socket socket) throws IOException {
    return new Scanner(socket.getInputStream(), UTF_8).useDelimiter("\r\n\r\n").next();
  }

  @Test
  void endsKeepAliveNearLimitAndAcceptsNothingAtLimit() throws IOException {
    for (int count = 1; count <= LIMIT; count++) {
      assertThat(readHead(sendRequest("/")).contains("connection: close")).isEqualTo(count > 4);
    }
    Socket waiting = sendRequest("/");
    waiting.setSoTimeout(300);
    assertThatThrownBy(waiting.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
    assertThat(limiter.getConnectionCount()).isEqualTo(LIMIT);

    sockets.get(0).close();
    waiting.setSoTimeout(30_000);
    assertThat(readHead(waiting)).contains("200");
  }

  @Test
  void closesOnlyIdleConnectionsNearLimit() throws IOException, InterruptedException {
    Socket active = sendRequest("/delayed");
    delayedRequests.acquire();
    for (int count = 1; count < LIMIT; count++) {
      readHead(sendRequest("/"));
    }
    Socket waiting = sendRequest("/");

    nowNanos.set(TimeUnit.SECONDS.toNanos(5));
    assertThat(readHead(waiting)).contains("200");
    for (Socket idle : sockets.subList(1, LIMIT)) {
      assertThat(idle.getInputStream().read()).isEqualTo(-1);
    }
    delayedResponses.complete();
    assertThat(readHead(active)).contains("200");
  }
}
