package dev.stagewrite.systemtests.s3;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.ObjectStoreContract;
import dev.stagewrite.core.storage.SdkObjectStore;
import dev.stagewrite.core.storage.SdkOptions;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** The contract of the client for other stores, against the bundled store. */
class SdkObjectStoreTest extends ObjectStoreContract {
  private static InProcessStore server;
  private static SdkObjectStore store;
  private final Location root = Location.of("warehouse", UUID.randomUUID().toString());

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    server = new InProcessStore(directory);
    store =
        new SdkObjectStore(
            InProcessStore.createSettings(Map.of(), server.openPort(Map.of()).endpoint()),
            SdkOptions.DEFAULT);
  }

  @AfterAll
  static void stopServer() {
    store.close();
    server.close();
  }

  @Override
  protected ObjectStore getStore() {
    return store;
  }

  @Override
  protected Location getRoot() {
    return root;
  }
}
