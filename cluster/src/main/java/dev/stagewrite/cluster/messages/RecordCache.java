package dev.stagewrite.cluster.messages;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.DelegatingObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.WriteCondition;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * A store that keeps the small immutable records that it writes: plans, stage records and exchange
 * indexes. Processes pass them on with their messages, which saves the receiver sequential reads at
 * the start of each query stage (journal/fixed-cost.md). Each of these keys contains a plan id or a
 * generation, so none is ever reused. Thread-safe.
 */
public final class RecordCache extends DelegatingObjectStore {
  private static final Pattern IMMUTABLE_KEY =
      Pattern.compile(
          "/_jobs/[^/]+/(plans/[^/]+/(plan|batches-0)|stages/[^/]+|exchange/[^/]+/index-\\d+)$");
  private static final int RECORD_LIMIT_BYTES = 256 << 10;
  private static final int CAPACITY_BYTES = 16 << 20;
  private static final Duration RETENTION = Duration.ofSeconds(10);

  private final Cache<Location, CachedRecord> records =
      Caffeine.newBuilder()
          .maximumWeight(CAPACITY_BYTES)
          .<Location, CachedRecord>weigher((location, record) -> record.object().content().length)
          .expireAfterWrite(RETENTION)
          .executor(Runnable::run)
          .build();

  /** A record that the store has acknowledged. */
  public record CachedRecord(Location location, StoredObject object) {}

  public RecordCache(ObjectStore delegate) {
    super(delegate);
  }

  /** Adds records that another process wrote. */
  public void addRecords(List<CachedRecord> added) {
    added.forEach(record -> records.put(record.location(), record));
  }

  /** Returns the cached records of a job. */
  public List<CachedRecord> listRecords(Job job) {
    Location prefix = job.getTable().getLayout().getJobPrefix(job.getId());
    return records.asMap().values().stream()
        .filter(record -> prefix.relativize(record.location()).isPresent())
        .toList();
  }

  @Override
  public Optional<StoredObject> getObject(Location location) {
    CachedRecord record = records.getIfPresent(location);
    return record != null ? Optional.of(record.object()) : delegate.getObject(location);
  }

  @Override
  public Optional<String> putObject(Location location, Payload payload, WriteCondition condition) {
    Optional<String> etag = delegate.putObject(location, payload, condition);
    if (etag.isPresent()
        && payload.getSizeBytes() <= RECORD_LIMIT_BYTES
        && IMMUTABLE_KEY.matcher(location.uri()).find()) {
      try (InputStream content = payload.openStream()) {
        records.put(
            location,
            new CachedRecord(location, new StoredObject(content.readAllBytes(), etag.get())));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return etag;
  }

  @Override
  protected <T> T intercept(
      Operation operation, Location location, Function<ObjectStore, T> request) {
    return request.apply(delegate);
  }
}
