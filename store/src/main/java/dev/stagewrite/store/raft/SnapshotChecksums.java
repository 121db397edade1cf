package dev.stagewrite.store.raft;

import dev.stagewrite.store.disk.ChecksummedFile;
import dev.stagewrite.store.disk.DamagedFileException;
import dev.stagewrite.store.disk.DurableFiles;
import dev.stagewrite.store.state.Database;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The file in which a snapshot records the name, size and CRC32C of each of its other files. */
final class SnapshotChecksums {
  private static final String FILE_NAME = "CHECKSUMS";
  private static final String HEADER = "stagewrite-snapshot version=1";
  private static final int BUFFER_BYTES = 256 << 10;

  private SnapshotChecksums() {}

  /**
   * Records the files of a new checkpoint. A table file that is a hard link to one of {@code
   * previous} keeps its checksum, so it is not read, and damage since then stays detectable.
   */
  static void recordFiles(Path snapshot, @Nullable Path previous) throws IOException {
    Database.verifyCheckpoint(snapshot, previous == null);
    Map<String, String> inherited = previous == null ? Map.of() : readDigests(previous);
    StringBuilder text = new StringBuilder(HEADER);
    for (String name : listDataFiles(snapshot)) {
      Path file = snapshot.resolve(name);
      String digest = name.endsWith(".sst") ? inherited.get(name) : null;
      text.append('\n')
          .append(name)
          .append(' ')
          .append(digest == null ? computeDigest(file) : digest);
    }
    ChecksummedFile.writeText(snapshot.resolve(FILE_NAME), text.toString());
  }

  /**
   * Throws unless the snapshot has exactly the recorded files. A snapshot of release 0.1.0 has no
   * record, and gets one once RocksDB's own checksums and its MANIFEST confirm it.
   */
  static void verifyFiles(Path snapshot) throws IOException {
    if (Files.notExists(snapshot.resolve(FILE_NAME))) {
      recordFiles(snapshot, null);
      return;
    }
    Map<String, String> digests = readDigests(snapshot);
    Set<String> names = listDataFiles(snapshot);
    if (!names.equals(digests.keySet())) {
      throw new DamagedFileException(
          "the snapshot in %s has the files %s; expected %s"
              .formatted(snapshot, names, digests.keySet()));
    }
    for (Map.Entry<String, String> expected : digests.entrySet()) {
      Path file = snapshot.resolve(expected.getKey());
      String actual = computeDigest(file);
      if (!actual.equals(expected.getValue())) {
        throw new DamagedFileException(
            file + " has " + actual + "; expected " + expected.getValue());
      }
    }
  }

  /** Ratis adds an MD5 file beside each file that it receives. */
  private static Set<String> listDataFiles(Path snapshot) throws IOException {
    return DurableFiles.listDirectory(snapshot).stream()
        .map(file -> String.valueOf(file.getFileName()))
        .filter(name -> !name.endsWith(".md5") && !name.startsWith(FILE_NAME))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static Map<String, String> readDigests(Path snapshot) throws IOException {
    List<String> lines = ChecksummedFile.readText(snapshot.resolve(FILE_NAME)).lines().toList();
    if (!lines.get(0).equals(HEADER)) {
      throw new IOException(
          "the snapshot in %s has the format '%s'; expected '%s'"
              .formatted(snapshot, lines.get(0), HEADER));
    }
    return lines.stream()
        .skip(1)
        .map(line -> line.split(" ", 2))
        .collect(Collectors.toMap(fields -> fields[0], fields -> fields[1]));
  }

  private static String computeDigest(Path file) throws IOException {
    CRC32C checksum = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    try (FileChannel channel = FileChannel.open(file)) {
      while (channel.read(buffer.clear()) >= 0) {
        checksum.update(buffer.flip());
      }
      return "sizeBytes=" + channel.position() + " crc32c=" + Long.toHexString(checksum.getValue());
    }
  }
}
