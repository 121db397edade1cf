package dev.stagewrite.store.body;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.disk.StorageSettings;
import dev.stagewrite.store.state.BodyId;
import dev.stagewrite.store.state.BodyListener;
import dev.stagewrite.store.state.Database;
import dev.stagewrite.store.state.GroupState;
import dev.stagewrite.store.state.Mutation;
import dev.stagewrite.store.state.MutationBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Neither an error nor a wrong notification makes a body lost. */
class BodyErrorsTest implements BodyListener {
  private static final BodyId BODY = new BodyId(0, 1, 0, 1 << 20, 7);
  @TempDir Path root;

  private Path getPath(BodyId body) {
    return root.resolve("bodies").resolve(body.toName());
  }

  @Test
  void onlyProvenDamageIsLost() throws IOException {
    BodyFiles files = new BodyFiles(root);
    BodyRange range = BodyRange.ofWholeBody(BODY);
    // A directory can be opened, and every read of it fails.
    Files.createDirectory(getPath(BODY));
    assertThatThrownBy(() -> files.readRange(range)).matches(e -> !Failures.isLost(e));
    assertThat(files.getUnreadableBodies()).containsExactly(BODY);
    Files.delete(getPath(BODY));
    assertThatThrownBy(() -> files.readRange(range)).matches(Failures::isLost);
    Files.write(getPath(BODY), new byte[10]);
    assertThatThrownBy(() -> files.readRange(range)).matches(Failures::isLost);
  }

  @Test
  void unreadableDirectoryIsNeitherOverloadNorLoss() throws IOException {
    BodyFiles files = new BodyFiles(root);
    Path directory = root.resolve("bodies");
    Files.delete(directory);
    // Every open through a link to itself fails.
    Files.createSymbolicLink(directory, directory);
    assertThatThrownBy(() -> files.readRange(BodyRange.ofWholeBody(BODY)))
        .matches(e -> Failures.isUnreadable(e) && !Failures.isLost(e));
  }

  @Test
  void collectorSparesReferencedBody() throws IOException {
    Database.loadLibrary(root);
    BodyCollector collector =
        new BodyCollector(
            new StorageSettings(1, 1, Duration.ZERO, Duration.ofHours(1), Duration.ofHours(1), 0),
            new BodyFiles(root));
    BodyId unreferenced = new BodyId(0, 1, 1, 1 << 20, 7);
    try (Database database = new Database(root.resolve("database"), null, failure -> {})) {
      GroupState state = new GroupState(database);
      Entry entry =
          new Entry("key", BODY.sizeBytes(), "etag", 0, Map.of(), BODY.toName().getBytes(UTF_8));
      state.applyBatch(
          new MutationBatch(0, 1, 0, 0, 0, List.of(new Mutation("key", entry, Condition.NONE))),
          1,
          this);
      for (BodyId body : List.of(BODY, unreferenced)) {
        Files.createFile(getPath(body));
        collector.scheduleDeletion(body);
      }
      collector.collectGarbage(state);
    }
    assertThat(getPath(BODY)).exists();
    assertThat(getPath(unreferenced)).doesNotExist();
  }

  @Override
  public void handleBodyAdded(BodyId body) {}

  @Override
  public void handleBodyRemoved(BodyId body) {}

  @Override
  public void handleStateLoaded() {}
}
