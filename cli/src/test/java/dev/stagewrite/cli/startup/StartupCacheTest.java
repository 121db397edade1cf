package dev.stagewrite.cli.startup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cli.local.CacheLock;
import dev.stagewrite.cli.local.JvmOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher trusts a cache that has the file {@code arguments}, also after a power loss. */
class StartupCacheTest {
  @Test
  void syncsEveryFileBeforePublishingArguments(@TempDir Path directory) throws IOException {
    Path cache = Files.createDirectory(directory.resolve("cache"));
    Path archive = Files.writeString(cache.resolve("general.jsa"), "content");
    Path recordingFile = directory.resolve("recording.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      StartupCache.writeArguments(cache.resolve("arguments"), List.of("-cp", "a.jar"), List.of());
      recording.dump(recordingFile);
    }
    assertThat(RecordingFile.readAllEvents(recordingFile))
        .extracting(event -> event.getString("path"))
        .contains(cache.toString(), archive.toString(), cache.resolve("arguments.tmp").toString());
    assertThat(cache.resolve("arguments")).content().contains("a.jar");
  }

  @Test
  void keepsCacheOfRunningProcess(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path cache = Files.createDirectory(directory.resolve("cache"));
    Files.createFile(cache.resolve("arguments"));
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                JvmOptions.SNAPPY_DIRECTORY_PREFIX + cache,
                "-cp",
                System.getProperty("java.class.path"),
                CacheUser.class.getName())
            .start();
    assertThat(process.getInputStream().read()).isEqualTo('.');

    CacheLock.deleteUnusedCache(cache);
    assertThat(cache).exists();

    process.getOutputStream().close();
    assertThat(process.waitFor()).isZero();
    CacheLock.deleteUnusedCache(cache);
    assertThat(cache).doesNotExist();
  }

  /** Retains its cache until its standard input ends. */
  static final class CacheUser {
    private CacheUser() {}

    public static void main(String[] arguments) throws IOException {
      CacheLock.retainOwnCache();
      System.out.println(".");
      System.in.transferTo(System.out);
    }
  }
}
