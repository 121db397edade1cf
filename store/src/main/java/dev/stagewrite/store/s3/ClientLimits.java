package dev.stagewrite.store.s3;

import dev.stagewrite.store.admission.ConnectionLimiter;
import dev.stagewrite.store.admission.DescriptorBudget;
import dev.stagewrite.store.admission.RequestLimiter;
import dev.stagewrite.store.peer.TimeSource;
import dev.stagewrite.store.state.BodyId;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The limits of the S3 port, which all its event loops share. Each kind of request has its own, so
 * that transfers cannot displace small requests, and neither can displace the renewal of a lease.
 *
 * @param downloads reads of bodies, which also count as small requests
 * @param controlWrites small writes with If-Match
 */
record ClientLimits(
    ConnectionLimiter connections,
    RequestLimiter uploads,
    RequestLimiter downloads,
    RequestLimiter listings,
    RequestLimiter smallRequests,
    RequestLimiter controlWrites,
    TransferWindow uploadWindow,
    TransferWindow downloadWindow) {
  /** A lookup on an idle node takes about a millisecond. */
  private static final long SLOW_LOOKUP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long CONGESTION_NANOS = TimeUnit.SECONDS.toNanos(2);

  static ClientLimits ofStore(int groupCount, TimeSource time) {
    return new ClientLimits(
        new ConnectionLimiter(DescriptorBudget.CLIENT_CONNECTIONS.getLimit()),
        RequestLimiter.limitClientUploads(groupCount > 1),
        RequestLimiter.limitDownloads(DescriptorBudget.CLIENT_DOWNLOADS),
        RequestLimiter.limitListings(groupCount),
        new RequestLimiter("requests", DescriptorBudget.SMALL_REQUESTS.getLimit()),
        new RequestLimiter("replacements", DescriptorBudget.CONTROL_WRITES.getLimit()),
        new TransferWindow(time, "uploads"),
        new TransferWindow(time, "downloads"));
  }

  static boolean isControlWrite(HttpServerRequest request) {
    return HttpMethod.PUT.equals(request.method()) && request.headers().contains("if-match");
  }

  RequestLimiter selectLimiter(S3Request request, S3Operation operation) {
    return switch (operation) {
      case PUT_OBJECT, UPLOAD_PART -> {
        if (RequestBody.readSize(request) > BodyId.INLINE_LIMIT_BYTES) {
          yield uploads;
        }
        yield isControlWrite(request.getHttp()) ? controlWrites : smallRequests;
      }
      case COMPLETE_UPLOAD -> uploads;
      case LIST_OBJECTS, LIST_UPLOADS -> listings;
      default -> smallRequests;
    };
  }

  /**
   * Admits fewer transfers after a slow lookup of a key. They share the event loops with small
   * requests, so their number sets the latency of those on a node that lacks CPU time.
   */
  void recordLookup(long latencyNanos) {
    if (latencyNanos >= SLOW_LOOKUP_NANOS) {
      long untilNanos = System.nanoTime() + CONGESTION_NANOS;
      downloads.reportCongestion(untilNanos);
      uploads.reportCongestion(untilNanos);
    }
  }

  void registerGauges(MeterRegistry registry) {
    Gauge.builder("stagewrite.s3.connections", connections::getConnectionCount)
        .description("Open connections of the S3 port")
        .register(registry);
    for (RequestLimiter limiter :
        List.of(uploads, downloads, listings, smallRequests, controlWrites)) {
      Gauge.builder("stagewrite.s3.active.requests", limiter::getActiveCount)
          .description("Requests that count towards a limit")
          .tag("kind", limiter.getKind())
          .register(registry);
    }
  }
}
