package dev.stagewrite.core.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import java.nio.ByteBuffer;

/**
 * The first property of a metadata file, which is the CRC32C of the bytes that follow its value.
 * Iceberg's readers ignore it, and its writers drop it.
 */
public final class MetadataChecksum {
  static final String PROPERTY = "stagewrite-crc32c";

  private static final String PREFIX = "{\"" + PROPERTY + "\":\"";
  private static final int CONTENT_OFFSET = PREFIX.length() + 8;

  private MetadataChecksum() {}

  /** Returns the JSON object {@code content} with a checksum. */
  public static byte[] addChecksum(byte[] content) {
    ByteBuffer result = ByteBuffer.allocate(CONTENT_OFFSET + content.length + 1);
    result
        .position(CONTENT_OFFSET)
        .put("\",".getBytes(ISO_8859_1))
        .put(content, 1, content.length - 1);
    return result
        .put(
            0, (PREFIX + Digests.formatCrc32c(result.array(), CONTENT_OFFSET)).getBytes(ISO_8859_1))
        .array();
  }

  /**
   * Verifies the checksum of a metadata file, and returns false if it has none.
   *
   * @throws StagewriteException CORRUPT_DATA if the file is damaged
   */
  public static boolean verifyChecksum(Location location, byte[] content) {
    if (!hasChecksum(content)) {
      return false;
    }
    String header = new String(content, 0, CONTENT_OFFSET, ISO_8859_1);
    if (!header.endsWith(Digests.formatCrc32c(content, CONTENT_OFFSET))) {
      throw StagewriteException.of(
          ErrorCode.CORRUPT_DATA,
          "Metadata file %s is corrupt: its content does not have crc32c=%s",
          location,
          header.substring(PREFIX.length()));
    }
    return true;
  }

  /** Returns whether a metadata file starts with a checksum, which need not match. */
  static boolean hasChecksum(byte[] content) {
    return content.length >= CONTENT_OFFSET
        && new String(content, 0, CONTENT_OFFSET, ISO_8859_1).startsWith(PREFIX);
  }
}
