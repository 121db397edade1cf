package dev.stagewrite.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.chunk.UploadLimiter;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.Socket;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;

/** Uploads whose senders send nothing for longer than the stall timeout of 5 s. */
class StalledUploadTest extends ServerFixture {

  /** Is below the size of a chunk, so each read reaches the backend. */
  private static final int UNCHUNKED_BYTES = 400_000;

  private static final int CHUNKED_BYTES = 2_000_000;
  private static final String TEXT = "x".repeat(CHUNKED_BYTES);
  private static final int STEP_COUNT = 14;
  private static final long STEP_MILLIS = 500;

  @Test
  void abortsOnlyStalledSenderAtLimit() throws Exception {
    Semaphore permits =
        FieldSupport.EXTRACTION.fieldValue("uploadLimiter.permits", Semaphore.class, server);
    permits.drainPermits();
    permits.release(3);
    Promise<Void> capacity = Promise.promise();
    CompletableFuture<Context> pausedContext = new CompletableFuture<>();
    backend.appendResult =
        () -> {
          pausedContext.complete(Vertx.currentContext());
          return capacity.future();
        };
    try (Socket paused = startUpload("paused", UNCHUNKED_BYTES, UNCHUNKED_BYTES - 1)) {
      Context context = pausedContext.get(30, TimeUnit.SECONDS);
      try (Socket slow = startUpload("slow", CHUNKED_BYTES, 1);
          Socket stalled = startUpload("stalled", CHUNKED_BYTES, 0)) {
        while (backend.openWriterCount.get() < 3) {
          Thread.sleep(10);
        }
        for (int step = 0; step < STEP_COUNT; step++) {
          // These bytes stay below the receive watermark, so the node does not read them.
          sendBytes(slow, 1);
          Thread.sleep(STEP_MILLIS);
          // The node stays at its limit after the abort.
          permits.drainPermits();
        }
        assertThat(readUntilClosed(stalled)).contains("503", "SlowDown");
        backend.appendResult = Future::succeededFuture;
        context.runOnContext(unused -> capacity.complete());
        sendBytes(slow, CHUNKED_BYTES - 1 - STEP_COUNT);
        assertThat(readStatusLine(slow)).contains("200");
        sendBytes(paused, 1);
        assertThat(readStatusLine(paused)).contains("200");
      }
    }
    assertThat(backend.entries.keySet()).noneMatch(key -> key.endsWith("stalled"));
    assertThat(getText("slow")).isEqualTo(TEXT);
    assertThat(getText("paused")).hasSize(UNCHUNKED_BYTES);
  }

  @Test
  void keepsStalledSendersUntilReplicaRefusesUpload() throws Exception {
    try (Socket resumed = startUpload("resumed", CHUNKED_BYTES, 1);
        Socket stalled = startUpload("stalled", CHUNKED_BYTES, 0)) {
      Thread.sleep(STEP_COUNT * STEP_MILLIS);
      sendBytes(resumed, CHUNKED_BYTES - 1);
      assertThat(readStatusLine(resumed)).contains("200");

      UploadLimiter peerLimiter = UploadLimiter.createPeerLimiter();
      FieldSupport.EXTRACTION.fieldValue("permits", Semaphore.class, peerLimiter).drainPermits();
      String refusal = peerLimiter.admitUpload(Future::succeededFuture).cause().getMessage();
      backend.appendResult =
          () -> Future.failedFuture(Failures.createUnavailable("no majority: " + refusal));
      assertError(503, "ServiceUnavailable", () -> putText("key", TEXT));
      assertThat(readUntilClosed(stalled)).contains("503", "SlowDown");
    }
  }

  private Socket startUpload(String key, int sizeBytes, int sentBytes) throws IOException {
    SdkHttpRequest unsigned =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.PUT)
            .uri(endpoint.resolve("/warehouse/" + key))
            .putHeader("Content-Length", String.valueOf(sizeBytes))
            .build();
    StringBuilder head = new StringBuilder("PUT /warehouse/" + key + " HTTP/1.1\r\n");
    AwsV4HttpSigner.create()
        .sign(
            request ->
                request
                    .identity(AwsCredentialsIdentity.create("writer", "writer-secret"))
                    .request(unsigned)
                    .payload(ContentStreamProvider.fromUtf8String(TEXT.substring(0, sizeBytes)))
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                    .putProperty(AwsV4HttpSigner.REGION_NAME, "us-east-1"))
        .request()
        .forEachHeader((name, values) -> head.append(name + ": " + values.get(0) + "\r\n"));
    Socket socket = new Socket(endpoint.getHost(), endpoint.getPort());
    socket.setSoTimeout(15_000);
    socket.setTcpNoDelay(true);
    socket.getOutputStream().write((head + "\r\n").getBytes(UTF_8));
    sendBytes(socket, sentBytes);
    return socket;
  }

  private static void sendBytes(Socket socket, int byteCount) throws IOException {
    socket.getOutputStream().write(TEXT.getBytes(UTF_8), 0, byteCount);
  }

  private static String readStatusLine(Socket socket) throws IOException {
    return new Scanner(socket.getInputStream(), UTF_8).nextLine();
  }

  /** The sender must have left no unread byte on the node, whose close would then be a reset. */
  private static String readUntilClosed(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }
}
