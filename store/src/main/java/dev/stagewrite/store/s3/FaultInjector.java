package dev.stagewrite.store.s3;

import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.Listing;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** Applies the current {@link FaultSettings}. One instance serves all event loops. */
final class FaultInjector {
  private final KeyValueStore store;
  private final Random random = new Random();
  private final NavigableMap<String, Entry> deletedEntries =
      new ConcurrentSkipListMap<>(Keys.ORDER);
  private volatile FaultSettings settings = FaultSettings.NONE;

  FaultInjector(KeyValueStore store) {
    this.store = store;
  }

  FaultSettings getSettings() {
    return settings;
  }

  void setSettings(FaultSettings newSettings) {
    random.setSeed(newSettings.seed());
    deletedEntries.clear();
    settings = newSettings;
  }

  /** Delays or fails a request before it has any effect. */
  Future<Void> admitRequest(S3Request request, S3Operation operation) {
    FaultSettings current = settings;
    boolean isListing =
        operation == S3Operation.LIST_OBJECTS || operation == S3Operation.LIST_UPLOADS;
    Future<Void> result;
    if (drawEvent(current.unavailableRate())
        || (isListing && drawEvent(current.listingFailureRate()))) {
      result =
          Future.failedFuture(
              S3Error.SLOW_DOWN.createException("Injected fault: reduce the request rate"));
    } else if (operation.isWrite()
        && (request.getHeader("if-match") != null || request.getHeader("if-none-match") != null)
        && drawEvent(current.conflictRate())) {
      result =
          Future.failedFuture(
              S3Error.CONDITIONAL_REQUEST_CONFLICT.createException(
                  "Injected fault: a conflicting write is in progress"));
    } else {
      result = Future.succeededFuture();
    }
    long delayMillis =
        (long) current.requestLatencyMillis() + (isListing ? current.listingLatencyMillis() : 0);
    return delayMillis == 0
        ? result
        : Vertx.currentContext().owner().timer(delayMillis).compose(unused -> result);
  }

  boolean drawLostResponse() {
    return drawEvent(settings.lostResponseRate());
  }

  boolean drawDeleteFailure() {
    return drawEvent(settings.deleteFailureRate());
  }

  /** Returns the size of the next listing page, which is at most {@code requestedSize}. */
  int drawPageSize(int requestedSize) {
    FaultSettings current = settings;
    if (drawEvent(current.emptyPageRate())) {
      return 0;
    }
    return current.listingPageSize() == 0
        ? requestedSize
        : Math.min(requestedSize, 1 + random.nextInt(current.listingPageSize()));
  }

  /** Deletes keys, and keeps them in this node's listings for the staleness bound. */
  Future<Void> deleteKeys(List<String> keys) {
    int stalenessMillis = settings.listingStalenessMillis();
    if (stalenessMillis == 0) {
      return store.deleteKeys(keys);
    }
    return Future.all(
            keys.stream()
                .map(
                    key ->
                        store
                            .getEntry(key)
                            .onSuccess(
                                found ->
                                    found.ifPresent(
                                        entry -> {
                                          deletedEntries.put(key, entry);
                                          Vertx.currentContext()
                                              .owner()
                                              .setTimer(
                                                  stalenessMillis,
                                                  unused -> deletedEntries.remove(key, entry));
                                        })))
                .toList())
        .compose(unused -> store.deleteKeys(keys));
  }

  /** Lists as {@link KeyValueStore#listEntries} does, with the recently deleted keys. */
  Future<List<Entry>> listEntries(Listing listing) {
    return store
        .listEntries(listing)
        .map(
            entries -> {
              if (deletedEntries.isEmpty()) {
                return entries;
              }
              NavigableMap<String, Entry> merged = new TreeMap<>(Keys.ORDER);
              deletedEntries.tailMap(listing.startAfter(), false).values().stream()
                  .filter(entry -> entry.key().startsWith(listing.prefix()))
                  .limit(listing.limit())
                  .forEach(entry -> merged.put(entry.key(), entry));
              entries.forEach(entry -> merged.put(entry.key(), entry));
              return merged.values().stream().limit(listing.limit()).toList();
            });
  }

  /**
   * Returns whether an entry is too recent to be listed. Its {@code modifiedAtMillis} may come from
   * a node whose clock is hours ahead, which must not hide it for those hours.
   */
  boolean isHidden(Entry entry) {
    int stalenessMillis = settings.listingStalenessMillis();
    return Math.abs(System.currentTimeMillis() - entry.modifiedAtMillis()) < stalenessMillis;
  }

  private boolean drawEvent(double rate) {
    return rate > 0 && random.nextDouble() < rate;
  }
}
