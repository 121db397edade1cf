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
    try (FileChannel channel = FileChannel.open(path)) {
      CRC32C checksum = new CRC32C();
      checksum.update(Channels.newInputStream(channel.position(body.sizeBytes())).readAllBytes());
      return checksum.getValue();
    }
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
