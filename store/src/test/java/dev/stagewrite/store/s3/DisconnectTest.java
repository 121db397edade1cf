package dev.stagewrite.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.Future;
import io.vertx.core.http.HttpServerResponse;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import software.amazon.awssdk.core.exception.SdkException;

/** Replaces {@code System.err}, which receives the log. */
@Isolated
class DisconnectTest extends ServerFixture {
  @Test
  void logsNoFailureIfConnectionClosesJustBeforeFileIsSent(@TempDir Path directory)
      throws Exception {
    Path file = Files.writeString(directory.resolve("value"), "text");

    String log =
        captureLogOfFailedRead(
            response -> {
              response.reset();
              return response.sendFile(file.toString());
            });

    assertThat(log).doesNotContain("GET /warehouse/key");
  }

  @Test
  void logsFailureOnOpenConnection() throws Exception {
    String log =
        captureLogOfFailedRead(response -> Future.failedFuture(new NullPointerException()));

    assertThat(log).contains("GET /warehouse/key failed: java.lang.NullPointerException");
  }

  private String captureLogOfFailedRead(Function<HttpServerResponse, Future<Void>> sender)
      throws Exception {
    putText("key", "text");
    backend.valueSender = (output, value) -> sender.apply((HttpServerResponse) output);
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    PrintStream standardError = System.err;
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      assertThatThrownBy(() -> getText("key")).isInstanceOf(SdkException.class);
      // A request is counted after its failure is logged.
      while (!sendAdmin("GET", "metrics", "token", "").body().contains("get_object")) {
        Thread.sleep(10);
      }
    } finally {
      System.setErr(standardError);
    }
    return log.toString(UTF_8);
  }
}
