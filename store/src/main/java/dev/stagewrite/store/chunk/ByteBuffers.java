package dev.stagewrite.store.chunk;

import io.netty.buffer.Unpooled;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.internal.buffer.BufferInternal;
import java.nio.ByteBuffer;

/** Converts between Vert.x and NIO buffers without the copy that the public API of Vert.x makes. */
public final class ByteBuffers {
  private ByteBuffers() {}

  public static ByteBuffer viewBytes(Buffer data) {
    return ((BufferInternal) data).getByteBuf().nioBuffer();
  }

  public static Buffer wrapBytes(ByteBuffer data) {
    return BufferInternal.buffer(Unpooled.wrappedBuffer(data));
  }
}
