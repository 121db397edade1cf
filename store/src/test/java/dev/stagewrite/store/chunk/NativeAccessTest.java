package dev.stagewrite.store.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A node works without these native libraries, so no other test would notice their absence. */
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

  @Test
  void bufferStartsAtHugePage() {
    int sizeBytes = ChunkPool.LARGE_CHUNK_BYTES;
    ByteBuffer buffer = HugePages.allocateBuffer(sizeBytes).orElseThrow();
    assertThat(buffer.alignmentOffset(0, 2 << 20)).isZero();
    assertThat(buffer.put(new byte[sizeBytes]).remaining()).isZero();
  }
}
