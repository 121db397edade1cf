package dev.stagewrite.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** The permissions of each credential. */
class AccessTest extends ServerFixture {
  private URI startWith(Map<String, String> additions, boolean allowsFaultInjection) {
    Map<String, String> variables = new HashMap<>(VARIABLES);
    variables.putAll(additions);
    return URI.create("http://127.0.0.1:" + startServer(variables, allowsFaultInjection));
  }

  @Test
  void metricsTokenReadsMetricsButInjectsNoFault() throws Exception {
    URI server = startWith(Map.of("STAGEWRITE_READ_TOKEN", "metrics"), true);
    assertThat(sendAdmin(server, "GET", "metrics", "metrics", "").statusCode()).isEqualTo(200);
    assertThat(sendAdmin(server, "GET", "health", "metrics", "").statusCode()).isEqualTo(200);
    assertThat(sendAdmin(server, "PUT", "faults", "metrics", "{}").statusCode()).isEqualTo(403);
    assertThat(sendAdmin(server, "PUT", "faults", "token", "{}").statusCode()).isEqualTo(200);
    assertThatThrownBy(() -> startWith(Map.of("STAGEWRITE_READ_TOKEN", "token"), true))
        .hasMessageContaining("must differ");
  }

  @Test
  void refusesFaultInjectionWithoutStartOption() throws Exception {
    HttpResponse<String> response =
        sendAdmin(startWith(Map.of(), false), "PUT", "faults", "token", "{}");
    assertThat(response.statusCode()).isEqualTo(403);
    assertThat(response.body()).contains("--allow-fault-injection");
  }

  @Test
  void secondaryCredentialsHaveThePermissionsOfThePrimaryOnes() throws Exception {
    URI server =
        startWith(
            Map.of(
                "STAGEWRITE_SECONDARY_TOKEN",
                "token2",
                "STAGEWRITE_SECONDARY_ACCESS_KEY_ID",
                "writer2",
                "STAGEWRITE_SECONDARY_SECRET_ACCESS_KEY",
                "writer2-secret",
                "STAGEWRITE_SECONDARY_READER_ACCESS_KEY_ID",
                "reader2",
                "STAGEWRITE_SECONDARY_READER_SECRET_ACCESS_KEY",
                "reader2-secret"),
            true);
    assertThat(sendAdmin(server, "PUT", "faults", "token2", "{}").statusCode()).isEqualTo(200);
    for (String key : List.of("writer", "writer2", "reader", "reader2")) {
      try (S3Client s3 = buildClient(key, key + "-secret").endpointOverride(server).build()) {
        Runnable putObject =
            () ->
                s3.putObject(
                    request -> request.bucket(BUCKET).key(key), RequestBody.fromString(key));
        if (key.startsWith("writer")) {
          putObject.run();
        } else {
          assertError(403, "AccessDenied", putObject::run);
          assertThat(s3.listObjectsV2(request -> request.bucket(BUCKET)).keyCount()).isEqualTo(2);
        }
      }
    }
  }
}
