package dev.stagewrite.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Semaphore;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;

class UploadLimitTest extends ServerFixture {
  private static final String LARGE_TEXT = "x".repeat(600_000);

  @Test
  void refusesOnlyLargeUploadsBeyondLimit() {
    Semaphore permits =
        FieldSupport.EXTRACTION.fieldValue("limits.uploads.permits", Semaphore.class, server);
    permits.drainPermits();
    assertError(503, "SlowDown", () -> putText("key", LARGE_TEXT));
    putText("key", "small");

    permits.release();
    assertError(
        412,
        "PreconditionFailed",
        () ->
            client.putObject(
                request -> request.bucket(BUCKET).key("key").ifNoneMatch("*"),
                RequestBody.fromString(LARGE_TEXT)));
    putText("key", LARGE_TEXT);
    assertThat(getText("key")).isEqualTo(LARGE_TEXT);
    assertThat(permits.availablePermits()).isEqualTo(1);
  }
}
