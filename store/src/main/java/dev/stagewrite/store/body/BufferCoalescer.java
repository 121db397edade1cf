package dev.stagewrite.store.body;

import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.List;

/** Groups small buffers, so that a thread switch is paid once per group. */
final class BufferCoalescer {
  private static final int GROUP_BYTES = 512 * 1024;
  private final List<Buffer> buffers = new ArrayList<>();
  private int sizeBytes;

  /** Adds a buffer and returns whether the group is full. */
  boolean addBuffer(Buffer buffer) {
    buffers.add(buffer);
    sizeBytes += buffer.length();
    return sizeBytes >= GROUP_BYTES;
  }

  List<Buffer> takeBuffers() {
    List<Buffer> group = List.copyOf(buffers);
    buffers.clear();
    sizeBytes = 0;
    return group;
  }
}
