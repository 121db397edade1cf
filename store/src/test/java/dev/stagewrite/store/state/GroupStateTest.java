package dev.stagewrite.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.KeyValueStore.Outcome;
import dev.stagewrite.store.backend.Listing;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupStateTest implements BodyListener {
  private static final long NONCE = 77;
  private static final long EPOCH = 1;
  private static final long BODY_BYTES = 1 << 20;
  private final List<BodyId> removedBodies = new ArrayList<>();
  private GroupState state;
  private long logIndex;

  @BeforeEach
  void openSession(@TempDir Path directory) throws IOException {
    Database.loadLibrary(directory);
    state = new GroupState(new Database(directory.resolve("database"), null, failure -> {}));
    assertThat(applyBatch(new MutationBatch(0, NONCE, 0, 0, 0, List.of())).epoch())
        .isEqualTo(EPOCH);
  }

  @AfterEach
  void closeDatabase() {
    state.database().close();
  }

  @Override
  public void handleBodyAdded(BodyId body) {}

  @Override
  public void handleBodyRemoved(BodyId body) {
    removedBodies.add(body);
  }

  @Override
  public void handleStateLoaded() {}

  private SessionRecord applyBatch(MutationBatch batch) {
    return Codec.decodeBytes(state.applyBatch(batch, ++logIndex, this), SessionRecord.class);
  }

  private static MutationBatch createBatch(long sequence, long watermark, Mutation... mutations) {
    return new MutationBatch(0, NONCE, EPOCH, sequence, watermark, List.of(mutations));
  }

  private static BodyId createBody(long number) {
    return new BodyId(0, EPOCH, number, BODY_BYTES, 7);
  }

  private static Mutation createPut(long bodyNumber, Condition condition) {
    return new Mutation(
        "key",
        new Entry(
            "key",
            BODY_BYTES,
            "etag" + bodyNumber,
            0,
            Map.of(),
            createBody(bodyNumber).toName().getBytes(UTF_8)),
        condition);
  }

  private Optional<String> readEtag() {
    return state.readValues(List.of("key")).get(0).decodeEntry().map(Entry::etag);
  }

  @Test
  void failedReadOfTableFileIsAnErrorAndNotAMissingKey(@TempDir Path directory) throws IOException {
    Entry entry = new Entry("key", 1, "etag", 0, Map.of(), new byte[] {1});
    applyBatch(createBatch(1, 0, new Mutation("key", entry, Condition.NONE)));
    Path checkpoint = directory.resolve("checkpoint");
    state.database().writeCheckpoint(checkpoint);
    List<Throwable> failures = new ArrayList<>();
    try (Database database = new Database(directory.resolve("copy"), checkpoint, failures::add)) {
      for (Path file : DurableFiles.listDirectory(directory.resolve("copy"))) {
        if (file.toString().endsWith(".sst")) {
          FileChannel.open(file, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING)
              .close();
        }
      }
      assertThatThrownBy(() -> new GroupState(database).readValues(List.of("key")))
          .isInstanceOfSatisfying(
              StoreException.class, e -> assertThat(e.getStatus()).isEqualTo(503));
    }
    assertThat(failures).as("the failures that make the replica reopen").hasSize(1);
  }

  @Test
  void repeatedBatchReturnsItsFirstOutcomes() {
    MutationBatch batch =
        createBatch(
            1, 0, createPut(0, new Condition(true, null)), createPut(1, new Condition(true, null)));
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(applyBatch(batch).outcomes())
          .containsExactly(Outcome.WRITTEN, Outcome.CONDITION_FAILED);
    }
    assertThat(removedBodies).containsExactly(createBody(1));
    assertThat(applyBatch(new MutationBatch(0, NONCE, 0, 0, 0, List.of())).epoch())
        .isEqualTo(EPOCH);
  }

  @Test
  void laterBatchOrSessionPreventsDelayedBatch() {
    applyBatch(createBatch(2, 0));
    applyBatch(createBatch(1, 0, createPut(0, Condition.NONE)));
    applyBatch(new MutationBatch(0, NONCE + 1, 0, 0, 0, List.of()));
    assertThat(applyBatch(createBatch(3, 0, createPut(1, Condition.NONE))).nonce())
        .isEqualTo(NONCE + 1);
    assertThat(readEtag()).isEmpty();
  }

  @Test
  void bodyIsGarbageOnlyWhenNoBatchCanReferenceIt() {
    applyBatch(createBatch(1, 2, createPut(0, Condition.NONE)));
    List<BodyId> bodies =
        List.of(
            createBody(0),
            createBody(1),
            createBody(2),
            new BodyId(0, 99, 0, BODY_BYTES, 7),
            new BodyId(1, EPOCH, 0, BODY_BYTES, 7));
    assertThat(bodies.stream().filter(state::isGarbage)).containsExactly(createBody(1));
    applyBatch(new MutationBatch(0, NONCE + 1, 0, 0, 0, List.of()));
    assertThat(bodies.stream().filter(state::isGarbage))
        .containsExactly(createBody(1), createBody(2));
    assertThat(readEtag()).contains("etag0");
  }

  @Test
  void listsOneEntryForEachChildPrefix() {
    applyBatch(
        createBatch(
            1,
            0,
            Stream.of("a", "b/1/x", "b/1/y", "b/10", "b/2/x", "b/2/y/z", "b0")
                .map(
                    key ->
                        new Mutation(
                            key,
                            new Entry(key, 0, "etag", 0, Map.of(), new byte[0]),
                            Condition.NONE))
                .toArray(Mutation[]::new)));
    assertThat(state.listValues(new Listing("b/", "", 10, "/")))
        .extracting(value -> value.decodeEntry().orElseThrow().key())
        .containsExactly("b/1/x", "b/10", "b/2/x");
  }

  @Test
  void detectsTruncatedManifestWithoutRecordedChecksums(@TempDir Path directory)
      throws IOException {
    Path checkpoint = directory.resolve("checkpoint");
    state.database().writeCheckpoint(checkpoint);
    Database.verifyCheckpoint(checkpoint, true);
    Path manifest = checkpoint.resolve(Files.readString(checkpoint.resolve("CURRENT")).strip());
    byte[] content = Files.readAllBytes(manifest);
    Files.write(manifest, Arrays.copyOf(content, content.length - 50));
    assertThatThrownBy(() -> Database.verifyCheckpoint(checkpoint, false))
        .hasMessageContaining("MANIFEST names []");
  }
}
