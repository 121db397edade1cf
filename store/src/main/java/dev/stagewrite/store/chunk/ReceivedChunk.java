package dev.stagewrite.store.chunk;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import java.nio.ByteBuffer;

/**
 * A chunk on its way from a {@link ChunkReceiver} to a {@link ChunkWriter}. Vert.x neither copies
 * nor releases an unpooled buffer, so any other consumer may keep it like a heap buffer.
 */
final class ReceivedChunk extends UnpooledDirectByteBuf {
  /** Its position is the end of the content. */
  final ByteBuffer chunk;

  ReceivedChunk(ByteBuffer chunk) {
    super(UnpooledByteBufAllocator.DEFAULT, chunk.slice(0, chunk.position()), chunk.position());
    this.chunk = chunk;
  }
}
