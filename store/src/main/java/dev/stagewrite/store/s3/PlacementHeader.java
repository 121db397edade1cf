package dev.stagewrite.store.s3;

import dev.stagewrite.store.backend.KeyValueStore;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Tells clients which keys this node holds and how busy it is, so that they can avoid forwarded
 * requests and backlogs (docs/s3-api.md). Each event loop has its own instance.
 */
final class PlacementHeader {
  private static final CharSequence NAME = HttpHeaders.createOptimized("x-stagewrite-placement");
  private static final CharSequence LOAD_NAME = HttpHeaders.createOptimized("x-stagewrite-load");
  private static final long CACHE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final KeyValueStore store;
  private long expiresAtNanos = System.nanoTime();
  private CharSequence value = "";
  private CharSequence loadValue = "";

  PlacementHeader(KeyValueStore store) {
    this.store = store;
  }

  void addTo(HttpServerResponse response) {
    long nowNanos = System.nanoTime();
    if (nowNanos - expiresAtNanos >= 0) {
      expiresAtNanos = nowNanos + CACHE_NANOS;
      KeyValueStore.Placement placement = store.getPlacement();
      value =
          HttpHeaders.createOptimized(
              "v1 groups="
                  + placement.groupCount()
                  + " holds="
                  + formatGroups(placement.heldGroups())
                  + " leads="
                  + formatGroups(placement.ledGroups()));
      loadValue =
          HttpHeaders.createOptimized(
              "v1 writes=" + placement.writeCount() + " free=" + placement.freeBytes());
    }
    response.putHeader(NAME, value).putHeader(LOAD_NAME, loadValue);
  }

  private static String formatGroups(List<Integer> groups) {
    return groups.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
