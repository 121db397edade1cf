package dev.stagewrite.systemtests.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.S3ObjectStore;
import dev.stagewrite.core.storage.S3Settings;
import dev.stagewrite.core.storage.WriteCondition;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Store nodes with a low limit on open files. */
@Timeout(180)
class DescriptorLimitTest {
  private static final int DESCRIPTOR_LIMIT = 1024;
  private static final String EXHAUSTION_MESSAGE = "Too many open files";
  @TempDir Path root;

  private static void startNodes(StoreProcesses nodes) throws IOException, InterruptedException {
    nodes.setCommandPrefix(List.of("prlimit", "--nofile=" + DESCRIPTOR_LIMIT));
    for (int node = 0; node < nodes.getEndpoints().size(); node++) {
      nodes.startNode(node);
    }
    waitUntilReady(nodes);
  }

  private static void waitUntilReady(StoreProcesses nodes) throws InterruptedException {
    while (!IntStream.range(0, nodes.getEndpoints().size()).allMatch(nodes::isReady)) {
      Thread.sleep(50);
    }
  }

  private static S3ObjectStore createClient(URI endpoint) {
    Map<String, String> variables = new HashMap<>(InProcessStore.CREDENTIALS);
    variables.put("STAGEWRITE_S3_ENDPOINTS", endpoint.toString());
    return new S3ObjectStore(S3Settings.fromVariables(variables));
  }

  @Test
  void connectionsLeaveDescriptorsForDisk() throws IOException, InterruptedException {
    List<Socket> sockets = new ArrayList<>();
    try (StoreProcesses nodes = new StoreProcesses(root, 1);
        S3ObjectStore client = createClient(nodes.getEndpoints().get(0))) {
      startNodes(nodes);
      Location location = Location.of("warehouse", "key");
      byte[] content = new byte[200_000];
      assertThat(client.headObject(location)).isEmpty();
      URI endpoint = nodes.getEndpoints().get(0);
      while (sockets.size() < DESCRIPTOR_LIMIT) {
        sockets.add(new Socket(endpoint.getHost(), endpoint.getPort()));
      }
      client.putObject(location, Payload.of(content), WriteCondition.NONE);
      for (Socket socket : sockets) {
        socket.close();
      }
      assertThat(client.readObject(location)).isEqualTo(content);
      assertThat(nodes.readLog(0)).doesNotContain(EXHAUSTION_MESSAGE);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void replicaReopensIntactAfterLackOfDescriptors() throws IOException, InterruptedException {
    try (StoreProcesses nodes = new StoreProcesses(root, 3);
        S3ObjectStore client = createClient(nodes.getEndpoints().get(0))) {
      startNodes(nodes);
      Payload payload = Payload.of(new byte[60_000]);
      int objectCount = 0;
      do {
        client.putObject(
            Location.of("warehouse", "key" + objectCount), payload, WriteCondition.NONE);
        // The node has loaded the classes of a write from directories by then.
        if (++objectCount == 20) {
          nodes.setDescriptorLimit(2, 3);
        }
      } while (!nodes.readLog(2).contains("replica failed"));
      // Long enough for the two failed attempts after which a corrupt replica is replaced.
      Thread.sleep(4000);
      nodes.setDescriptorLimit(2, DESCRIPTOR_LIMIT);
      waitUntilReady(nodes);

      try (Stream<Path> groups = Files.list(root.resolve("store-2/groups"))) {
        assertThat(groups.map(group -> group.resolve("corrupt-replica")).filter(Files::exists))
            .isEmpty();
      }
      nodes.killNodes(1);
      assertThat(
              client
                  .listPage(Location.of("warehouse", ""), ObjectStore.Depth.DESCENDANTS, null)
                  .objects())
          .hasSize(objectCount);
    }
  }
}
