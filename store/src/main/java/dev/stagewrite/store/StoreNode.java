package dev.stagewrite.store;

import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.backend.SingleNodeStore;
import dev.stagewrite.store.s3.S3Handler;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.rocksdb.RocksDBException;

/** One running node of the store. */
public final class StoreNode implements AutoCloseable {
  private final Vertx vertx = Vertx.vertx();
  private final KeyValueStore store;

  /** Opens the data directory and returns once the S3 port is bound. */
  public StoreNode(Path directory, String host, int port, String accessKey, String secretKey)
      throws IOException, RocksDBException {
    store = new SingleNodeStore(vertx, directory);
    Supplier<Deployable> server =
        () ->
            context ->
                vertx
                    .createHttpServer(
                        new HttpServerOptions()
                            .setHandle100ContinueAutomatically(true)
                            .setMaxChunkSize(1 << 20))
                    .requestHandler(new S3Handler(store, accessKey, secretKey))
                    .listen(port, host);
    vertx
        .deployVerticle(
            server,
            new DeploymentOptions()
                .setInstances(Math.min(8, Runtime.getRuntime().availableProcessors())))
        .await();
  }

  @Override
  public void close() {
    vertx.close().await();
    store.close();
  }
}
