package dev.stagewrite.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The injected request faults, and their effect on the stored state. */
class FaultInjectionTest extends ServerFixture {
  private static void createObject(S3Client s3, String key) {
    s3.putObject(
        request -> request.bucket(BUCKET).key(key).ifNoneMatch("*"),
        RequestBody.fromString("text"));
  }

  @Test
  void storesNothingOnRefusal() throws Exception {
    setFaults("{\"conflictRate\":1,\"requestLatencyMillis\":5}");
    assertError(409, "ConditionalRequestConflict", () -> createObject(client, "key"));
    setFaults("{\"unavailableRate\":1}");
    assertError(503, "SlowDown", () -> createObject(client, "key"));
    assertThat(backend.entries).isEmpty();
  }

  @Test
  void failsOnlyListingsAndBulkDeletes() throws Exception {
    setFaults("{\"listingFailureRate\":1,\"listingLatencyMillis\":5,\"deleteFailureRate\":1}");
    createObject(client, "key");
    assertError(503, "SlowDown", () -> client.listObjectsV2(request -> request.bucket(BUCKET)));
    assertThat(
            client
                .deleteObjects(
                    request ->
                        request
                            .bucket(BUCKET)
                            .delete(
                                delete ->
                                    delete.objects(ObjectIdentifier.builder().key("key").build())))
                .errors())
        .hasSize(1);
    assertThat(getText("key")).isEqualTo("text");
  }

  @Test
  void appliesWriteWhoseResponseIsLost() throws Exception {
    setFaults("{\"lostResponseRate\":1}");
    assertThatThrownBy(() -> createObject(client, "once")).isInstanceOf(SdkClientException.class);
    assertThat(getText("once")).isEqualTo("text");
    try (S3Client retrying = buildClient("writer", "writer-secret").build()) {
      assertError(412, "PreconditionFailed", () -> createObject(retrying, "resent"));
    }
    assertThat(getText("resent")).isEqualTo("text");
  }

  @Test
  void repeatsFaultsForSameSeed() throws Exception {
    putText("key", "text");
    assertThat(recordOutcomes(1))
        .contains("text", "503")
        .isEqualTo(recordOutcomes(1))
        .isNotEqualTo(recordOutcomes(2));
  }

  private List<String> recordOutcomes(int seed) throws Exception {
    setFaults("{\"unavailableRate\":0.5,\"seed\":" + seed + "}");
    List<String> outcomes = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      try {
        outcomes.add(getText("key"));
      } catch (S3Exception e) {
        outcomes.add(String.valueOf(e.statusCode()));
      }
    }
    return outcomes;
  }
}
