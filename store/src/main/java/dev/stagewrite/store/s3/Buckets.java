package dev.stagewrite.store.s3;

import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The bucket operations. Each event loop has its own instance. */
final class Buckets {
  /** Exists in every store, so that a new store needs no setup. */
  private static final String DEFAULT_BUCKET = "warehouse";

  private static final long CACHE_MILLIS = 500;
  private final KeyValueStore store;
  private final Map<String, Long> confirmedAtNanos = new HashMap<>();

  Buckets(KeyValueStore store) {
    this.store = store;
  }

  /** Fails with NoSuchBucket unless the bucket existed within the last {@link #CACHE_MILLIS}. */
  Future<Void> requireBucket(String bucket) {
    long nowNanos = System.nanoTime();
    Long confirmed = confirmedAtNanos.get(bucket);
    if (bucket.equals(DEFAULT_BUCKET)
        || (confirmed != null
            && nowNanos - confirmed < TimeUnit.MILLISECONDS.toNanos(CACHE_MILLIS))) {
      return Future.succeededFuture();
    }
    return store
        .getEntry(Keys.BUCKET_PREFIX + bucket)
        .compose(
            entry -> {
              if (entry.isEmpty()) {
                throw S3Error.NO_SUCH_BUCKET.createException(
                    "The bucket '" + bucket + "' does not exist");
              }
              confirmedAtNanos.put(bucket, nowNanos);
              return Future.succeededFuture();
            });
  }

  /** Creates a bucket. As in S3's us-east-1, creating an existing bucket succeeds. */
  Future<Response> createBucket(String bucket) {
    return store
        .startWrite(Keys.BUCKET_PREFIX + bucket, 0)
        .commitValue(Conditions.generateEtag(1), Map.of(), new Condition(true, null))
        .map(unused -> Response.ofStatus(200));
  }

  Future<Response> deleteBucket(String bucket) {
    if (bucket.equals(DEFAULT_BUCKET)) {
      throw S3Error.ACCESS_DENIED.createException(
          "The bucket '" + DEFAULT_BUCKET + "' cannot be deleted");
    }
    // Nodes accept writes until their caches expire. If one arrived, the bucket is restored.
    return requireEmpty(bucket)
        .compose(unused -> store.deleteKeys(List.of(Keys.BUCKET_PREFIX + bucket)))
        .compose(unused -> Vertx.currentContext().owner().timer(2 * CACHE_MILLIS))
        .compose(
            unused ->
                requireEmpty(bucket)
                    .recover(
                        cause ->
                            createBucket(bucket).compose(restored -> Future.failedFuture(cause))))
        .map(unused -> Response.ofStatus(204));
  }

  private Future<Void> requireEmpty(String bucket) {
    return store
        .listEntries(Keys.formatObjectKey(bucket, ""), "", 1)
        .compose(
            entries ->
                entries.isEmpty()
                    ? Future.succeededFuture()
                    : Future.failedFuture(
                        S3Error.BUCKET_NOT_EMPTY.createException(
                            "The bucket '" + bucket + "' is not empty")));
  }

  Future<Response> listBuckets(String prefix) {
    return store
        .listEntries(Keys.BUCKET_PREFIX, "", Limits.BUCKET_PAGE_SIZE)
        .map(
            entries -> {
              Map<String, Long> createdAtMillis = new TreeMap<>(Map.of(DEFAULT_BUCKET, 0L));
              entries.forEach(
                  entry ->
                      createdAtMillis.put(
                          entry.key().substring(Keys.BUCKET_PREFIX.length()),
                          entry.modifiedAtMillis()));
              createdAtMillis.keySet().removeIf(name -> !name.startsWith(prefix));
              XmlWriter xml = new XmlWriter("ListAllMyBucketsResult").startElement("Buckets");
              createdAtMillis.forEach(
                  (name, millis) ->
                      xml.startElement("Bucket")
                          .addElement("Name", name)
                          .addTimestamp("CreationDate", millis)
                          .endElement());
              return Response.of(xml);
            });
  }
}
