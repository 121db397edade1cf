package dev.stagewrite.core.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@link ObjectStore#getBoundedObject}.
 *
 * @param content the whole object, or null if {@code sizeBytes} exceeds the read's limit
 */
@SuppressWarnings("ArrayRecordComponent")
public record BoundedRead(long sizeBytes, byte @Nullable [] content) {
  /** Returns the result for an object that is already in memory. */
  public static BoundedRead of(byte[] content, int limitBytes) {
    return new BoundedRead(content.length, content.length <= limitBytes ? content : null);
  }

  /** Consumes all of {@code body}, so that its connection can be reused. */
  static BoundedRead readBody(InputStream body, int limitBytes) throws IOException {
    byte[] content = body.readNBytes(limitBytes);
    return body.read() < 0
        ? new BoundedRead(content.length, content)
        : new BoundedRead(limitBytes + 1L + body.transferTo(OutputStream.nullOutputStream()), null);
  }
}
