package dev.stagewrite.query.input.zstd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Random;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares the decoder with the zstd library. Each unchecked access is checked in tests. */
class ZstdFrameTest {
  private static final int CASE_COUNT = Integer.getInteger("stagewrite.cases", 400);

  private static Random createRandom(int seed) {
    return new Random(new Random(seed).nextLong());
  }

  private static byte @Nullable [] decodeWithLibrary(byte[] source, int contentBytes) {
    try {
      byte[] content = new byte[contentBytes];
      return Zstd.decompress(content, source) == contentBytes ? content : null;
    } catch (ZstdException e) {
      return null;
    }
  }

  private static byte @Nullable [] decodeFrame(byte[] source, int contentBytes) {
    ZstdFrame frame = ZstdFrame.parseFrame(ByteBuffer.wrap(source), contentBytes).orElse(null);
    if (frame == null) {
      return null;
    }
    ByteBuffer literalFrame = ByteBuffer.allocate(source.length);
    frame.writeLiteralFrame(literalFrame);
    byte[] literals =
        decodeWithLibrary(
            Arrays.copyOf(literalFrame.array(), literalFrame.position()), frame.getLiteralCount());
    byte[] output = new byte[(int) frame.getOutputLength()];
    Arrays.fill(output, (byte) 0x5a);
    return literals != null && frame.decodeContent(ByteBuffer.wrap(literals), output)
        ? Arrays.copyOfRange(
            output, ZstdFrame.CONTENT_START, ZstdFrame.CONTENT_START + contentBytes)
        : null;
  }

  @Test
  void decodesFramesOfTheLibrary() {
    for (int seed = 0; seed < CASE_COUNT; seed++) {
      Random random = createRandom(seed);
      byte[] content =
          RandomFrames.createContent(
              random, seed % 100 == 0 ? 3 << 20 : random.nextInt(1 << random.nextInt(20)));
      byte[] actual = decodeFrame(RandomFrames.compressContent(random, content), content.length);
      assertThat(Arrays.equals(actual, content)).as("seed %d", seed).isTrue();
    }
  }

  @Test
  void agreesWithTheLibraryOnArbitraryCodes() {
    int validCount = 0;
    for (int seed = 0; seed < 20 * CASE_COUNT; seed++) {
      byte[] source = RandomFrames.createRunLengthFrame(createRandom(seed));
      int contentBytes;
      try {
        contentBytes = (int) Zstd.decompress(new byte[Block.MAXIMUM_BYTES], source);
        validCount++;
      } catch (ZstdException e) {
        contentBytes = 20_000;
      }
      assertThat(decodeFrame(source, contentBytes))
          .as("seed %d", seed)
          .isEqualTo(decodeWithLibrary(source, contentBytes));
    }
    assertThat(validCount).isBetween(2 * CASE_COUNT, 18 * CASE_COUNT);
  }

  @Test
  void acceptsACorruptFrameOnlyWithTheResultOfTheLibrary() {
    int acceptedCount = 0;
    for (int seed = 0; seed < CASE_COUNT; seed++) {
      Random random = createRandom(seed);
      byte[] content =
          RandomFrames.createContent(random, 50 + random.nextInt(1 << random.nextInt(8, 19)));
      byte[] intact = RandomFrames.compressContent(random, content);
      for (int attempt = 0; attempt < 30; attempt++) {
        byte[] source = RandomFrames.corruptFrame(random, intact);
        byte[] actual = decodeFrame(source, content.length);
        if (actual != null) {
          acceptedCount++;
          assertThat(Arrays.equals(actual, decodeWithLibrary(source, content.length)))
              .as("seed %d, attempt %d", seed, attempt)
              .isTrue();
        }
      }
    }
    assertThat(acceptedCount).isBetween(CASE_COUNT, 20 * CASE_COUNT);
  }

  @Test
  void rejectsAWrongContentSize() {
    byte[] content = createNumbers(50_000, index -> 1000L * index);
    try (ZstdCompressCtx context = new ZstdCompressCtx().setContentSize(false)) {
      byte[] source = context.compress(content);
      assertThat(decodeFrame(source, content.length)).isEqualTo(content);
      for (int contentBytes : new int[] {0, 150_000, content.length - 1, content.length + 1}) {
        assertThat(decodeFrame(source, contentBytes)).isNull();
      }
    }
  }

  @Test
  void leavesChecksumsLargeWindowsAndFurtherFramesToTheLibrary() {
    byte[] content = new byte[3 << 20];
    try (ZstdCompressCtx context = new ZstdCompressCtx()) {
      byte[] supported = context.compress(content);
      assertThat(ZstdFrame.parseFrame(ByteBuffer.wrap(supported), content.length)).isPresent();
      for (byte[] source :
          new byte[][] {
            ByteBuffer.allocate(2 * supported.length).put(supported).put(supported).array(),
            context.setChecksum(true).compress(content),
            context.setChecksum(false).setWindowLog(22).compress(content)
          }) {
        assertThat(ZstdFrame.parseFrame(ByteBuffer.wrap(source), content.length)).isEmpty();
      }
    }
  }

  @Test
  void prefersTheLibraryUnlessSequencesAreShortAndManyOrRepeatOneOffset() {
    Random random = createRandom(0);
    assertThat(isFasterThanLibrary(20_000, index -> index)).isTrue();
    assertThat(isFasterThanLibrary(200_000, index -> random.nextInt(100_000))).isTrue();
    assertThat(isFasterThanLibrary(20_000, index -> random.nextInt(100_000))).isFalse();
    assertThat(isFasterThanLibrary(200_000, index -> random.nextLong())).isFalse();
    assertThat(isFasterThanLibrary(200_000, index -> index / 10)).isFalse();
  }

  private static boolean isFasterThanLibrary(int count, IntToLongFunction generator) {
    byte[] source = Zstd.compress(createNumbers(count, generator));
    return ZstdFrame.parseFrame(ByteBuffer.wrap(source), Long.BYTES * count)
        .orElseThrow()
        .isFasterThanLibrary();
  }

  private static byte[] createNumbers(int count, IntToLongFunction generator) {
    ByteBuffer content = ByteBuffer.allocate(Long.BYTES * count).order(ByteOrder.LITTLE_ENDIAN);
    for (int index = 0; index < count; index++) {
      content.putLong(generator.applyAsLong(index));
    }
    return content.array();
  }

  @Test
  void detectsAnAccessOutOfRangeInTests() {
    assertThatThrownBy(() -> UncheckedBytes.getLong(new byte[16], 9))
        .isInstanceOf(AssertionError.class);
    assertThatThrownBy(() -> UncheckedBytes.getByte(new byte[16], -1))
        .isInstanceOf(AssertionError.class);
  }
}
