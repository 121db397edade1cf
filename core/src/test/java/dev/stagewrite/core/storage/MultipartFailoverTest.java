package dev.stagewrite.core.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class MultipartFailoverTest {
  @Test
  void repeatsOnlyFailedPartAtAnotherNode() throws IOException {
    List<String> queries = new CopyOnWriteArrayList<>();
    AtomicInteger failedIndex = new AtomicInteger(-1);
    try (FakeNodes nodes = new FakeNodes()) {
      nodes.startStreamingNodes(
          3,
          (nodeIndex, exchange) -> {
            exchange.getRequestBody().readAllBytes();
            String query = exchange.getRequestURI().getQuery();
            queries.add(query);
            if (query.contains("partNumber=2")) {
              failedIndex.compareAndSet(-1, nodeIndex);
            }
            exchange.getResponseHeaders().add("ETag", "part");
            exchange.sendResponseHeaders(nodeIndex == failedIndex.get() ? 503 : 200, 0);
            exchange
                .getResponseBody()
                .write("<Result><UploadId>1</UploadId><ETag>whole</ETag></Result>".getBytes(UTF_8));
          });
      try (S3ObjectStore store =
          new S3ObjectStore(nodes.createSettings(Map.of()).withMaximumPutBytes(1))) {
        assertThat(
                store.putObject(
                    Location.of("bucket", "key"), Payload.of(new byte[2]), WriteCondition.NONE))
            .contains("whole");
      }
    }
    // The creation, two parts, one repetition and the completion
    assertThat(queries).hasSize(5);
  }
}
