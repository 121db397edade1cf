package dev.stagewrite.store.s3;

import dev.stagewrite.store.backend.KeyValueStore;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Tells clients which keys this node holds, so that they can avoid forwarded requests
 * (docs/s3-api.md). Each event loop has its own instance.
 */
final class PlacementHeader {
  private static final CharSequence NAME = HttpHeaders.createOptimized("x-stagewrite-placement");
  private static final String REPAIRING_NAME = "x-stagewrite-repairing";
  private static final long CACHE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final KeyValueStore store;
  private long expiresAtNanos = System.nanoTime();
  private CharSequence value = "";
  private boolean isRepairing;

  PlacementHeader(KeyValueStore store) {
    this.store = store;
  }

  void addTo(HttpServerResponse response) {
    long nowNanos = System.nanoTime();
    if (nowNanos - expiresAtNanos >= 0) {
      expiresAtNanos = nowNanos + CACHE_NANOS;
      KeyValueStore.Placement placement = store.getPlacement();
      isRepairing = placement.isRepairing();
      value =
          HttpHeaders.createOptimized(
              "v1 groups="
                  + placement.groupCount()
                  + " holds="
                  + formatGroups(placement.heldGroups())
                  + " leads="
                  + formatGroups(placement.ledGroups()));
    }
    response.putHeader(NAME, value);
    if (isRepairing) {
      response.putHeader(REPAIRING_NAME, "1");
    }
  }

  private static String formatGroups(List<Integer> groups) {
    return groups.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
