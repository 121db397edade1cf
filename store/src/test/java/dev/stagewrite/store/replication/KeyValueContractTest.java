package dev.stagewrite.store.replication;

import static dev.stagewrite.store.replication.TestCluster.createValue;
import static dev.stagewrite.store.replication.TestCluster.writeValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.KeyValueStore;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.KeyValueStore.Outcome;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** With five nodes, each node forwards two of the five groups. */
@ParameterizedClass
@ValueSource(ints = {1, 5})
class KeyValueContractTest {
  @TempDir static Path root;
  private static TestCluster cluster;
  @Parameter int nodeCount;

  @BeforeParameterizedClassInvocation
  static void startCluster(int nodeCount) throws IOException {
    cluster = new TestCluster(root.resolve("cluster" + nodeCount), nodeCount);
    cluster.startAll();
  }

  @AfterParameterizedClassInvocation
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void readsEveryRangeThroughEveryNode() throws IOException {
    Random random = new Random(1);
    for (int size : new int[] {0, 1, 65536, 65537, 131072, 5_000_003}) {
      byte[] value = createValue(size, size);
      cluster.putValue(size % nodeCount, "range" + size, value);
      for (int node = 0; node < nodeCount; node++) {
        Entry entry = cluster.getEntry(node, "range" + size).orElseThrow();
        assertThat(entry.attributes()).isEqualTo(Map.of("type", "test"));
        assertThat(cluster.getValue(node, entry.key())).isEqualTo(value);
        int offset = random.nextInt(size + 1);
        int length = random.nextInt(size - offset + 1);
        assertThat(cluster.getRange(node, entry, offset, length))
            .isEqualTo(Arrays.copyOfRange(value, offset, offset + length));
      }
    }
  }

  @Test
  void acceptsOneOfManyRacingCreates() throws IOException {
    List<Future<Outcome>> writes =
        IntStream.range(0, 40)
            .mapToObj(
                index ->
                    cluster.startCall(
                        index % nodeCount,
                        store ->
                            writeValue(
                                store,
                                "race",
                                createValue(index, index % 2 == 0 ? 10 : 70_000),
                                new Condition(true, null))))
            .toList();
    List<Outcome> outcomes = writes.stream().map(write -> write.await()).toList();
    assertThat(outcomes)
        .containsOnlyOnce(Outcome.WRITTEN)
        .containsOnly(Outcome.WRITTEN, Outcome.CONDITION_FAILED);
    int winner = outcomes.indexOf(Outcome.WRITTEN);
    assertThat(cluster.getValue(0, "race"))
        .isEqualTo(createValue(winner, winner % 2 == 0 ? 10 : 70_000));
  }

  @Test
  void comparesEtags() {
    byte[] value = createValue(1, 10);
    Function<String, Outcome> replace =
        etag ->
            cluster.runCall(
                0,
                store ->
                    writeValue(store, "match", createValue(2, 10), new Condition(false, etag)));
    assertThat(replace.apply("any")).isEqualTo(Outcome.KEY_MISSING);
    cluster.putValue(0, "match", value);
    assertThat(replace.apply("other")).isEqualTo(Outcome.CONDITION_FAILED);
    assertThat(replace.apply(TestCluster.computeEtag(value))).isEqualTo(Outcome.WRITTEN);
    cluster.runCall(nodeCount - 1, store -> store.deleteKeys(List.of("match", "absent")));
    assertThat(cluster.getEntry(0, "match")).isEmpty();
  }

  @Test
  void listsInUtf8ByteOrderAcrossGroups() {
    List<String> keys =
        List.of(
            "list/",
            "list/\0",
            "list/a",
            "list/a\0",
            "list/a/b",
            "list/b",
            "list/\uFFFD",
            "list/\uD83D\uDE00");
    Stream.concat(keys.stream(), Stream.of("list", "list0"))
        .forEach(key -> cluster.putValue(0, key, new byte[1]));
    List<String> listed = new ArrayList<>();
    for (int page = 0; page < 4; page++) {
      String startAfter = listed.isEmpty() ? "" : listed.get(listed.size() - 1);
      cluster
          .runCall(page % nodeCount, store -> store.listEntries("list/", startAfter, 3))
          .forEach(entry -> listed.add(entry.key()));
    }
    assertThat(listed).isEqualTo(keys);
  }

  @Test
  void refusesValueOfWrongSize() {
    for (int size : new int[] {10, 100_000}) {
      TestCluster.assertFails(
          400,
          cluster.startCall(
              0,
              store -> {
                KeyValueStore.ValueWriter writer = store.startWrite("short", size);
                writer.appendData(Buffer.buffer("abc"));
                return writer.commitValue("etag", Map.of(), Condition.NONE);
              }));
    }
    assertThat(cluster.getEntry(0, "short")).isEmpty();
  }
}
