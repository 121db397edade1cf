package dev.stagewrite.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  @Test
  void refusesCopiedOrMovedDirectory(@TempDir Path root) throws IOException {
    Path original = Files.createDirectory(root.resolve("original"));
    Path description =
        Files.write(
            original.resolve("cluster.json"),
            Json.encodeValue(ClusterDescription.create(original, ClusterSize.of(1, 1, 1))));
    Path copy = Files.createDirectory(root.resolve("copy"));
    Files.copy(description, copy.resolve("cluster.json"));

    assertThat(
            LocalCluster.open(Files.createSymbolicLink(root.resolve("link"), original)).getNodes())
        .hasSize(3);
    assertThatThrownBy(() -> LocalCluster.open(copy))
        .hasMessageContaining("copied or moved from " + original);
    Path moved = Files.move(original, root.resolve("moved"));
    assertThatThrownBy(() -> LocalCluster.open(moved))
        .hasMessageContaining("copied or moved from " + original);
  }
}
