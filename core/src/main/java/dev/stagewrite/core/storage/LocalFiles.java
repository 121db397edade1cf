package dev.stagewrite.core.storage;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.AccessMode;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * File system queries for which only a missing path is absent. {@link Files#exists}, {@link
 * Files#isDirectory} and {@link Files#walkFileTree} also take an I/O error for absence.
 */
public final class LocalFiles {
  private LocalFiles() {}

  /** Returns the attributes of {@code path}, following links, or empty if it does not exist. */
  public static Optional<BasicFileAttributes> findAttributes(Path path) throws IOException {
    try {
      return Optional.of(Files.readAttributes(path, BasicFileAttributes.class));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (FileSystemException e) {
      // The JDK has no exception type for ENOTDIR, the error of a path below a regular file.
      Path parent = path.getParent();
      if (parent == null || isDirectory(parent)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Returns whether {@code path} exists, following links. */
  public static boolean exists(Path path) throws IOException {
    return findAttributes(path).isPresent();
  }

  /** Returns whether {@code path}, which must exist, is a symbolic link. */
  public static boolean isSymbolicLink(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS)
        .isSymbolicLink();
  }

  /** Returns whether {@code path} exists and permits {@code mode}. */
  public static boolean isAccessible(Path path, AccessMode mode) throws IOException {
    try {
      if (!exists(path)) {
        return false;
      }
      path.getFileSystem().provider().checkAccess(path, mode);
      return true;
    } catch (AccessDeniedException | NoSuchFileException e) {
      return false;
    }
  }

  /** Returns whether {@code path} is a regular file, following links. */
  public static boolean isRegularFile(Path path) throws IOException {
    return findAttributes(path).filter(BasicFileAttributes::isRegularFile).isPresent();
  }

  /** Returns whether {@code path} is a directory, following links. */
  public static boolean isDirectory(Path path) throws IOException {
    return findAttributes(path).filter(BasicFileAttributes::isDirectory).isPresent();
  }

  /** Returns the entries of {@code directory}, or none if it is not a directory. */
  public static Map<Path, BasicFileAttributes> listChildren(Path directory) throws IOException {
    Map<Path, BasicFileAttributes> children = new HashMap<>();
    if (!isDirectory(directory)) {
      return children;
    }
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        findAttributes(path).ifPresent(attributes -> children.put(path, attributes));
      }
    } catch (NoSuchFileException e) {
      return children;
    } catch (DirectoryIteratorException e) {
      throw new IOException(e.getMessage(), e);
    }
    return children;
  }
}
