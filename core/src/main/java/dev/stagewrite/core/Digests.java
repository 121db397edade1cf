package dev.stagewrite.core;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** Content digests. */
public final class Digests {
  private Digests() {}

  /** Returns the SHA-256 digest of {@code content} in lowercase hexadecimal. */
  public static String computeSha256(byte[] content) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the CRC32C of {@code content} from {@code offset}, as eight hexadecimal digits. */
  public static String formatCrc32c(byte[] content, int offset) {
    return HexFormat.of().toHexDigits(computeCrc32c(content, offset, content.length - offset));
  }

  /** Returns the CRC32C of {@code length} bytes of {@code content} from {@code offset}. */
  public static int computeCrc32c(byte[] content, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(content, offset, length);
    return (int) checksum.getValue();
  }
}
