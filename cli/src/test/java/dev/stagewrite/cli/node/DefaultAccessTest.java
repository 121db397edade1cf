package dev.stagewrite.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.ObjectStores;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class DefaultAccessTest {
  private static Map<String, String> getDefaultVariables(String host, Location warehouse) {
    return CommandLine.populateCommand(new ListenOptions(), "--host", host)
        .getDefaultVariables(warehouse);
  }

  @Test
  void reachableNodeRefusesLocalPathsOutsideItsWarehouse(@TempDir Path directory) {
    Location warehouse = Location.of(directory.resolve("ware house"));
    ObjectStore store = ObjectStores.fromVariables(getDefaultVariables("0.0.0.0", warehouse));

    assertThat(store.getObject(warehouse.resolve("file"))).isEmpty();
    assertThatThrownBy(() -> store.getObject(Location.of(directory.resolve("private"))))
        .hasMessageContaining("STAGEWRITE_ALLOWED_LOCATIONS");
    assertThat(getDefaultVariables("0.0.0.0", Location.parse("s3://warehouse")))
        .containsValue("s3://");
    assertThat(getDefaultVariables("127.0.0.1", warehouse)).isEmpty();
  }

  @Test
  void nodeBeyondLoopbackNeedsTlsOrTrustedNetwork() {
    NetworkExposure.requireEncryption("127.0.0.1", Map.of());
    NetworkExposure.requireEncryption("0.0.0.0", Map.of("STAGEWRITE_TLS_CERTIFICATE", "node.pem"));
    NetworkExposure.requireEncryption("0.0.0.0", Map.of("STAGEWRITE_TRUSTED_NETWORK", "true"));

    assertThatThrownBy(
            () ->
                NetworkExposure.requireEncryption(
                    "0.0.0.0", Map.of("STAGEWRITE_TRUSTED_NETWORK", "false")))
        .hasMessageContainingAll("STAGEWRITE_TLS_CERTIFICATE", "STAGEWRITE_TRUSTED_NETWORK=true");
  }

  @Test
  void storeBeyondLoopbackNeedsItsOwnPeerSecret() {
    NetworkExposure.requirePeerSecret("127.0.0.1", Map.of());
    NetworkExposure.requirePeerSecret(
        "0.0.0.0", Map.of("STAGEWRITE_PEER_SECRET", "peer", "AWS_SECRET_ACCESS_KEY", "client"));

    for (String secret : List.of("", "client")) {
      assertThatThrownBy(
              () ->
                  NetworkExposure.requirePeerSecret(
                      "0.0.0.0",
                      Map.of("STAGEWRITE_PEER_SECRET", secret, "AWS_SECRET_ACCESS_KEY", "client")))
          .hasMessageContaining("needs STAGEWRITE_PEER_SECRET");
    }
  }
}
