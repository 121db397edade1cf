package dev.stagewrite.store.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A node works without this native library, so no other test would notice its absence. */
@EnabledOnOs(OS.LINUX)
class NativeAccessTest {
  @Test
  void eventLoopsUseEpoll() {
    Vertx vertx = EventLoops.createVertx(1);
    try {
      assertThat(vertx.isNativeTransportEnabled()).isTrue();
    } finally {
      vertx.close().await();
    }
  }
}
