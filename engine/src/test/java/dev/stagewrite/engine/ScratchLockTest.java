package dev.stagewrite.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchLockTest {
  /** The hard link stands for a descriptor that was opened before the owner unlinked the file. */
  @Test
  void keepsADirectoryWhoseEarlierLockWasReleased(@TempDir Path root) throws IOException {
    Path liveDirectory = root.resolve("stagewrite-scratch-other");
    try (ScratchSpace space = ScratchSpace.open(root)) {
      Path lockPath = Path.of(space.createDirectory().getParent() + ".lock");
      Files.createLink(Path.of(liveDirectory + ".lock"), lockPath);
    }
    Files.createDirectory(liveDirectory);

    ScratchSpace.deleteAbandonedSpaces(root);

    assertThat(liveDirectory).exists();
  }
}
