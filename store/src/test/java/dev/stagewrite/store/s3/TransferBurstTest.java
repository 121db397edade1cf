package dev.stagewrite.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

/** A burst arrives while the node's only event loop gets no CPU time. */
@Timeout(60)
class TransferBurstTest extends ServerFixture {
  private static final int DOWNLOAD_COUNT = 60;

  @Override
  int getEventLoopCount() {
    return 1;
  }

  /** Expected to fail: an event loop serves its connections in the order of their arrival. */
  @Test
  void knownIssueLeaseRenewalWaitsBehindBurstOfDownloads() throws IOException {
    putText("large", "x".repeat(100_000));
    String etag = putText("lease", "first");
    backend.lookupCount.set(0);
    CompletableFuture<Integer> precedingCount = new CompletableFuture<>();
    backend.commitListener = key -> precedingCount.complete(backend.lookupCount.get());
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    vertx.runOnContext(unused -> resumption.join());

    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < DOWNLOAD_COUNT) {
        sockets.add(sendHead(SdkHttpRequest.builder().method(SdkHttpMethod.GET), "large", ""));
      }
      Socket renewal =
          sendHead(
              SdkHttpRequest.builder()
                  .method(SdkHttpMethod.PUT)
                  .putHeader("Content-Length", "4")
                  .putHeader("If-Match", etag),
              "lease",
              "text");
      sockets.add(renewal);
      renewal.getOutputStream().write("text".getBytes(UTF_8));
      resumption.complete(true);
      assertThat(readStatusLine(renewal)).contains("200");
    } finally {
      resumption.complete(true);
      for (Socket socket : sockets) {
        socket.close();
      }
    }

    assertThatThrownBy(() -> assertThat(precedingCount.join()).isLessThan(DOWNLOAD_COUNT / 4))
        .isInstanceOf(AssertionError.class);
  }
}
