package dev.stagewrite.systemtests.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.S3ObjectStore;
import dev.stagewrite.core.storage.S3Settings;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.store.peer.Topology;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The client and the bundled store agree on which nodes hold a key. */
class PlacementTest {
  private static final Topology TOPOLOGY =
      Topology.parseAddresses(List.of("a:1", "b:1", "c:1", "d:1"), 0);

  @Test
  @Timeout(300)
  void clientSendsNoBodyThroughNodeWithoutReplica(@TempDir Path root)
      throws IOException, InterruptedException {
    try (StoreProcesses nodes = new StoreProcesses(root, TOPOLOGY.getNodeCount())) {
      for (int node = 0; node < TOPOLOGY.getNodeCount(); node++) {
        nodes.startNode(node);
      }
      while (!IntStream.range(0, TOPOLOGY.getNodeCount()).allMatch(nodes::isReady)) {
        Thread.sleep(50);
      }
      Map<String, String> variables = new HashMap<>(InProcessStore.CREDENTIALS);
      variables.put(
          "STAGEWRITE_S3_ENDPOINTS",
          Stream.of(2, 0, 3, 1)
              .map(node -> nodes.getEndpoints().get(node).toString())
              .collect(Collectors.joining(",")));
      variables.put("STAGEWRITE_S3_STALL_TIMEOUT_MS", "60000");
      try (S3ObjectStore store = new S3ObjectStore(S3Settings.fromVariables(variables))) {
        // Requests without a key visit the endpoints in turn, which collects every hint.
        nodes
            .getEndpoints()
            .forEach(unused -> store.getListingStaleness(Location.of("warehouse", "")));
        assertThat(listLocationsOfGroup(1))
            .allMatch(
                location ->
                    store.isBalancedLocation(location, 3)
                        && !store.isBalancedLocation(location, 4));
        byte[] content = new byte[200_000];
        for (Location location : listLocationsOfGroup(1)) {
          store.putObject(location, Payload.of(content), WriteCondition.NONE);
          assertThat(store.readObject(location)).isEqualTo(content);
        }
      }
      assertThat(readTransferredBytes(nodes.getEndpoints().get(0))).isZero();
      assertThat(
              nodes.getEndpoints().stream().mapToDouble(PlacementTest::readTransferredBytes).sum())
          .isGreaterThan(12 * 200_000);
    }
  }

  private static List<Location> listLocationsOfGroup(int groupIndex) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> "größe " + index)
        .filter(key -> TOPOLOGY.getGroupIndex("o/warehouse/" + key) == groupIndex)
        .limit(12)
        .map(key -> Location.of("warehouse", key))
        .toList();
  }

  private static double readTransferredBytes(URI endpoint) {
    return HttpClient.newHttpClient()
        .sendAsync(
            HttpRequest.newBuilder(endpoint.resolve("/_admin/metrics"))
                .header("Authorization", "Bearer token")
                .build(),
            HttpResponse.BodyHandlers.ofLines())
        .join()
        .body()
        .filter(line -> line.matches("stagewrite_s3_(received|sent)_bytes_total .*"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
        .sum();
  }
}
