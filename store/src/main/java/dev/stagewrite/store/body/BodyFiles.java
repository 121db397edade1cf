package dev.stagewrite.store.body;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.chunk.ByteBuffers;
import dev.stagewrite.store.disk.DamagedFileException;
import dev.stagewrite.store.disk.DurableFiles;
import dev.stagewrite.store.state.BodyId;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.Optional;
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
  private final UncachedBodies uncachedBodies = new UncachedBodies();
  private final boolean supportsDirectIo;
  private volatile UnmaskedBodies unmaskedBodies =
      new UnmaskedBodies(Optional::empty, (body, checksum) -> TrailerVerifier.Result.UNKNOWN);

  /** Opens the files of a group and deletes those that a crash left unfinished. */
  public BodyFiles(Path groupDirectory) throws IOException {
    directory = DurableFiles.createDirectory(groupDirectory.resolve("bodies"));
    partialDirectory = groupDirectory.resolve("partial-bodies");
    DurableFiles.deleteTree(partialDirectory);
    Files.createDirectories(partialDirectory);
    supportsDirectIo = DirectWriter.isSupported(partialDirectory);
  }

  /** Creates the directories again if they were deleted, and returns whether the bodies were. */
  boolean restoreDirectories() throws IOException {
    boolean isDeleted = Files.notExists(directory);
    DurableFiles.createDirectory(directory);
    DurableFiles.createDirectory(partialDirectory);
    return isDeleted;
  }

  void setUnmaskedBodies(UnmaskedBodies bodies) {
    unmaskedBodies = bodies;
  }

  boolean supportsDirectIo() {
    return supportsDirectIo;
  }

  UncachedBodies getUncachedBodies() {
    return uncachedBodies;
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
      throw new FileAlreadyExistsException("body " + body.toName() + " is already stored");
    }
    try {
      if (body.hasSingleCopy()) {
        Files.move(partialFile, getPath(body), StandardCopyOption.ATOMIC_MOVE);
      } else {
        DurableFiles.movePath(partialFile, getPath(body));
      }
    } catch (IOException e) {
      // The file may have its name without being durable.
      unreadableBodies.add(body);
      throw e;
    }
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

  /**
   * Returns whether the file is known to have its size. False is no evidence of absence: it only
   * justifies writing a verified copy.
   */
  boolean hasFile(BodyId body) {
    try {
      return hasExpectedSize(body);
    } catch (IOException e) {
      return false;
    }
  }

  private boolean hasExpectedSize(BodyId body) throws IOException {
    try {
      return Files.size(getPath(body)) == BlockChecksums.computeFileSize(body);
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /** Throws a 410 failure if the file is missing or has a wrong size. */
  long readTrailerChecksum(BodyId body) throws IOException {
    if (!hasExpectedSize(body)) {
      throw Failures.createLost("the copy of body " + body.toName() + " is missing");
    }
    return BlockChecksums.readTrailerChecksum(body, getPath(body));
  }

  /** Returns the live set of bodies of which a read has failed. */
  Set<BodyId> getUnreadableBodies() {
    return unreadableBodies;
  }

  @SuppressWarnings("StreamResourceLeak") // The caller reads it in steps, and then closes it.
  DirectoryStream<Path> openDirectory() throws IOException {
    return Files.newDirectoryStream(directory);
  }

  void deleteBody(BodyId body) throws IOException {
    uncachedBodies.removeBody(body);
    Files.deleteIfExists(getPath(body));
  }

  /** Returns the verified content of a range. */
  Buffer readRange(BodyRange range) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(range.length()));
    openVerified(range, content::put).close();
    return ByteBuffers.wrapBytes(content.flip());
  }

  /** Passes the verified bytes of a range to {@code consumer}, and returns the open file. */
  FileChannel openVerified(BodyRange range, Consumer<ByteBuffer> consumer) {
    RangeReader reader = openReader(range, false);
    try {
      while (reader.getRemainder().length() > 0) {
        consumer.accept(readNext(reader, TRANSFER_BUFFER.get()));
      }
      return reader.getChannel();
    } catch (RuntimeException e) {
      reader.close();
      throw e;
    }
  }

  /**
   * Opens a range for {@link #readNext}. A failure of either schedules the repair of the copy, and
   * has status 410 if the copy is missing or damaged.
   */
  RangeReader openReader(BodyRange range, boolean usesDirectIo) {
    try {
      if (range.body().checksumMask() == 0
          && unmaskedBodies.isForeignFile(range.body(), getPath(range.body()))) {
        throw new DamagedFileException("its digest differs from that of the object");
      }
      return new RangeReader(getPath(range.body()), range, usesDirectIo);
    } catch (DamagedFileException | NoSuchFileException e) {
      throw markUnreadable(range.body(), e, true);
    } catch (IOException e) {
      // A repair cannot help a process that can open no file at all.
      throw hasFreeDescriptor()
          ? markUnreadable(range.body(), e, false)
          : Failures.createOverloaded("cannot open body " + range.body().toName() + ": " + e);
    }
  }

  /** Java does not expose errno, so this opens a file that no failure of a disk affects. */
  private static boolean hasFreeDescriptor() {
    try (FileChannel channel = FileChannel.open(Path.of("/dev/null"))) {
      return channel.isOpen();
    } catch (IOException e) {
      return false;
    }
  }

  ByteBuffer readNext(RangeReader reader, ByteBuffer buffer) {
    BodyId body = reader.getRemainder().body();
    try {
      return reader.readNext(buffer);
    } catch (DamagedFileException e) {
      throw markUnreadable(body, e, true);
    } catch (IOException e) {
      // Nothing repairs a single copy, so its reader must recompute it instead of waiting.
      throw markUnreadable(body, e, body.hasSingleCopy() && !(e instanceof ClosedChannelException));
    }
  }

  private StoreException markUnreadable(BodyId body, IOException cause, boolean isPermanent) {
    boolean isMissing = cause instanceof NoSuchFileException;
    if ((body.hasSingleCopy() || unreadableBodies.add(body)) && !isMissing) {
      LOGGER.warn("cannot read {}: {}", getPath(body), cause.getMessage());
    }
    String message =
        "the copy of body "
            + body.toName()
            + " is "
            + (isMissing ? "missing" : "unreadable: " + cause.getMessage());
    return isPermanent ? Failures.createLost(message) : Failures.createUnreadable(message);
  }

  private Path getPath(BodyId body) {
    return directory.resolve(body.toName());
  }
}
