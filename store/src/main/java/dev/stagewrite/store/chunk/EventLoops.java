package dev.stagewrite.store.chunk;

import dev.stagewrite.store.backend.Failures;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;

/** Creates the event loops of a node. */
public final class EventLoops {
  private EventLoops() {}

  /** Uses Netty's epoll transport where it loads, because NIO has no {@link ReceiveWatermark}. */
  public static Vertx createVertx(int eventLoopCount) {
    return Vertx.vertx(
            new VertxOptions()
                .setEventLoopPoolSize(eventLoopCount)
                .setPreferNativeTransport(true)
                // The resolver would create a cache directory that only an orderly exit deletes.
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)))
        .exceptionHandler(Failures::reportUncaught);
  }
}
