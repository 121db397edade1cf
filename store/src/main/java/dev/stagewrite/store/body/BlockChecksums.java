package dev.stagewrite.store.body;

import dev.stagewrite.store.chunk.ByteBuffers;
import dev.stagewrite.store.state.BodyId;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Computes the trailer of a body file. The file holds the value, followed by one big-endian CRC32C
 * for each block of it, XORed with the mask of the body.
 */
final class BlockChecksums {
  static final int BLOCK_BYTES = 64 * 1024;
  private static final int REFLECTED_POLYNOMIAL = 0x82F63B78;
  private final CRC32C checksum = new CRC32C();
  private final Buffer trailer = Buffer.buffer();
  private final int mask;
  private int blockFillBytes;

  BlockChecksums(BodyId body) {
    mask = body.checksumMask();
  }

  static long computeFileSize(BodyId body) {
    return body.sizeBytes() + Integer.BYTES * ((body.sizeBytes() + BLOCK_BYTES - 1) / BLOCK_BYTES);
  }

  /** Returns the CRC32C of the trailer of the file at {@code path}. Blocks. */
  static long readTrailerChecksum(BodyId body, Path path) throws IOException {
    return computeChecksum(readTrailer(body, path));
  }

  static long computeChecksum(byte[] trailer) {
    CRC32C checksum = new CRC32C();
    checksum.update(trailer);
    return checksum.getValue();
  }

  /** Blocks. The trailer of a damaged file may have any size. */
  static byte[] readTrailer(BodyId body, Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      return Channels.newInputStream(channel.position(body.sizeBytes())).readAllBytes();
    }
  }

  /** Returns the CRC32C of a value of {@code sizeBytes}, given its complete, unmasked trailer. */
  static int combineChecksums(byte[] trailer, long sizeBytes) {
    ByteBuffer blockChecksums = ByteBuffer.wrap(trailer);
    int blockFactor = computeShiftFactor(BLOCK_BYTES);
    int combined = 0;
    for (long remainingBytes = sizeBytes; remainingBytes > 0; remainingBytes -= BLOCK_BYTES) {
      int factor =
          remainingBytes < BLOCK_BYTES ? computeShiftFactor((int) remainingBytes) : blockFactor;
      combined = multiplyPolynomials(combined, factor) ^ blockChecksums.getInt();
    }
    return combined;
  }

  /** Returns x to the power of {@code 8 * sizeBytes}, which shifts a CRC by that many bytes. */
  private static int computeShiftFactor(int sizeBytes) {
    int factor = Integer.MIN_VALUE;
    for (int power = factor >>> Byte.SIZE, bits = sizeBytes; bits != 0; bits >>>= 1) {
      factor = (bits & 1) == 0 ? factor : multiplyPolynomials(factor, power);
      power = multiplyPolynomials(power, power);
    }
    return factor;
  }

  /** Multiplies modulo the CRC32C polynomial. The highest bit is the constant term. */
  private static int multiplyPolynomials(int first, int second) {
    int product = 0;
    for (int bits = first, term = second; bits != 0; bits <<= 1) {
      product ^= bits < 0 ? term : 0;
      term = (term >>> 1) ^ ((term & 1) == 0 ? 0 : REFLECTED_POLYNOMIAL);
    }
    return product;
  }

  void addData(ByteBuffer data) {
    int end = data.limit();
    while (data.position() < end) {
      int length = Math.min(end - data.position(), BLOCK_BYTES - blockFillBytes);
      checksum.update(data.limit(data.position() + length));
      blockFillBytes += length;
      if (blockFillBytes == BLOCK_BYTES) {
        endBlock();
      }
    }
  }

  ByteBuffer finishTrailer() {
    if (blockFillBytes > 0) {
      endBlock();
    }
    return ByteBuffers.viewBytes(trailer);
  }

  private void endBlock() {
    trailer.appendInt((int) checksum.getValue() ^ mask);
    checksum.reset();
    blockFillBytes = 0;
  }
}
