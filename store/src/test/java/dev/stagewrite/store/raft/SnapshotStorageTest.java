package dev.stagewrite.store.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.disk.DamagedFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotStorageTest {
  @TempDir Path directory;

  @Test
  void refusesChunkOfAnotherTransfer() throws IOException {
    SnapshotStorage storage = new SnapshotStorage(directory);
    storage.acceptChunk("old", 0);
    storage.acceptChunk("new", 0);
    assertThatThrownBy(() -> storage.acceptChunk("old", 1)).hasMessageContaining("1 of 'new'");
    assertThatThrownBy(() -> storage.acceptChunk("new", 2)).hasMessageContaining("1 of 'new'");
    storage.acceptChunk("new", 1);
  }

  @Test
  void completesInstallationThatEndedBetweenItsRenames() throws IOException {
    Files.createDirectories(directory.resolve("transfers/request/2_20"));
    Path replaced = Files.createDirectories(directory.resolve("snapshots.tmp20270101/1_5"));
    assertThat(new SnapshotStorage(directory).recoverLatestIndex()).isEqualTo(20);
    assertThat(replaced).doesNotExist();
    Files.createDirectories(directory.resolve("transfers/unfinished/2_30"));
    assertThat(new SnapshotStorage(directory).recoverLatestIndex()).isEqualTo(20);
  }

  @Test
  void missingFilesProveDamage() throws IOException {
    SnapshotStorage storage = new SnapshotStorage(directory);
    Path snapshots = Files.createFile(directory.resolve("snapshots"));
    assertThatThrownBy(storage::recoverLatestIndex).isInstanceOf(DamagedFileException.class);
    Files.delete(snapshots);
    Path snapshot = Files.createDirectories(snapshots.resolve("1_5"));
    assertThatThrownBy(storage::loadVerifiedSnapshot).isInstanceOf(DamagedFileException.class);
    Files.writeString(snapshot.resolve("CURRENT"), "MANIFEST-000005\n");
    assertThatThrownBy(storage::loadVerifiedSnapshot).isInstanceOf(DamagedFileException.class);
  }

  @Test
  void keepsSnapshotThatArrivedAfterTheLatestLocalOne() throws IOException {
    SnapshotStorage storage = new SnapshotStorage(directory);
    Path snapshots = storage.getSnapshotDir().toPath();
    Files.createDirectories(snapshots.resolve("1_5"));
    Files.createDirectories(snapshots.resolve("1_7.tmp"));
    Files.createDirectories(snapshots.resolve("1_10"));
    storage.loadLatestSnapshot();
    Files.createDirectories(snapshots.resolve("2_20"));
    storage.cleanupOldSnapshots(new SnapshotRetentionPolicy() {});
    assertThat(storage.getSnapshotDir().list()).containsExactlyInAnyOrder("1_10", "2_20");
  }
}
