package dev.stagewrite.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.admission.RequestLimiter;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.peer.SimulatedTime;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The tests take a node's permits in place of thousands of other requests. */
@Timeout(60)
class OverloadTest extends ServerFixture {
  private static final String LARGE_TEXT = "x".repeat(600_000);

  private Semaphore getPermits(String limiterName) {
    return FieldSupport.EXTRACTION.fieldValue(
        "limits." + limiterName + ".permits", Semaphore.class, server);
  }

  @Test
  void servesSmallRequestsAtLimitOfTransfersAndListings() {
    putText("large", LARGE_TEXT);
    getPermits("downloads").drainPermits();
    getPermits("uploads").drainPermits();
    getPermits("listings").drainPermits();
    assertThatThrownBy(() -> getText("large"))
        .isInstanceOfSatisfying(
            S3Exception.class,
            e ->
                assertThat(
                        e.awsErrorDetails()
                            .sdkHttpResponse()
                            .firstMatchingHeader("x-stagewrite-overloaded"))
                    .contains("1"));
    assertError(503, "SlowDown", () -> client.listObjectsV2(request -> request.bucket(BUCKET)));
    putText("small", "text");
    assertThat(getText("small")).isEqualTo("text");

    getPermits("downloads").release();
    assertThat(getText("large")).isEqualTo(LARGE_TEXT);
  }

  @Test
  void admitsFewerDownloadsAfterSlowLookup() {
    ClientLimits limits = ClientLimits.ofStore(1, new SimulatedTime());
    RequestLimiter downloads =
        new RequestLimiter("downloads", 32 * Runtime.getRuntime().availableProcessors());
    ClientLimits testedLimits =
        new ClientLimits(
            limits.connections(),
            limits.uploads(),
            downloads,
            limits.listings(),
            limits.smallRequests(),
            limits.controlWrites(),
            limits.uploadWindow(),
            limits.downloadWindow());
    Promise<Void> completion = Promise.promise();
    testedLimits.recordLookup(Duration.ofMillis(249).toNanos());
    for (int count = 0; count <= 16 * Runtime.getRuntime().availableProcessors(); count++) {
      assertThat(downloads.admitRequest(completion::future).failed()).isFalse();
    }
    testedLimits.recordLookup(Duration.ofMillis(250).toNanos());
    assertThat(downloads.admitRequest(completion::future).cause()).matches(Failures::isOverloaded);

    completion.complete();
    assertThat(downloads.admitRequest(Future::succeededFuture).succeeded()).isTrue();
  }

  @Test
  void renewsLeaseAtLimitOfSmallRequests() {
    String etag = putText("lease", "first");
    setPermitCount("smallRequests", 0);
    assertError(503, "SlowDown", () -> putText("other", "text"));
    assertThat(
            client
                .putObject(
                    request -> request.bucket(BUCKET).key("lease").ifMatch(etag),
                    RequestBody.fromString("second"))
                .eTag())
        .isNotEqualTo(etag);
  }

  @Test
  void congestedLogRefusesOnlySmallWritesWithoutEtag() throws IOException {
    String etag = putText("lease", "first");
    backend.isCongested = true;
    try (Socket refused =
        sendHead(
            SdkHttpRequest.builder()
                .method(SdkHttpMethod.PUT)
                .putHeader("Content-Length", "4")
                .putHeader("Expect", "100-continue"),
            "small",
            "text")) {
      assertThat(readUntilClosed(refused))
          .startsWith("HTTP/1.1 503")
          .contains("x-stagewrite-overloaded");
    }
    putText("large", LARGE_TEXT);
    client.putObject(
        request -> request.bucket(BUCKET).key("lease").ifMatch(etag),
        RequestBody.fromString("second"));
    assertThat(getText("lease")).isEqualTo("second");
  }

  /** Expected to fail: a node refuses small writes without a queue, whatever their age. */
  @Test
  void knownIssueNewSmallWriteOvertakesRefusedOne() throws IOException {
    setPermitCount("smallRequests", 0);
    try (Socket refused = startSmallWrite("old", 30_000)) {
      assertThat(readStatusLine(refused)).contains("503");
    }
    getPermits("smallRequests").release();

    try (Socket later = startSmallWrite("new", 0)) {
      assertThat(readStatusLine(later)).contains("100");
      try (Socket repeated = startSmallWrite("old", 31_000)) {
        String statusLine = readStatusLine(repeated);
        assertThatThrownBy(() -> assertThat(statusLine).contains("100"))
            .hasMessageContaining("503");
      }
    }
    // The abandoned write returns its permit.
    getPermits("smallRequests").acquireUninterruptibly();
  }

  private Socket startSmallWrite(String clientId, long waitedMillis) throws IOException {
    return sendHead(
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.PUT)
            .putHeader("Content-Length", "4")
            .putHeader("Expect", "100-continue")
            .putHeader("x-stagewrite-paced", "1")
            .putHeader("x-stagewrite-client", clientId)
            .putHeader("x-stagewrite-waited-ms", Long.toString(waitedMillis)),
        clientId,
        "text");
  }

  /** Waits for the permits of earlier requests, which outlive their responses. */
  private void setPermitCount(String limiterName, int count) {
    getPermits(limiterName)
        .acquireUninterruptibly(
            FieldSupport.EXTRACTION.fieldValue(
                    "limits." + limiterName + ".maximumCount", Integer.class, server)
                - count);
  }

  @Test
  void refusesUploadBeforeItsBodyIsSent() throws IOException {
    SdkHttpRequest.Builder upload =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.PUT)
            .putHeader("Content-Length", Integer.toString(LARGE_TEXT.length()))
            .putHeader("Expect", "100-continue");
    setPermitCount("uploads", 1);
    try (Socket admitted = sendHead(upload, "admitted", LARGE_TEXT)) {
      assertThat(readStatusLine(admitted)).contains("100");
      try (Socket refused = sendHead(upload, "refused", LARGE_TEXT)) {
        assertThat(readUntilClosed(refused)).startsWith("HTTP/1.1 503").contains("SlowDown");
      }
    }
    // The abandoned upload returns its permit.
    getPermits("uploads").acquireUninterruptibly();
  }

  @Test
  void closesStalledDownloadAtLimit() throws IOException {
    client.putObject(
        request -> request.bucket(BUCKET).key("large"),
        RequestBody.fromBytes(new byte[40_000_000]));
    setPermitCount("downloads", 1);
    try (Socket stalled =
        sendHead(SdkHttpRequest.builder().method(SdkHttpMethod.GET), "large", "")) {
      assertThat(readStatusLine(stalled)).contains("200");
      assertError(503, "SlowDown", () -> getText("large"));
      getPermits("downloads").acquireUninterruptibly();
      assertThat(readUntilClosed(stalled)).hasSizeLessThan(40_000_000);
    }
  }
}
