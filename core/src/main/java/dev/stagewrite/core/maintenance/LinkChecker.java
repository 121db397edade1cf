package dev.stagewrite.core.maintenance;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.LocalFiles;
import dev.stagewrite.core.table.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;

/** Keeps a command on a local table's copy from changing the original through a symbolic link. */
final class LinkChecker {
  private LinkChecker() {}

  /** Refuses {@code command} if {@code table} contains a link to a directory. */
  static void checkLinks(Table table, String origin, String command) {
    try {
      Files.walkFileTree(
          table.getLayout().root().toPath().toRealPath(),
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path path, BasicFileAttributes attributes)
                throws IOException {
              if (attributes.isSymbolicLink() && LocalFiles.isDirectory(path)) {
                throw StagewriteException.ofInvalidInput(
                    "Table %s %s, and its symbolic link %s may lead to the files of that table. Remove the link, and run %s again",
                    table.getLocation(), origin, path, command);
              }
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path path, IOException e) throws IOException {
              // A running job renames and deletes files.
              return e instanceof NoSuchFileException
                  ? FileVisitResult.CONTINUE
                  : super.visitFileFailed(path, e);
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
