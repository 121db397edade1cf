package dev.stagewrite.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.CachePolicy;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.backend.Listing;
import dev.stagewrite.store.backend.WriteHints;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.streams.WriteStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A backend in memory, whose futures complete in a later turn of the event loop. */
final class InMemoryKeyValueStore implements KeyValueStore {
  volatile boolean isCongested;
  final NavigableMap<String, Entry> entries =
      Collections.synchronizedNavigableMap(new TreeMap<>(Keys.ORDER));
  volatile CachePolicy lastCachePolicy = CachePolicy.KEEP;
  final AtomicInteger openWriterCount = new AtomicInteger();
  final AtomicInteger lookupCount = new AtomicInteger();
  volatile boolean isReady = true;
  volatile BiFunction<WriteStream<Buffer>, Buffer, Future<Void>> valueSender = WriteStream::end;

  volatile Supplier<Future<Void>> appendResult = () -> runLater(() -> null);
  volatile Consumer<String> commitListener = key -> {};

  private <T> Future<T> runLater(Supplier<T> action) {
    return Future.future(
        promise ->
            Vertx.currentContext()
                .runOnContext(
                    unused -> {
                      T result;
                      synchronized (entries) {
                        result = action.get();
                      }
                      promise.complete(result);
                    }));
  }

  @Override
  public UploadLoad getUploadLoad() {
    return new UploadLoad(0, 0, 0);
  }

  @Override
  public Placement getPlacement() {
    return new Placement(1, List.of(0), List.of(0), false);
  }

  @Override
  public Health getHealth() {
    return new Health(isReady, 0, List.of(), 0, List.of());
  }

  @Override
  public Future<Optional<Entry>> getEntry(String key) {
    lookupCount.incrementAndGet();
    return runLater(() -> Optional.ofNullable(entries.get(key)));
  }

  @Override
  public void requireWriteCapacity(String key, long limitMillis) {
    if (isCongested) {
      throw Failures.createOverloaded("the log is congested");
    }
  }

  @Override
  public ValueWriter startWrite(String key, long sizeBytes, WriteHints hints) {
    lastCachePolicy = hints.cachePolicy();
    Buffer value = Buffer.buffer();
    openWriterCount.incrementAndGet();
    return new ValueWriter() {
      private boolean isCommitted;

      @Override
      public Future<Void> appendData(Buffer data) {
        value.appendBuffer(data);
        return appendResult.get();
      }

      @Override
      public Future<Outcome> commitValue(
          String etag, Map<String, String> attributes, Condition condition) {
        assertThat((long) value.length()).isEqualTo(sizeBytes);
        openWriterCount.decrementAndGet();
        isCommitted = true;
        commitListener.accept(key);
        return runLater(
            () -> {
              Outcome outcome =
                  condition.evaluate(entries.containsKey(key) ? entries.get(key).etag() : null);
              if (outcome == Outcome.WRITTEN) {
                entries.put(
                    key,
                    new Entry(
                        key,
                        sizeBytes,
                        etag,
                        System.currentTimeMillis(),
                        attributes,
                        value.getBytes()));
              }
              return outcome;
            });
      }

      @Override
      public void discardValue() {
        if (!isCommitted) {
          openWriterCount.decrementAndGet();
        }
      }
    };
  }

  @Override
  public Future<Void> deleteKeys(List<String> keys) {
    return runLater(
        () -> {
          keys.forEach(entries::remove);
          return null;
        });
  }

  @Override
  public Future<Outcome> deleteVersion(String key, String etag) {
    return runLater(
        () -> {
          Outcome outcome =
              new Condition(false, etag)
                  .evaluate(entries.containsKey(key) ? entries.get(key).etag() : null);
          if (outcome == Outcome.WRITTEN) {
            entries.remove(key);
          }
          return outcome;
        });
  }

  @Override
  public Future<List<Entry>> listEntries(Listing listing) {
    Set<String> childPrefixes = new HashSet<>();
    return runLater(
        () ->
            entries.tailMap(listing.startAfter(), false).values().stream()
                .filter(entry -> entry.key().startsWith(listing.prefix()))
                .filter(
                    entry ->
                        listing.findChildPrefix(entry.key()).map(childPrefixes::add).orElse(true))
                .limit(listing.limit())
                .toList());
  }

  @Override
  public Future<Void> sendValue(Entry entry, long offset, long length, WriteStream<Buffer> output) {
    return valueSender.apply(
        output,
        Buffer.buffer(Arrays.copyOfRange(entry.locator(), (int) offset, (int) (offset + length))));
  }

  @Override
  public void close() {}
}
