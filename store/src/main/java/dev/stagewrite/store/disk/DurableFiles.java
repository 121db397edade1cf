package dev.stagewrite.store.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** File operations that survive power loss once they return. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Calls fsync on a file or a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Calls fsync on a directory and on everything below it. */
  public static void syncTree(Path directory) throws IOException {
    for (Path path : listTree(directory)) {
      syncPath(path);
    }
  }

  private static List<Path> listTree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Returns the size of the files below {@code directory}, in which hard links count once. */
  public static long measureTree(Path directory) throws IOException {
    Map<Object, Long> sizesByFile = new HashMap<>();
    for (Path path : listTree(directory)) {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      sizesByFile.put(attributes.fileKey(), attributes.size());
    }
    return sizesByFile.values().stream().mapToLong(Long::longValue).sum();
  }

  public static Path createDirectory(Path directory) throws IOException {
    if (Files.notExists(directory)) {
      Path parent = createDirectory(requireNonNull(directory.toAbsolutePath().getParent()));
      Files.createDirectories(directory);
      syncPath(parent);
    } else if (!Files.readAttributes(directory, BasicFileAttributes.class).isDirectory()) {
      throw new DamagedFileException(directory + " is not a directory");
    }
    return directory;
  }

  /** Renames atomically, replacing a file at {@code target}. */
  public static void movePath(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(requireNonNull(target.getParent()));
  }

  /** Deletes a directory tree if it exists. */
  public static void deleteTree(Path directory) throws IOException {
    if (Files.notExists(directory, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    for (Path path : listTree(directory).stream().sorted(Comparator.reverseOrder()).toList()) {
      Files.delete(path);
    }
  }

  public static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.toList();
    }
  }

  /** Replaces {@code file} atomically with one that only its owner can read. */
  public static void writeFile(Path file, String content) throws IOException {
    Path temporary = file.resolveSibling(file.getFileName() + ".partial");
    Files.deleteIfExists(temporary);
    Files.createFile(
        temporary,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    syncPath(Files.writeString(temporary, content));
    movePath(temporary, file);
  }
}
