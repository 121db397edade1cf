package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.impl.bootstrap.HttpServer;
import org.apache.hc.core5.http.impl.bootstrap.ServerBootstrap;
import org.junit.jupiter.api.Test;

/** The S3 client against two endpoints of one store whose clocks differ. */
class EndpointClockTest {
  private static final DateTimeFormatter SIGNATURE_TIME =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmssX", Locale.ROOT);
  private final AtomicInteger refusalCount = new AtomicInteger();

  @Test
  void correctsTheClockOnceForEachEndpoint() throws IOException {
    try (HttpServer exact = startServer(Duration.ZERO);
        HttpServer skewed = startServer(Duration.ofHours(3))) {
      ObjectStore store =
          ObjectStores.fromVariables(
              Map.of(
                  "AWS_ACCESS_KEY_ID",
                  "key",
                  "AWS_SECRET_ACCESS_KEY",
                  "secret",
                  "STAGEWRITE_S3_ENDPOINTS",
                  "http://127.0.0.1:"
                      + exact.getLocalPort()
                      + ",http://127.0.0.1:"
                      + skewed.getLocalPort()));
      for (int index = 0; index < 20; index++) {
        assertThat(store.headObject(Location.of("bucket", "absent"))).isEmpty();
      }
      assertThat(refusalCount).hasValueLessThanOrEqualTo(1);
    }
  }

  private HttpServer startServer(Duration clockOffset) throws IOException {
    HttpServer server =
        ServerBootstrap.bootstrap()
            .setLocalAddress(InetAddress.getLoopbackAddress())
            .setRequestRouter(
                (routed, routingContext) ->
                    (request, response, context) -> {
                      Instant now = Instant.now().plus(clockOffset);
                      Instant signedAt =
                          SIGNATURE_TIME.parse(
                              request.getFirstHeader("x-amz-date").getValue(), Instant::from);
                      boolean isSkewed = Duration.between(signedAt, now).abs().toMinutes() > 15;
                      refusalCount.addAndGet(isSkewed ? 1 : 0);
                      response.setHeader("Date", DateUtils.formatStandardDate(now));
                      response.setHeader("x-amz-request-id", "1");
                      response.setCode(isSkewed ? 403 : 404);
                    })
            .create();
    server.start();
    return server;
  }
}
