package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The contract, and the cases that only a file system has. */
class LocalObjectStoreTest extends ObjectStoreContract {
  private final ObjectStore store = new LocalObjectStore();
  @TempDir Path directory;

  @Override
  protected ObjectStore getStore() {
    return store;
  }

  @Override
  protected Location getRoot() {
    return Location.of(directory);
  }

  @Test
  void reportsTemporaryFileOfCrashAsUpload() throws IOException {
    Path temporaryFile =
        Files.createFile(
            Files.createDirectory(directory.resolve("job")).resolve(".stagewrite-upload-1"));
    assertThat(listNames(getRoot(), ObjectStore.Depth.DESCENDANTS)).isEmpty();
    assertThat(listNames(getRoot(), ObjectStore.Depth.CHILDREN)).containsExactly("job/");
    store.listIncompleteUploads(getRoot()).forEach(store::abortUpload);
    assertThat(temporaryFile).doesNotExist();
  }

  @Test
  void removesEmptyDirectoriesWithoutFailingConcurrentWrites() {
    IntStream.range(0, 300)
        .parallel()
        .forEach(
            index -> {
              assertThat(putText("data/job/hash/" + index, "text", WriteCondition.IF_ABSENT))
                  .isPresent();
              assertThat(store.deleteObjects(List.of(getRoot().resolve("data/job/hash/" + index))))
                  .isEmpty();
            });
    assertThat(directory.resolve("data")).isEmptyDirectory();
  }

  @Test
  void doesNotReportDirectoryAsExistingObject() {
    putText("name/object", "text", WriteCondition.NONE);
    assertFailure(
        ErrorCode.FAILURE,
        "is a directory",
        () -> putText("name", "text", WriteCondition.IF_ABSENT));
  }
}
