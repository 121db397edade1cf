package dev.stagewrite.store.peer;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.chunk.ByteBuffers;
import io.vertx.core.MultiMap;
import io.vertx.core.buffer.Buffer;
import java.util.zip.CRC32C;

/** The CRC32C of a peer request or response. A node of release 0.1.0 sends none. */
public final class MessageChecksum {
  private static final String HEADER_NAME = "x-stagewrite-crc32c";

  private MessageChecksum() {}

  public static void addHeader(MultiMap headers, CRC32C checksum) {
    headers.set(HEADER_NAME, Long.toHexString(checksum.getValue()));
  }

  static CRC32C computeChecksum(Buffer content) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffers.viewBytes(content));
    return checksum;
  }

  /** Returns {@code content}, or throws a 503 failure if it differs from what was sent. */
  static Buffer verifyContent(MultiMap headers, Buffer content) {
    String expected = headers.get(HEADER_NAME);
    if (expected != null
        && !expected.equals(Long.toHexString(computeChecksum(content).getValue()))) {
      throw Failures.createUnavailable(
          "a message of " + content.length() + " bytes was damaged in transit");
    }
    return content;
  }
}
