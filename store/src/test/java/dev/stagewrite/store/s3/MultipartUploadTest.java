package dev.stagewrite.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Promise;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** Multipart uploads through the unmodified AWS SDK. */
class MultipartUploadTest extends ServerFixture {
  private static final byte[] FIRST_PART = generateBytes(5 << 20);

  private String createUpload(String key) {
    return client
        .createMultipartUpload(request -> request.bucket(BUCKET).key(key).contentType("text/csv"))
        .uploadId();
  }

  private CompletedPart uploadPart(String uploadId, int partNumber, byte[] content) {
    return CompletedPart.builder()
        .partNumber(partNumber)
        .eTag(
            client
                .uploadPart(
                    request ->
                        request.bucket(BUCKET).key("key").uploadId(uploadId).partNumber(partNumber),
                    RequestBody.fromBytes(content))
                .eTag())
        .build();
  }

  private String completeUpload(String uploadId, CompletedPart... parts) {
    return client
        .completeMultipartUpload(
            request ->
                request
                    .bucket(BUCKET)
                    .key("key")
                    .uploadId(uploadId)
                    .ifNoneMatch("*")
                    .multipartUpload(upload -> upload.parts(parts)))
        .eTag();
  }

  @Test
  void concatenatesPartsAndAnswersRepeatedCompletion() {
    String uploadId = createUpload("key");
    CompletedPart last = uploadPart(uploadId, 10, new byte[] {7});
    CompletedPart first = uploadPart(uploadId, 2, FIRST_PART);
    uploadPart(uploadId, 3, new byte[] {1});
    assertThat(
            client
                .listPartsPaginator(
                    request -> request.bucket(BUCKET).key("key").uploadId(uploadId).maxParts(1))
                .parts())
        .extracting(part -> part.partNumber())
        .containsExactly(2, 3, 10);
    String etag = completeUpload(uploadId, first, last);
    assertThat(completeUpload(uploadId, first, last)).isEqualTo(etag);
    var object = client.getObjectAsBytes(request -> request.bucket(BUCKET).key("key"));
    assertThat(object.asByteArrayUnsafe())
        .isEqualTo(
            ByteBuffer.allocate(FIRST_PART.length + 1).put(FIRST_PART).put((byte) 7).array());
    assertThat(object.response().contentType()).isEqualTo("text/csv");
    assertThat(backend.entries).hasSize(1);
  }

  @Test
  void refusesInvalidCompletions() {
    String uploadId = createUpload("key");
    CompletedPart first = uploadPart(uploadId, 1, new byte[] {1});
    CompletedPart second = uploadPart(uploadId, 2, new byte[] {2});
    assertError(400, "EntityTooSmall", () -> completeUpload(uploadId, first, second));
    assertError(400, "InvalidPartOrder", () -> completeUpload(uploadId, second, first));
    assertError(
        400,
        "InvalidPart",
        () -> completeUpload(uploadId, first.toBuilder().eTag(second.eTag()).build()));
    assertError(400, "InvalidArgument", () -> uploadPart(uploadId, 10_001, new byte[0]));
    assertError(
        400,
        "BadDigest",
        () ->
            client.completeMultipartUpload(
                request ->
                    request
                        .bucket(BUCKET)
                        .key("key")
                        .uploadId(uploadId)
                        .checksumType("FULL_OBJECT")
                        .checksumCRC32C("AAAAAA==")
                        .multipartUpload(upload -> upload.parts(first))));
    putText("key", "winner");
    assertError(412, "PreconditionFailed", () -> completeUpload(uploadId, first));
    assertThat(getText("key")).isEqualTo("winner");
  }

  @Test
  void listsAndAbortsUploads() {
    List<String> uploadIds =
        Stream.of("key", "key", "key 2", "other").map(this::createUpload).toList();
    assertThat(
            client
                .listMultipartUploadsPaginator(
                    request -> request.bucket(BUCKET).prefix("key").maxUploads(1))
                .uploads())
        .extracting(upload -> upload.uploadId())
        .containsExactlyInAnyOrderElementsOf(uploadIds.subList(0, 3));
    uploadPart(uploadIds.get(0), 1, new byte[] {1});
    client.abortMultipartUpload(
        request -> request.bucket(BUCKET).key("key").uploadId(uploadIds.get(0)));
    assertError(404, "NoSuchUpload", () -> uploadPart(uploadIds.get(0), 1, new byte[] {1}));
    assertThat(backend.entries).hasSize(3);
  }

  @Test
  void expiresOnlyOldUploads() {
    uploadPart(createUpload("key"), 1, new byte[] {1});
    putText("object", "text");
    expireUploads(Duration.ofDays(6));
    assertThat(backend.entries).hasSize(3);
    expireUploads(Duration.ofDays(8));
    assertThat(backend.entries).containsOnlyKeys(Keys.formatObjectKey(BUCKET, "object"));
  }

  private void expireUploads(Duration elapsed) {
    Promise<Void> promise = Promise.promise();
    vertx.runOnContext(
        unused ->
            new Uploads(backend)
                .expireUploads(System.currentTimeMillis() + elapsed.toMillis())
                .onComplete(promise));
    promise.future().await();
  }
}
