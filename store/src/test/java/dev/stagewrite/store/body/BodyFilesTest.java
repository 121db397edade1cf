package dev.stagewrite.store.body;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.stagewrite.store.backend.CachePolicy;
import dev.stagewrite.store.backend.WriteHints;
import dev.stagewrite.store.chunk.ChunkPool;
import dev.stagewrite.store.disk.DataDirectory;
import dev.stagewrite.store.peer.Topology;
import dev.stagewrite.store.state.BodyId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BodyFilesTest {
  private static final int PAGE_BYTES = ChunkPool.ALIGNMENT_BYTES;
  private final Random random = new Random(1);
  private final ByteBuffer buffer = ChunkPool.allocateAligned(2 * BlockChecksums.BLOCK_BYTES);
  @TempDir Path root;
  private DataDirectory directory;
  private BodyFiles files;
  private long bodyCount;

  @BeforeEach
  void openFiles() throws IOException {
    directory = new DataDirectory(root, Topology.SINGLE_NODE, 0);
    files = new BodyFiles(root);
  }

  @AfterEach
  void closeDirectory() throws IOException {
    directory.close();
  }

  /** 1,048,512 bytes and their checksums fill whole pages. */
  @ParameterizedTest
  @ValueSource(ints = {65_537, 1_048_511, 1_048_512, 1_048_513, 1_048_575, 1_048_576, 1_048_577})
  void directAndBufferedIoAgreeOnEveryByte(int sizeBytes) throws IOException {
    byte[] value = generateValue(sizeBytes);
    BodyId body = writeBody(value, CachePolicy.BYPASS);
    for (int index = 0; index < 30; index++) {
      int offset = index == 0 ? 0 : random.nextInt(sizeBytes);
      int endOffset = index % 2 == 0 ? sizeBytes : random.nextInt(offset, sizeBytes) + 1;
      BodyRange range = new BodyRange(body, offset, endOffset - offset);
      assertThat(readDirectly(range))
          .isEqualTo(Arrays.copyOfRange(value, offset, endOffset))
          .isEqualTo(files.readRange(range).getBytes());
    }
    assertThat(Files.mismatch(getPath(body), getPath(writeBody(value, CachePolicy.KEEP))))
        .isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, PAGE_BYTES, 200_001, 300_000, 300_019})
  void directReadOfTruncatedFileFailsAndSchedulesRepair(int fileSizeBytes) throws IOException {
    BodyId body = writeBody(generateValue(300_000), CachePolicy.BYPASS);
    try (FileChannel channel = FileChannel.open(getPath(body), StandardOpenOption.WRITE)) {
      channel.truncate(fileSizeBytes);
    }
    assertThatThrownBy(() -> readDirectly(BodyRange.ofWholeBody(body)))
        .hasMessageContaining("is unreadable");
    assertThat(files.getUnreadableBodies()).containsExactly(body);
  }

  @Test
  void directWritesEndOnceDiskIsTooSlow() throws IOException {
    assumeTrue(files.supportsDirectIo(), "the temporary directory supports direct I/O");
    AtomicLong nanos = new AtomicLong();
    try (DirectWriter writer =
        new DirectWriter(
            Files.createFile(root.resolve("slow")),
            () -> nanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(100)))) {
      int offset = 0;
      for (int index = 0; index < 5; index++) {
        offset += writer.writePrefix(buffer.clear(), offset);
      }
      assertThat(offset).isEqualTo(3 * buffer.capacity());
      assertThat(buffer.position()).isZero();
    }
  }

  @Test
  void onlyFirstLongReadsOfLatestUncachedBodiesAreDirect() {
    UncachedBodies bodies = new UncachedBodies();
    for (int number = 0; number <= UncachedBodies.MAXIMUM_BODY_COUNT; number++) {
      bodies.addBody(new BodyId(0, 1, number, 4 << 20, 7));
    }
    BodyId oldest = new BodyId(0, 1, 0, 4 << 20, 7);
    BodyId body = new BodyId(0, 1, 1, 4 << 20, 7);
    assertThat(bodies.claimDirectRead(BodyRange.ofWholeBody(oldest))).isFalse();
    assertThat(bodies.claimDirectRead(new BodyRange(body, 0, PAGE_BYTES))).isFalse();
    assertThat(
            IntStream.range(0, 5)
                .mapToObj(index -> bodies.claimDirectRead(BodyRange.ofWholeBody(body))))
        .containsExactly(true, true, true, false, false);
  }

  private byte[] generateValue(int sizeBytes) {
    byte[] value = new byte[sizeBytes];
    random.nextBytes(value);
    return value;
  }

  /** Most writes end at an aligned offset, so that direct and buffered ones alternate. */
  private BodyId writeBody(byte[] value, CachePolicy cachePolicy) throws IOException {
    BodyId body = new BodyId(0, 1, bodyCount++, value.length, 7);
    BlockChecksums checksums = new BlockChecksums(body);
    checksums.addData(ByteBuffer.wrap(value));
    byte[] content = new byte[(int) BlockChecksums.computeFileSize(body)];
    ByteBuffer.wrap(content).put(value).put(checksums.finishTrailer());
    try (PartialFile file =
        new PartialFile(files, directory, body, WriteHints.DEFAULT.withCachePolicy(cachePolicy))) {
      for (int offset = 0; offset < content.length; ) {
        int extraBytes = random.nextInt(4) == 0 ? random.nextInt(PAGE_BYTES) : 0;
        int alignedLength = random.nextInt(1, 32) * PAGE_BYTES - offset % PAGE_BYTES;
        int length = Math.min(content.length - offset, alignedLength + extraBytes);
        file.writeBytes(buffer.clear().put(content, offset, length).flip());
        offset += length;
      }
      file.publishFile();
    }
    return body;
  }

  private byte[] readDirectly(BodyRange range) throws IOException {
    byte[] content = new byte[(int) range.length()];
    ByteBuffer target = ByteBuffer.wrap(content);
    try (RangeReader reader = files.openReader(range, files.supportsDirectIo())) {
      while (reader.getRemainder().length() > 0) {
        target.put(files.readNext(reader, buffer));
      }
    }
    return content;
  }

  private Path getPath(BodyId body) {
    return root.resolve("bodies").resolve(body.toName());
  }
}
