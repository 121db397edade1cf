package dev.stagewrite.store.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;

/** Tells a lack of file descriptors, which passes, from damage to a file. */
public final class DescriptorExhaustion {
  /** More than a replica needs in order to open. */
  private static final int REQUIRED_FREE_COUNT = 32;

  private DescriptorExhaustion() {}

  /** Neither the JDK nor RocksDB exposes the error number of EMFILE or ENFILE. */
  public static boolean isCauseOf(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(cause -> String.valueOf(cause.getMessage()).contains("Too many open files"));
  }

  /** Returns whether the process can open {@code directory} many times at once. */
  public static boolean hasFreeDescriptors(Path directory) {
    return canOpen(directory, REQUIRED_FREE_COUNT);
  }

  private static boolean canOpen(Path directory, int count) {
    try (FileChannel channel = FileChannel.open(directory)) {
      return channel.isOpen() && (count == 1 || canOpen(directory, count - 1));
    } catch (IOException e) {
      return false;
    }
  }
}
