package dev.stagewrite.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import io.vertx.core.Future;
import io.vertx.core.streams.WriteStream;
import java.util.Map;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** Another client changes a key between two steps of a request. */
class ConcurrentChangeTest extends ServerFixture {
  private static final String BUCKET_KEY = Keys.BUCKET_PREFIX + "other";
  private static final String OBJECT_KEY = Keys.formatObjectKey("other", "key");

  /** Fails the next read of a value, after giving {@code key} another locator and the same ETag. */
  private void replaceDuringNextRead(String key) {
    backend.valueSender =
        (output, data) -> {
          backend.valueSender = WriteStream::end;
          Entry old = backend.entries.get(key);
          backend.entries.put(
              key, new Entry(key, old.sizeBytes(), old.etag(), 0, Map.of(), new byte[] {'a', 1}));
          return Future.failedFuture(Failures.createLost("the body was deleted"));
        };
  }

  private Runnable prepareCompletion(String bucket) {
    String uploadId =
        client.createMultipartUpload(request -> request.bucket(bucket).key("key")).uploadId();
    String etag =
        client
            .uploadPart(
                request -> request.bucket(bucket).key("key").uploadId(uploadId).partNumber(1),
                RequestBody.fromString("a"))
            .eTag();
    CompletedPart part = CompletedPart.builder().partNumber(1).eTag(etag).build();
    return () ->
        client.completeMultipartUpload(
            request ->
                request
                    .bucket(bucket)
                    .key("key")
                    .uploadId(uploadId)
                    .multipartUpload(upload -> upload.parts(part)));
  }

  private void putIntoOtherBucket() {
    client.putObject(request -> request.bucket("other").key("key"), RequestBody.fromString("a"));
  }

  @Test
  void readsObjectThatWasReplacedWithEqualBytes() {
    putText("key", "a");
    replaceDuringNextRead(Keys.formatObjectKey(BUCKET, "key"));
    assertThat(getText("key")).isEqualTo("a");
  }

  @Test
  void completionCanBeRetriedAfterPartWasReplacedWithEqualBytes() {
    Runnable completion = prepareCompletion(BUCKET);
    replaceDuringNextRead(backend.entries.ceilingKey(Keys.PART_PREFIX));
    assertError(503, "ServiceUnavailable", completion::run);
    completion.run();
    assertThat(getText("key")).isEqualTo("a");
  }

  @Test
  void writeFailsIfItsBucketIsDeletedBeforeItsCommit() {
    client.createBucket(request -> request.bucket("other"));
    Runnable completion = prepareCompletion("other");
    backend.commitListener =
        key -> {
          if (key.equals(OBJECT_KEY)) {
            backend.entries.remove(BUCKET_KEY);
          }
        };
    for (Runnable write : new Runnable[] {this::putIntoOtherBucket, completion}) {
      client.createBucket(request -> request.bucket("other"));
      assertError(404, "NoSuchBucket", write::run);
      assertThat(backend.entries).doesNotContainKey(OBJECT_KEY);
    }
  }

  @Test
  void writeCancelsDeletionOfItsBucket() {
    backend.entries.put(
        BUCKET_KEY, new Entry(BUCKET_KEY, 0, "mark", 0, Map.of("deleting", "true"), new byte[0]));
    putIntoOtherBucket();
    assertThat(backend.entries.get(BUCKET_KEY).etag()).isNotEqualTo("mark");
  }
}
