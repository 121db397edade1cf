package dev.stagewrite.store.body;

import dev.stagewrite.store.chunk.ByteBuffers;
import dev.stagewrite.store.disk.DurableFiles;
import dev.stagewrite.store.state.BodyId;
import io.vertx.core.buffer.Buffer;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's copies of the bodies of one group. Methods block unless they say otherwise. */
public final class BodyFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(BodyFiles.class);
  // Small enough to stay in the CPU cache between the read and the checksum.
  private static final ThreadLocal<ByteBuffer> TRANSFER_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(4 * BlockChecksums.BLOCK_BYTES));
  private final Path directory;
  private final Path partialDirectory;
  private final AtomicLong partialFileCount = new AtomicLong();
  private final Map<Path, BodyId> partialFiles = new ConcurrentHashMap<>();
  private final Set<BodyId> unreadableBodies = ConcurrentHashMap.newKeySet();

  /** Opens the files of a group and deletes those that a crash left unfinished. */
  public BodyFiles(Path groupDirectory) throws IOException {
    directory = DurableFiles.createDirectory(groupDirectory.resolve("bodies"));
    partialDirectory = groupDirectory.resolve("partial-bodies");
    DurableFiles.deleteTree(partialDirectory);
    Files.createDirectories(partialDirectory);
  }

  /** Registers a new file name for a copy in progress. Does not block. */
  Path reservePartialFile(BodyId body) {
    Path path = partialDirectory.resolve(Long.toString(partialFileCount.incrementAndGet()));
    partialFiles.put(path, body);
    return path;
  }

  /** Makes a synced partial file the durable copy of its body. Replaces only a damaged copy. */
  void publishFile(Path partialFile, BodyId body) throws IOException {
    if (hasFile(body) && !unreadableBodies.contains(body)) {
      throw new IOException("body " + body.toName() + " is already stored");
    }
    DurableFiles.movePath(partialFile, getPath(body));
    partialFiles.remove(partialFile);
    unreadableBodies.remove(body);
  }

  void deletePartialFile(Path partialFile) throws IOException {
    partialFiles.remove(partialFile);
    Files.deleteIfExists(partialFile);
  }

  boolean isArriving(BodyId body) {
    return partialFiles.containsValue(body);
  }

  boolean hasFile(BodyId body) {
    return getPath(body).toFile().length() == BlockChecksums.computeFileSize(body);
  }

  /** Returns the live set of bodies of which a read has failed. */
  Set<BodyId> getUnreadableBodies() {
    return unreadableBodies;
  }

  List<BodyId> listBodies() throws IOException {
    return DurableFiles.listDirectory(directory).stream()
        .flatMap(path -> BodyId.parseName(path.getFileName().toString()).stream())
        .toList();
  }

  void deleteBody(BodyId body) throws IOException {
    Files.deleteIfExists(getPath(body));
  }

  /** Verifies a range, which also loads it into the page cache, and returns the open file. */
  FileChannel openVerified(BodyRange range) throws IOException {
    return openRange(range, bytes -> {});
  }

  /** Returns the verified content of a range. */
  Buffer readRange(BodyRange range) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(range.length()));
    openRange(range, content::put).close();
    return ByteBuffers.wrapBytes(content.flip());
  }

  private FileChannel openRange(BodyRange range, Consumer<ByteBuffer> consumer) throws IOException {
    FileChannel channel = null;
    try {
      channel = FileChannel.open(getPath(range.body()));
      verifyBlocks(channel, range, consumer);
      return channel;
    } catch (IOException e) {
      if (unreadableBodies.add(range.body()) && channel != null) {
        LOGGER.warn("cannot read {}: {}", getPath(range.body()), e.getMessage());
      }
      if (channel != null) {
        channel.close();
      }
      throw new IOException(
          "the copy of body "
              + range.body().toName()
              + " is "
              + (e instanceof NoSuchFileException ? "missing" : "unreadable: " + e.getMessage()),
          e);
    }
  }

  private static void verifyBlocks(
      FileChannel channel, BodyRange range, Consumer<ByteBuffer> consumer) throws IOException {
    long end = range.offset() + range.length();
    long firstBlock = range.offset() / BlockChecksums.BLOCK_BYTES;
    long endBlock = (end + BlockChecksums.BLOCK_BYTES - 1) / BlockChecksums.BLOCK_BYTES;
    long alignedEnd = Math.min(range.body().sizeBytes(), endBlock * BlockChecksums.BLOCK_BYTES);
    BlockChecksums checksums = new BlockChecksums();
    for (long position = firstBlock * BlockChecksums.BLOCK_BYTES; position < alignedEnd; ) {
      ByteBuffer buffer = TRANSFER_BUFFER.get().clear();
      int length = (int) Math.min(buffer.capacity(), alignedEnd - position);
      readFully(channel, buffer.limit(length), position);
      checksums.addData(buffer);
      consumer.accept(
          buffer
              .limit((int) Math.min(length, end - position))
              .position((int) Math.max(0, range.offset() - position)));
      position += length;
    }
    ByteBuffer expected =
        ByteBuffer.allocate(Math.toIntExact((endBlock - firstBlock) * Integer.BYTES));
    readFully(channel, expected, range.body().sizeBytes() + firstBlock * Integer.BYTES);
    int mismatch = expected.mismatch(checksums.finishTrailer());
    if (mismatch >= 0) {
      throw new IOException(
          "checksum mismatch in block " + (firstBlock + mismatch / Integer.BYTES));
    }
  }

  private static void readFully(FileChannel channel, ByteBuffer buffer, long position)
      throws IOException {
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, position + buffer.position()) < 0) {
        throw new EOFException("the file is truncated");
      }
    }
    buffer.flip();
  }

  private Path getPath(BodyId body) {
    return directory.resolve(body.toName());
  }
}
