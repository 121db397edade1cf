package dev.stagewrite.store.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.ValueWriter;
import dev.stagewrite.store.disk.DataDirectory;
import dev.stagewrite.store.peer.StoreIdentity;
import io.vertx.core.buffer.Buffer;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnmaskedBodyTest {
  private static final int SIZE_BYTES = 100_000;
  @TempDir Path root;

  @Test
  void refusesFileOfAnotherBodyOfEqualSize() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      cluster.startAll();
      // A store without an id writes bodies as release 0.1.0 does.
      Field identity = DataDirectory.class.getDeclaredField("identity");
      identity.setAccessible(true);
      identity.set(cluster.getDataDirectory(0), new StoreIdentity("", List.of("token")));
      for (int index = 0; index < 3; index++) {
        byte[] value = TestCluster.createValue(index, SIZE_BYTES);
        String key = "key" + index;
        String etag =
            index == 1
                ? "opaque"
                : '"'
                    + HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(value))
                    + '"';
        Map<String, String> attributes =
            index == 1
                ? Map.of(
                    "x-amz-checksum-sha256",
                    Base64.getEncoder()
                        .encodeToString(MessageDigest.getInstance("SHA-256").digest(value)))
                : Map.of();
        cluster.runCall(
            0,
            store -> {
              ValueWriter writer = store.startWrite(key, SIZE_BYTES);
              return writer
                  .appendData(Buffer.buffer(value))
                  .compose(unused -> writer.commitValue(etag, attributes, Condition.NONE));
            });
      }
      cluster.stopNodes(0);
      cluster.startAll();
      for (int index = 0; index < 3; index++) {
        assertThat(cluster.getValue(0, "key" + index))
            .isEqualTo(TestCluster.createValue(index, SIZE_BYTES));
      }

      List<Path> files = cluster.listBodyFiles(0).stream().sorted().toList();
      for (int index : List.of(1, 2)) {
        Files.write(files.get(index), Files.readAllBytes(files.get(0)));
        assertThatThrownBy(() -> cluster.getValue(0, "key" + index))
            .hasMessageContaining("digest differs");
      }
    }
  }
}
