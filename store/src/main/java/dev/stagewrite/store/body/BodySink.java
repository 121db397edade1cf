package dev.stagewrite.store.body;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.util.List;

/**
 * Receives the file of a body for one replica. It is confined to the context that created it, and
 * keeps the order of calls.
 */
interface BodySink {
  /** Completes when the buffers no longer occupy memory. */
  Future<Void> writeBuffers(List<Buffer> buffers);

  /** Completes when the whole file is durable. */
  Future<Void> finishFile();

  /** Releases an unfinished file. */
  void abortFile();
}
