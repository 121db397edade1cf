package dev.stagewrite.store.s3;

import dev.stagewrite.store.backend.CachePolicy;
import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.KeyValueStore.Outcome;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.backend.WriteHints;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The bucket operations. Each event loop has its own instance. */
final class Buckets {
  /** Exists in every store, so that a new store needs no setup. */
  private static final String DEFAULT_BUCKET = "warehouse";

  private static final long CACHE_MILLIS = 500;

  /** The attribute of a bucket whose deletion has started. A write removes it. */
  private static final String DELETING = "deleting";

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
                throw createMissingBucketException(bucket);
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
    // An object that is committed after the second listing finds the mark; see confirmWrite.
    String markEtag = Conditions.generateEtag(1);
    return requireEmpty(bucket)
        .compose(unused -> store.getEntry(Keys.BUCKET_PREFIX + bucket))
        .map(entry -> entry.orElseThrow(() -> createMissingBucketException(bucket)))
        .compose(entry -> replaceEntry(entry, markEtag, Map.of(DELETING, "true")))
        .compose(unused -> requireEmpty(bucket))
        .compose(unused -> store.deleteVersion(Keys.BUCKET_PREFIX + bucket, markEtag))
        .compose(
            outcome -> {
              if (outcome == Outcome.KEY_MISSING) {
                throw createMissingBucketException(bucket);
              }
              if (outcome == Outcome.CONDITION_FAILED) {
                throw S3Error.BUCKET_NOT_EMPTY.createException(
                    "The bucket '" + bucket + "' was written during its deletion");
              }
              // Other requests find the bucket until their caches expire.
              return Vertx.currentContext().owner().timer(2 * CACHE_MILLIS);
            })
        .map(unused -> Response.ofStatus(204));
  }

  /**
   * Must follow the commit of an object with {@code etag}. Cancels a deletion of the bucket that is
   * in progress. If the bucket is gone, deletes the object and fails with NoSuchBucket.
   */
  Future<Void> confirmWrite(S3Request request, String etag) {
    String bucket = request.getBucket();
    if (bucket.equals(DEFAULT_BUCKET)) {
      return Future.succeededFuture();
    }
    return store
        .getEntry(Keys.BUCKET_PREFIX + bucket)
        .compose(
            entry -> {
              if (entry.isEmpty()) {
                return store
                    .deleteVersion(request.getObjectKey(), etag)
                    .compose(unused -> Future.failedFuture(createMissingBucketException(bucket)));
              }
              return entry.get().attributes().containsKey(DELETING)
                  ? replaceEntry(entry.get(), Conditions.generateEtag(1), Map.of())
                      .compose(
                          outcome ->
                              outcome == Outcome.WRITTEN
                                  ? Future.succeededFuture()
                                  : confirmWrite(request, etag))
                  : Future.succeededFuture();
            });
  }

  private Future<Outcome> replaceEntry(Entry entry, String etag, Map<String, String> attributes) {
    return store
        .startWrite(entry.key(), 0, new WriteHints(CachePolicy.KEEP, true, false))
        .commitValue(etag, attributes, new Condition(false, entry.etag()));
  }

  private static StoreException createMissingBucketException(String bucket) {
    return S3Error.NO_SUCH_BUCKET.createException("The bucket '" + bucket + "' does not exist");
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
