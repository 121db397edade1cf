package dev.stagewrite.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.backend.CachePolicy;
import java.time.Instant;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.zip.Checksum;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Buckets and objects through the unmodified AWS SDK. */
class ObjectApiTest extends ServerFixture {
  @ParameterizedTest
  @CsvSource({"bypass, BYPASS", "unknown, KEEP"})
  void passesCacheHintToBackend(String header, CachePolicy expected) {
    client.putObject(
        request ->
            request
                .bucket(BUCKET)
                .key("key")
                .overrideConfiguration(options -> options.putHeader("x-stagewrite-cache", header)),
        RequestBody.fromString("text"));
    assertThat(backend.lastCachePolicy).isEqualTo(expected);
  }

  @Test
  void storesSignedChunksWithEachChecksum() {
    for (ChecksumAlgorithm algorithm :
        List.of(
            ChecksumAlgorithm.CRC32,
            ChecksumAlgorithm.CRC32_C,
            ChecksumAlgorithm.SHA1,
            ChecksumAlgorithm.SHA256)) {
      for (int sizeBytes : new int[] {0, 1, 131_072, 6_000_001}) {
        byte[] content = generateBytes(sizeBytes);
        client.putObject(
            request -> request.bucket(BUCKET).key("key").checksumAlgorithm(algorithm),
            RequestBody.fromBytes(content));
        var object =
            client.getObjectAsBytes(
                request -> request.bucket(BUCKET).key("key").checksumMode(ChecksumMode.ENABLED));
        assertThat(object.asByteArrayUnsafe()).isEqualTo(content);
        assertThat(
                object
                    .response()
                    .sdkHttpResponse()
                    .firstMatchingHeader("x-amz-checksum-" + algorithm))
            .isPresent();
        assertThat(object.response().contentEncoding()).isNull();
      }
    }
  }

  @Test
  void computesCrc64NvmeCheckValue() {
    Checksum checksum = new Crc64Nvme();
    checksum.update("123456789".getBytes(UTF_8));
    assertThat(checksum.getValue()).isEqualTo(0xae8b14860a799888L);
  }

  @Test
  void returnsStoredHeadersAndMd5Etag() {
    client.putObject(
        request ->
            request
                .bucket(BUCKET)
                .key("key")
                .contentType("text/csv")
                .metadata(Map.of("origin", "a  b")),
        RequestBody.fromString("abc"));
    var head = client.headObject(request -> request.bucket(BUCKET).key("key"));
    assertThat(head.eTag()).isEqualTo("\"900150983cd24fb0d6963f7d28e17f72\"");
    assertThat(head.contentLength()).isEqualTo(3);
    assertThat(head.contentType()).isEqualTo("text/csv");
    assertThat(head.metadata()).isEqualTo(Map.of("origin", "a  b"));
  }

  @Test
  void keepsSpecialCharactersInKeys() {
    for (String key :
        List.of(
            "a b+c%20d",
            "<x>&\"'", "a//b/../c/", "\u00e9\ud83d\ude00", "line\r\nfeed", "q?x=1#y;z*~")) {
      putText(key, key);
      assertThat(getText(key)).isEqualTo(key);
      assertThat(client.listObjectsV2(request -> request.bucket(BUCKET).prefix(key)).contents())
          .singleElement()
          .returns(key, object -> object.key());
      assertThat(
              client
                  .listObjectsV2(request -> request.bucket(BUCKET).encodingType("url"))
                  .contents())
          .singleElement()
          .returns(key, object -> object.key());
      assertThat(
              client
                  .deleteObjects(
                      request ->
                          request
                              .bucket(BUCKET)
                              .delete(
                                  delete ->
                                      delete.objects(ObjectIdentifier.builder().key(key).build())))
                  .deleted())
          .singleElement()
          .returns(key, object -> object.key());
      assertError(404, "NoSuchKey", () -> getText(key));
    }
  }

  @Test
  void servesRanges() {
    putText("key", "0123456789");
    Function<String, String> read =
        range ->
            client
                .getObjectAsBytes(request -> request.bucket(BUCKET).key("key").range(range))
                .asUtf8String();
    Map.of(
            "bytes=2-4",
            "234",
            "bytes=7-",
            "789",
            "bytes=-2",
            "89",
            "bytes=-99",
            "0123456789",
            "bytes=8-99999999999999999999",
            "89",
            "bytes=5-2",
            "0123456789")
        .forEach((range, expected) -> assertThat(read.apply(range)).as(range).isEqualTo(expected));
    assertError(416, "InvalidRange", () -> read.apply("bytes=10-"));
    assertError(416, "InvalidRange", () -> read.apply("bytes=-0"));
  }

  @Test
  void enforcesWriteConditions() {
    Function<String, String> create =
        text ->
            client
                .putObject(
                    request -> request.bucket(BUCKET).key("key").ifNoneMatch("*"),
                    RequestBody.fromString(text))
                .eTag();
    Consumer<String> replace =
        etag ->
            client.putObject(
                request -> request.bucket(BUCKET).key("key").ifMatch(etag),
                RequestBody.fromString("replaced"));
    assertError(404, "NoSuchKey", () -> replace.accept("\"0\""));
    String etag = create.apply("first");
    assertError(412, "PreconditionFailed", () -> create.apply("second"));
    assertError(412, "PreconditionFailed", () -> replace.accept("\"0\""));
    assertThat(getText("key")).isEqualTo("first");
    replace.accept(etag.replace("\"", ""));
    assertError(412, "PreconditionFailed", () -> replace.accept(etag));
    assertThat(getText("key")).isEqualTo("replaced");
  }

  @Test
  void enforcesReadConditions() {
    String etag = putText("key", "text");
    assertError(
        412,
        "PreconditionFailed",
        () ->
            client.getObjectAsBytes(request -> request.bucket(BUCKET).key("key").ifMatch("\"0\"")));
    assertError(
        412,
        "PreconditionFailed",
        () ->
            client.getObjectAsBytes(
                request -> request.bucket(BUCKET).key("key").ifUnmodifiedSince(Instant.EPOCH)));
    assertThatThrownBy(
            () ->
                client.getObjectAsBytes(
                    request -> request.bucket(BUCKET).key("key").ifNoneMatch(etag)))
        .isInstanceOfSatisfying(S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(304));
    assertThat(
            client
                .getObjectAsBytes(
                    request ->
                        request
                            .bucket(BUCKET)
                            .key("key")
                            .ifMatch(etag)
                            .ifModifiedSince(Instant.EPOCH))
                .asUtf8String())
        .isEqualTo("text");
  }

  @Test
  void refusesWrongDigestsAndKeepsObject() {
    putText("key", "old");
    assertError(
        400,
        "BadDigest",
        () ->
            client.putObject(
                request -> request.bucket(BUCKET).key("key").checksumCRC32C("AAAAAA=="),
                RequestBody.fromString("new")));
    assertError(
        400,
        "BadDigest",
        () ->
            client.putObject(
                request -> request.bucket(BUCKET).key("key").contentMD5("1B2M2Y8AsgTpgAmY7PhCfg=="),
                RequestBody.fromBytes(generateBytes(100_000))));
    assertThat(getText("key")).isEqualTo("old");
  }

  @Test
  void refusesUnimplementedOperationsAndKeepsObject() {
    String etag = putText("key", "old");
    assertError(
        501,
        "NotImplemented",
        () ->
            client.copyObject(
                request ->
                    request
                        .sourceBucket(BUCKET)
                        .sourceKey("other")
                        .destinationBucket(BUCKET)
                        .destinationKey("key")));
    assertError(
        501,
        "NotImplemented",
        () -> client.deleteObjectTagging(request -> request.bucket(BUCKET).key("key")));
    assertError(
        501,
        "NotImplemented",
        () ->
            client.deleteObjects(
                request ->
                    request
                        .bucket(BUCKET)
                        .delete(delete -> delete.objects(object -> object.key("key").eTag(etag)))));
    assertThat(getText("key")).isEqualTo("old");
  }

  @Test
  void enforcesLimits() {
    putText("k".repeat(1024), "text");
    assertError(400, "KeyTooLongError", () -> putText("\u00e9".repeat(513), "text"));
    assertError(
        400,
        "MetadataTooLarge",
        () ->
            client.putObject(
                request ->
                    request.bucket(BUCKET).key("key").metadata(Map.of("a", "x".repeat(2048))),
                RequestBody.empty()));
    assertError(
        400,
        "MalformedXML",
        () ->
            client.deleteObjects(
                request ->
                    request
                        .bucket(BUCKET)
                        .delete(
                            delete ->
                                delete.objects(
                                    Collections.nCopies(
                                        1001, ObjectIdentifier.builder().key("a").build())))));
    assertThatThrownBy(
            () ->
                client.putObject(
                    request -> request.bucket(BUCKET).key("key").cacheControl("x".repeat(17_000)),
                    RequestBody.empty()))
        .isInstanceOfSatisfying(S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(431));
  }

  @Test
  void managesBuckets() {
    Runnable put =
        () ->
            client.putObject(
                request -> request.bucket("other").key("key"),
                RequestBody.fromBytes(generateBytes(3_000_000)));
    assertError(404, "NoSuchBucket", put::run);
    assertError(
        404,
        "NoSuchBucket",
        () -> client.getObjectAsBytes(request -> request.bucket("other").key("key")));
    assertError(
        400,
        "InvalidBucketName",
        () -> client.listObjectsV2(request -> request.bucket("Upper_Case")));
    client.createBucket(request -> request.bucket("other"));
    put.run();
    assertThat(client.listBuckets().buckets())
        .extracting(bucket -> bucket.name())
        .containsExactly("other", BUCKET);
    assertError(
        409, "BucketNotEmpty", () -> client.deleteBucket(request -> request.bucket("other")));
    client.deleteObject(request -> request.bucket("other").key("key"));
    client.deleteBucket(request -> request.bucket("other"));
    assertError(404, "NoSuchBucket", put::run);
  }

  @Test
  void checksCredentials() {
    putText("table/data/0.parquet", "text");
    try (S3Client reader = buildClient("reader", "reader-secret").build();
        S3Client unknown = buildClient("nobody", "writer-secret").build();
        S3Client wrong = buildClient("writer", "reader-secret").build()) {
      assertThat(
              reader
                  .getObjectAsBytes(request -> request.bucket(BUCKET).key("table/data/0.parquet"))
                  .asUtf8String())
          .isEqualTo("text");
      assertThat(reader.listObjectsV2(request -> request.bucket(BUCKET)).keyCount()).isEqualTo(1);
      assertError(
          403,
          "AccessDenied",
          () -> reader.deleteObject(request -> request.bucket(BUCKET).key("key")));
      assertError(
          403,
          "AccessDenied",
          () ->
              reader.putObject(request -> request.bucket(BUCKET).key("key"), RequestBody.empty()));
      assertError(403, "InvalidAccessKeyId", () -> unknown.listBuckets());
      assertError(403, "SignatureDoesNotMatch", () -> wrong.listBuckets());
    }
  }

  @Test
  void readerKeyReadsOnlyFilesOfTables() {
    try (S3Client reader = buildClient("reader", "reader-secret").build()) {
      for (String key :
          List.of(
              "t/metadata/version-hint.text",
              "t/metadata/00001-a.metadata.json",
              "t/metadata/job/snap-1.avro",
              "t/data/job/0a/0.parquet",
              "t/_dropped",
              "t/_pointers/1")) {
        putText(key, "text");
        assertThat(
                reader.getObjectAsBytes(request -> request.bucket(BUCKET).key(key)).asUtf8String())
            .isEqualTo("text");
      }
      for (String key :
          List.of(
              "t/_jobs/job/plans/a/plan",
              "data/t/_jobs/job/plans/a/attachment-rows.parquet",
              "t/_jobs/metadata/proposals/a.json",
              "t/_states/data/state",
              "t/_pointers/jobs/job.state",
              "t/_exchange/data/0-1/0a/0-a-0",
              "data/_cluster/lease",
              "raw/events/0.parquet")) {
        putText(key, "text");
        assertError(
            403,
            "AccessDenied",
            () -> reader.getObjectAsBytes(request -> request.bucket(BUCKET).key(key)));
      }
    }
  }

  @Test
  void servesAdminPathsOnlyWithToken() throws Exception {
    putText("key", "text");
    assertThat(sendAdmin("GET", "health", "wrong", "").statusCode()).isEqualTo(401);
    assertThat(sendAdmin("PUT", "faults", "wrong", "{}").statusCode()).isEqualTo(401);
    assertThat(sendAdmin("GET", "health", "token", "").body()).contains("\"ready\":true");
    backend.isReady = false;
    assertThat(sendAdmin("GET", "health", "token", "").statusCode()).isEqualTo(503);
    assertThat(sendAdmin("GET", "metrics", "token", "").body())
        .contains("stagewrite_s3_received_bytes_total");
    for (String body : List.of("{\"conflictRate\":2}", "{\"unknownField\":1}", "null", "{")) {
      assertThat(sendAdmin("PUT", "faults", "token", body).statusCode()).as(body).isEqualTo(400);
    }
  }

  @Test
  void answersAnyRangeHeaderWithTheBytesThatItStates() {
    String content = "0123456789";
    putText("key", content);
    List<String> tokens =
        List.of(
            "", "0", "3", "9", "10", "-", ",", "9223372036854775807", "99999999999999999999", "x");
    Random random = new Random(1);
    for (int index = 0; index < 200; index++) {
      String range =
          random
              .ints(2, 0, tokens.size())
              .mapToObj(tokens::get)
              .collect(Collectors.joining("-", "bytes=", ""));
      try {
        var response =
            client.getObjectAsBytes(request -> request.bucket(BUCKET).key("key").range(range));
        String[] bounds =
            Objects.requireNonNullElse(response.response().contentRange(), "bytes 0-9/10")
                .split("[ /-]", -1);
        assertThat(response.asUtf8String())
            .as(range)
            .isEqualTo(
                content.substring(Integer.parseInt(bounds[1]), Integer.parseInt(bounds[2]) + 1));
      } catch (S3Exception e) {
        assertThat(e.statusCode()).as(range).isEqualTo(416);
      }
    }
  }

  @Test
  void largeBodyWithoutChecksumHasMd5Etag() {
    byte[] content = generateBytes(3_000_000);
    try (S3Client s3 =
        buildClient("writer", "writer-secret")
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .build()) {
      assertThat(
              s3.putObject(
                      request -> request.bucket(BUCKET).key("key"), RequestBody.fromBytes(content))
                  .eTag())
          .isEqualTo(
              "\""
                  + HexFormat.of().formatHex(Digest.createMessageDigest("MD5").digest(content))
                  + "\"");
    }
  }
}
