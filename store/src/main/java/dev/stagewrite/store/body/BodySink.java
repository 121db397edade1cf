package dev.stagewrite.store.body;

import io.vertx.core.Future;
import java.nio.ByteBuffer;

/**
 * Receives the file of a body for one replica. It is confined to the context that created it, and
 * keeps the order of calls.
 */
interface BodySink {
  /** Completes when {@code chunk} may be reused. */
  Future<Void> writeChunk(ByteBuffer chunk);

  /** Completes when the whole file is durable. */
  Future<Void> finishFile();

  /** Releases an unfinished file. */
  void abortFile();
}
