package dev.stagewrite.store.s3;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.internal.buffer.BufferInternal;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** A running checksum or hash of a body. */
public record Digest(Consumer<ByteBuffer> updater, Supplier<byte[]> finisher) {
  static final String HEADER_PREFIX = "x-amz-checksum-";
  public static final List<String> CHECKSUM_HEADERS =
      Stream.of("crc32c", "crc32", "crc64nvme", "sha1", "sha256", "sha512", "md5")
          .map(name -> HEADER_PREFIX + name)
          .toList();

  /** Returns the digest that one of {@link #CHECKSUM_HEADERS} names. */
  public static Digest ofHeader(String header) {
    return switch (header) {
      case HEADER_PREFIX + "crc32c" -> ofChecksum(new CRC32C(), Integer.BYTES);
      case HEADER_PREFIX + "crc32" -> ofChecksum(new CRC32(), Integer.BYTES);
      case HEADER_PREFIX + "crc64nvme" -> ofChecksum(new Crc64Nvme(), Long.BYTES);
      case HEADER_PREFIX + "sha1" -> ofHash("SHA-1");
      case HEADER_PREFIX + "sha256" -> ofHash("SHA-256");
      case HEADER_PREFIX + "sha512" -> ofHash("SHA-512");
      case HEADER_PREFIX + "md5" -> ofHash("MD5");
      default ->
          throw S3Error.INVALID_REQUEST.createException(
              "The checksum " + header + " is not supported");
    };
  }

  static Digest ofHash(String algorithm) {
    MessageDigest digest = createMessageDigest(algorithm);
    return new Digest(digest::update, digest::digest);
  }

  private static Digest ofChecksum(Checksum checksum, int sizeBytes) {
    return new Digest(
        checksum::update,
        () ->
            Arrays.copyOfRange(
                ByteBuffer.allocate(Long.BYTES).putLong(checksum.getValue()).array(),
                Long.BYTES - sizeBytes,
                Long.BYTES));
  }

  static MessageDigest createMessageDigest(String algorithm) {
    try {
      return MessageDigest.getInstance(algorithm);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Adds bytes without copying them. */
  void addData(Buffer data) {
    updater.accept(((BufferInternal) data).getByteBuf().nioBuffer());
  }

  /** Returns the digest. A hash then starts again. */
  public byte[] finishDigest() {
    return finisher.get();
  }
}
