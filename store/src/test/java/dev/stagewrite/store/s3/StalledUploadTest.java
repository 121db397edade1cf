package dev.stagewrite.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.Failures;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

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
        FieldSupport.EXTRACTION.fieldValue("limits.uploads.permits", Semaphore.class, server);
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

      backend.appendResult = () -> Future.failedFuture(Failures.createOverloaded("no majority"));
      assertError(503, "SlowDown", () -> putText("key", TEXT));
      assertThat(readUntilClosed(stalled)).contains("503", "SlowDown");
    }
  }

  @Test
  void reportsUnavailableBackendDuringAppend() {
    backend.appendResult = () -> Future.failedFuture(Failures.createUnavailable("no majority"));

    assertError(503, "ServiceUnavailable", () -> putText("key", TEXT));
  }

  @Test
  void abortsStalledSmallWriteAtLimit() throws Exception {
    Semaphore permits =
        FieldSupport.EXTRACTION.fieldValue("limits.smallRequests.permits", Semaphore.class, server);
    permits.drainPermits();
    permits.release();
    try (Socket stalled = startUpload("stalled", 60_000, 30_000)) {
      assertThat(readUntilClosed(stalled)).contains("503", "SlowDown");
    }
    putText("key", "text");
  }

  private Socket startUpload(String key, int sizeBytes, int sentBytes) throws IOException {
    Socket socket =
        sendHead(
            SdkHttpRequest.builder()
                .method(SdkHttpMethod.PUT)
                .putHeader("Content-Length", String.valueOf(sizeBytes)),
            key,
            TEXT.substring(0, sizeBytes));
    sendBytes(socket, sentBytes);
    return socket;
  }

  private static void sendBytes(Socket socket, int byteCount) throws IOException {
    socket.getOutputStream().write(TEXT.getBytes(UTF_8), 0, byteCount);
  }
}
