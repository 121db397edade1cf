package dev.stagewrite.query.input.zstd;

import com.github.luben.zstd.ZstdCompressCtx;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Random;

/** Generates zstd frames and their content. */
final class RandomFrames {
  private RandomFrames() {}

  /** Returns segments of literals and matches, each with its own lengths, offsets and alphabet. */
  static byte[] createContent(Random random, int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    for (int index = 0; index < sizeBytes; ) {
      int end = Math.min(sizeBytes, index + 1 + random.nextInt(400_000));
      int literalBound = 2 << random.nextInt(random.nextBoolean() ? 3 : 17);
      int matchBound = 2 << random.nextInt(random.nextBoolean() ? 5 : 17);
      int alphabetSize = 1 << random.nextInt(9);
      int[] offsets = new int[random.nextBoolean() ? 1000 : 1 + random.nextInt(4)];
      Arrays.setAll(offsets, rank -> rank == 0 ? 8 : 1 + random.nextInt(1 << random.nextInt(21)));
      while (index < end) {
        for (int count = random.nextInt(literalBound); count > 0 && index < end; count--) {
          content[index++] = (byte) random.nextInt(alphabetSize);
        }
        int offset = offsets[random.nextInt(offsets.length)];
        int matchEnd = Math.min(end, index + 4 + random.nextInt(matchBound));
        for (; index >= offset && index < matchEnd; index++) {
          content[index] = content[index - offset];
        }
      }
    }
    return content;
  }

  static byte[] compressContent(Random random, byte[] content) {
    try (ZstdCompressCtx context = new ZstdCompressCtx()) {
      return context
          .setLevel(random.nextInt(-2, content.length < 150_000 ? 20 : 8))
          .setContentSize(random.nextBoolean())
          .setWindowLog(random.nextBoolean() ? 21 : random.nextInt(10, 21))
          .compress(content);
    }
  }

  /** Truncates the frame, or inverts up to three bits, most often near the headers. */
  static byte[] corruptFrame(Random random, byte[] frame) {
    if (random.nextInt(20) == 0) {
      return Arrays.copyOf(frame, random.nextInt(frame.length));
    }
    byte[] result = frame.clone();
    for (int count = random.nextInt(3); count >= 0; count--) {
      int index = random.nextInt(Math.min(frame.length, 64 << random.nextInt(14)));
      result[index] ^= (byte) (1 << random.nextInt(8));
    }
    return result;
  }

  /**
   * Returns a frame, which may be invalid, whose blocks each repeat one triple of codes. This
   * reaches combinations that no compressor emits, such as an offset of 0.
   */
  static byte[] createRunLengthFrame(Random random) {
    ByteArrayOutputStream frame = new ByteArrayOutputStream();
    frame.writeBytes(HexFormat.of().parseHex("28b52ffd0058"));
    writeBlock(frame, 0, createBytes(random, random.nextInt(1 << random.nextInt(3, 10))));
    if (random.nextBoolean()) {
      // One literal and one sequence, which makes 8 the most recent offset.
      writeBlock(frame, 0b100, HexFormat.of().parseHex("08ff015401010003"));
    }
    for (int remainingCount = random.nextInt(4); remainingCount >= 0; remainingCount--) {
      int sequenceCount = 1 + random.nextInt(1 << random.nextInt(11));
      int literalCode = random.nextInt(2 << random.nextInt(4));
      int offsetCode = random.nextInt(1 << random.nextInt(random.nextInt(10) == 0 ? 6 : 3));
      int literalCount = Math.max(0, sequenceCount * literalCode + random.nextInt(-1, 20));
      ByteArrayOutputStream block = new ByteArrayOutputStream();
      writeHeader(block, (literalCount << 4) | 0b1100);
      block.writeBytes(createBytes(random, literalCount));
      block.write(128 + (sequenceCount >> 8));
      block.write(sequenceCount);
      block.write(0b01_01_01_00);
      block.write(literalCode);
      block.write(offsetCode);
      block.write(random.nextInt(4 << random.nextInt(4)));
      BitSet bits = new BitSet();
      for (int index = 0; index <= sequenceCount * offsetCode; index++) {
        bits.set(index, index == sequenceCount * offsetCode || random.nextBoolean());
      }
      block.writeBytes(random.nextInt(20) == 0 ? new byte[] {1} : bits.toByteArray());
      writeBlock(frame, remainingCount == 0 ? 0b101 : 0b100, block.toByteArray());
    }
    return frame.toByteArray();
  }

  private static void writeBlock(ByteArrayOutputStream frame, int flags, byte[] content) {
    writeHeader(frame, (content.length << 3) | flags);
    frame.writeBytes(content);
  }

  private static void writeHeader(ByteArrayOutputStream target, int header) {
    target.writeBytes(new byte[] {(byte) header, (byte) (header >> 8), (byte) (header >> 16)});
  }

  private static byte[] createBytes(Random random, int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }
}
