package dev.stagewrite.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.sync.RequestBody;

/** Every condition, checksum and option of a request takes effect or is refused. */
class RequestHeadersTest extends ServerFixture {
  private static final String DATE = "Wed, 01 Jan 2020 00:00:00 GMT";

  private static AwsRequestOverrideConfiguration createOverride(String name, String... values) {
    return AwsRequestOverrideConfiguration.builder().putHeader(name, List.of(values)).build();
  }

  private void putWithHeader(String name, String... values) {
    client.putObject(
        request ->
            request.bucket(BUCKET).key("key").overrideConfiguration(createOverride(name, values)),
        RequestBody.fromString("new"));
  }

  @Test
  void refusesDeletesWithOtherConditionsThanEtag() {
    putText("key", "old");
    Map.of(
            "x-amz-if-match-size", "1",
            "x-amz-if-match-last-modified-time", DATE,
            "x-amz-expected-bucket-owner", "1",
            "If-None-Match", "*",
            "If-Unmodified-Since", DATE)
        .forEach(
            (name, value) ->
                assertError(
                    501,
                    "NotImplemented",
                    () ->
                        client.deleteObject(
                            request ->
                                request
                                    .bucket(BUCKET)
                                    .key("key")
                                    .overrideConfiguration(createOverride(name, value)))));
    assertThat(getText("key")).isEqualTo("old");
  }

  @Test
  void refusesWritesWithHeadersThatHaveNoEffect() {
    String etag = putText("key", "old");
    Map.of(
            "x-amz-object-lock-legal-hold", "ON",
            "x-amz-tagging", "retain=true",
            "x-amz-acl", "public-read",
            "x-amz-grant-read", "id=1",
            "x-amz-checksum-xxhash64", "AAAAAAAAAAA=",
            "x-amz-future-option", "1",
            "Content-Range", "bytes 1-3/4",
            "If-Unmodified-Since", DATE)
        .forEach(
            (name, value) -> assertError(501, "NotImplemented", () -> putWithHeader(name, value)));
    assertError(501, "NotImplemented", () -> putWithHeader("If-Match", etag, "\"other\""));
    assertThat(getText("key")).isEqualTo("old");
  }

  @Test
  void acceptsDefaultValues() {
    putWithHeader("x-amz-acl", "private");
    putWithHeader("x-amz-storage-class", "STANDARD");
    assertThat(getText("key")).isEqualTo("new");
  }

  @Test
  void sendsRangeOnlyIfRangeConditionHolds() {
    Map.of(putText("key", "text"), "te", "\"other\"", "text")
        .forEach(
            (etag, expected) ->
                assertThat(
                        client
                            .getObjectAsBytes(
                                request ->
                                    request
                                        .bucket(BUCKET)
                                        .key("key")
                                        .range("bytes=0-1")
                                        .overrideConfiguration(createOverride("If-Range", etag)))
                            .asUtf8String())
                    .isEqualTo(expected));
  }
}
