package dev.stagewrite.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

class ClientFairnessTest extends ServerFixture {
  private static final String TEXT = "x".repeat(100_000);

  @Test
  void clientGetsReservedSlotBesideSlowOneWithSameAddress() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < 8; index++) {
        sockets.add(startUpload("slow"));
      }
      sockets.add(startUpload("fast"));
      assertThat(
              FieldSupport.EXTRACTION.fieldValue(
                  "limits.uploadWindow.reservedCount", Integer.class, server))
          .isOne();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** Returns once the node has admitted the upload. */
  private Socket startUpload(String clientId) throws IOException {
    Socket socket =
        sendHead(
            SdkHttpRequest.builder()
                .method(SdkHttpMethod.PUT)
                .putHeader("Content-Length", String.valueOf(TEXT.length()))
                .putHeader("Expect", "100-continue")
                .putHeader("x-stagewrite-paced", "1")
                .putHeader("x-stagewrite-client", clientId),
            "key",
            TEXT);
    assertThat(readStatusLine(socket)).contains("100");
    return socket;
  }
}
