package dev.stagewrite.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentDirectorySyncTest {
  @Test
  void syncsOnceForEachSegment(@TempDir Path directory) throws IOException {
    try (SegmentDirectorySync sync = new SegmentDirectorySync(directory)) {
      Path first = Files.createFile(directory.resolve("log_inprogress_0"));
      assertSyncsOnce(sync);
      Files.move(first, directory.resolve("log_0-4"));
      Path second = Files.createFile(directory.resolve("log_inprogress_5"));
      assertSyncsOnce(sync);
      // A truncation replaces the segment with one of the same name.
      Files.delete(second);
      Files.createFile(second);
      assertSyncsOnce(sync);
    }
  }

  private static void assertSyncsOnce(SegmentDirectorySync sync) throws IOException {
    assertThat(sync.syncNewSegment()).isTrue();
    assertThat(sync.syncNewSegment()).isFalse();
  }
}
