package dev.stagewrite.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** CompleteMultipartUpload verifies every checksum and size that it is given. */
class CompletionChecksumsTest extends ServerFixture {
  private static final byte[] CONTENT = generateBytes(100);
  private static final String WRONG_CHECKSUM = "AAAAAA==";
  private static final String FULL_CHECKSUM = encodeCrc32(CONTENT);
  private static final String COMPOSITE_CHECKSUM =
      encodeCrc32(Base64.getDecoder().decode(FULL_CHECKSUM));
  private String uploadId;
  private CompletedPart part;

  private static String encodeCrc32(byte[] content) {
    CRC32 checksum = new CRC32();
    checksum.update(content);
    return Base64.getEncoder()
        .encodeToString(ByteBuffer.allocate(4).putInt((int) checksum.getValue()).array());
  }

  @BeforeEach
  void uploadPart() {
    uploadId =
        client
            .createMultipartUpload(
                request -> request.bucket(BUCKET).key("key").checksumAlgorithm("CRC32"))
            .uploadId();
    var response =
        client.uploadPart(
            request -> request.bucket(BUCKET).key("key").uploadId(uploadId).partNumber(1),
            RequestBody.fromBytes(CONTENT));
    part =
        CompletedPart.builder()
            .partNumber(1)
            .eTag(response.eTag())
            .checksumCRC32(response.checksumCRC32())
            .build();
  }

  private void completeUpload(Consumer<CompleteMultipartUploadRequest.Builder> options) {
    client.completeMultipartUpload(
        request ->
            options.accept(
                request
                    .bucket(BUCKET)
                    .key("key")
                    .uploadId(uploadId)
                    .multipartUpload(upload -> upload.parts(part))));
  }

  private void assertRefused(
      String code, Consumer<CompleteMultipartUploadRequest.Builder> options) {
    assertError(400, code, () -> completeUpload(options));
    assertError(404, "NoSuchKey", () -> getText("key"));
  }

  @Test
  void refusesEachWrongValue() {
    assertRefused("BadDigest", request -> request.checksumCRC32(WRONG_CHECKSUM));
    assertRefused("BadDigest", request -> request.checksumCRC32(COMPOSITE_CHECKSUM + "-2"));
    assertRefused(
        "BadDigest", request -> request.checksumType("COMPOSITE").checksumCRC32(FULL_CHECKSUM));
    assertRefused(
        "BadDigest",
        request -> request.checksumType("FULL_OBJECT").checksumCRC32(COMPOSITE_CHECKSUM));
    assertRefused("InvalidRequest", request -> request.mpuObjectSize(99L));
    CompletedPart wrongPart = part.toBuilder().checksumCRC32(WRONG_CHECKSUM).build();
    assertRefused(
        "InvalidPart", request -> request.multipartUpload(upload -> upload.parts(wrongPart)));
  }

  @Test
  void acceptsFullObjectChecksumWithoutType() {
    completeUpload(request -> request.checksumCRC32(FULL_CHECKSUM).mpuObjectSize(100L));
    assertThat(
            client
                .headObject(request -> request.bucket(BUCKET).key("key").checksumMode("ENABLED"))
                .checksumCRC32())
        .isEqualTo(FULL_CHECKSUM);
  }

  /** Releases 0.1.0 and 0.2.0 give each object the ETag of a completion without checksums. */
  @Test
  void confirmsRepeatedCompletionOfEarlierRelease() {
    CompletedPart plainPart = part.toBuilder().checksumCRC32(null).build();
    completeUpload(request -> request.multipartUpload(upload -> upload.parts(plainPart)));
    String expectedEtag = client.headObject(request -> request.bucket(BUCKET).key("key")).eTag();
    assertThat(
            client
                .completeMultipartUpload(
                    request ->
                        request
                            .bucket(BUCKET)
                            .key("key")
                            .uploadId(uploadId)
                            .multipartUpload(upload -> upload.parts(part)))
                .eTag())
        .isEqualTo(expectedEtag);
    completeUpload(request -> request.checksumCRC32(COMPOSITE_CHECKSUM + "-1"));
    assertError(
        404,
        "NoSuchUpload",
        () -> completeUpload(request -> request.checksumCRC32(WRONG_CHECKSUM + "-1")));
    assertError(
        404,
        "NoSuchUpload",
        () -> completeUpload(request -> request.checksumCRC32(WRONG_CHECKSUM)));
  }

  @Test
  void confirmsRepeatedCompletionOnlyWithEqualChecksum() {
    completeUpload(request -> request.checksumCRC32(COMPOSITE_CHECKSUM + "-1"));
    completeUpload(request -> request.checksumCRC32(COMPOSITE_CHECKSUM + "-1"));
    assertError(
        404,
        "NoSuchUpload",
        () -> completeUpload(request -> request.checksumCRC32(WRONG_CHECKSUM)));
  }
}
