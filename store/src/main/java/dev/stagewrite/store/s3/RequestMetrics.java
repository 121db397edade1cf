package dev.stagewrite.store.s3;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Counts requests, their time and their bytes. Each event loop has its own instance. */
final class RequestMetrics {
  private final MeterRegistry registry;
  private final Counter receivedBytes;
  private final Counter sentBytes;
  private final Map<Series, Counters> countersBySeries = new HashMap<>();

  private record Series(@Nullable S3Operation operation, int status) {}

  // A Micrometer timer would also maintain a sliding maximum on every request.
  private record Counters(Counter requestCount, Counter seconds) {}

  RequestMetrics(MeterRegistry registry) {
    this.registry = registry;
    receivedBytes = registerCounter("received.bytes", "Bytes of request bodies");
    sentBytes = registerCounter("sent.bytes", "Bytes of response bodies");
  }

  private Counter registerCounter(String name, String description, String... tags) {
    return Counter.builder("stagewrite.s3." + name)
        .description(description)
        .tags(tags)
        .register(registry);
  }

  /** {@code operation} is null for a request that was refused before it was routed. */
  void recordRequest(
      @Nullable S3Operation operation,
      int status,
      long durationNanos,
      long requestBytes,
      long responseBytes) {
    Counters counters =
        countersBySeries.computeIfAbsent(
            new Series(operation, status),
            series -> {
              String[] tags = {
                "operation",
                operation == null ? "unknown" : operation.name().toLowerCase(Locale.ROOT),
                "status",
                Integer.toString(status)
              };
              return new Counters(
                  registerCounter("requests", "Answered requests", tags),
                  registerCounter("request.seconds", "Total duration of the requests", tags));
            });
    counters.requestCount().increment();
    counters.seconds().increment((double) durationNanos / TimeUnit.SECONDS.toNanos(1));
    receivedBytes.increment((double) requestBytes);
    sentBytes.increment((double) responseBytes);
  }
}
