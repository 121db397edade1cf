package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
    Path leftover =
        Files.createFile(
            Files.createDirectory(directory.resolve("job")).resolve(".stagewrite-upload-1"));
    assertThat(listNames(getRoot(), ObjectStore.Depth.DESCENDANTS)).isEmpty();
    assertThat(listNames(getRoot(), ObjectStore.Depth.CHILDREN)).containsExactly("job/");
    store.listIncompleteUploads(getRoot()).forEach(store::abortUpload);
    assertThat(leftover).doesNotExist();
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
