package dev.stagewrite.store.chunk;

import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;

/** Creates the event loops of a node. */
public final class EventLoops {
  private EventLoops() {}

  /** Uses Netty's epoll transport where it loads, because NIO has no {@link ReceiveWatermark}. */
  public static Vertx createVertx(int eventLoopCount) {
    return Vertx.vertx(
        new VertxOptions().setEventLoopPoolSize(eventLoopCount).setPreferNativeTransport(true));
  }
}
