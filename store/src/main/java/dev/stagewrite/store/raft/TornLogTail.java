package dev.stagewrite.store.raft;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/**
 * Lets a single node restart after a crash during an append. Ratis pads its open segment with
 * zeros, so it reports a partly written entry as corruption, whereas it ignores one that the end of
 * the file cuts off. Real corruption is still refused.
 */
final class TornLogTail {
  /** The checksum that ends a complete entry may end in zeros. */
  private static final int CHECKSUM_BYTES = 4;

  private TornLogTail() {}

  /** Removes the padding of the open segment below {@code logDirectory}. */
  static void removePadding(Path logDirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(logDirectory)) {
      for (Path segment : paths.filter(SegmentDirectorySync::isOpenSegment).toList()) {
        byte[] content = Files.readAllBytes(segment);
        int length = content.length;
        while (length > 0 && content[length - 1] == 0) {
          length--;
        }
        try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
          channel.truncate((long) length + CHECKSUM_BYTES);
        }
      }
    }
  }
}
