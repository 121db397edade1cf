package dev.stagewrite.core.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.ObjectStore.Depth;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** The behavior that every {@link ObjectStore} must have. */
public abstract class ObjectStoreContract {
  protected abstract ObjectStore getStore();

  /** Returns a prefix that is empty at the start of each test. */
  protected abstract Location getRoot();

  protected static byte[] generateBytes(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    new Random(sizeBytes).nextBytes(content);
    return content;
  }

  /** Asserts the code and a part of the message of a failure. */
  public static void assertFailure(ErrorCode code, String messagePart, ThrowingCallable call) {
    assertThatThrownBy(call)
        .hasMessageContaining(messagePart)
        .isInstanceOfSatisfying(
            StagewriteException.class, e -> assertThat(e.getCode()).isEqualTo(code));
  }

  protected Optional<String> putText(String name, String text, WriteCondition condition) {
    return getStore()
        .putObject(getRoot().resolve(name), Payload.of(text.getBytes(UTF_8)), condition);
  }

  protected String getText(String name) {
    return new String(getStore().readObject(getRoot().resolve(name)), UTF_8);
  }

  protected List<String> listNames(Location prefix, Depth depth) {
    List<String> names = new ArrayList<>();
    getStore()
        .forEachPage(
            prefix,
            depth,
            page -> {
              page.objects()
                  .forEach(object -> names.add(prefix.relativize(object.location()).orElseThrow()));
              page.prefixes()
                  .forEach(child -> names.add(prefix.relativize(child).orElseThrow() + "/"));
            });
    return names;
  }

  @Test
  void reportsTheAgeOfAnObject() {

    Instant start = Instant.now();
    putText("object", "text", WriteCondition.NONE);
    Duration age = getStore().findObjectAge(getRoot().resolve("object")).orElseThrow();
    assertThat(age).isBetween(Duration.ZERO, Duration.between(start, Instant.now()).plusSeconds(1));
    assertThat(getStore().findObjectAge(getRoot().resolve("missing"))).isEmpty();
  }

  @Test
  void returnsContentOfBoundedReadOnlyWithinLimit() {
    int limitBytes = 20_000;
    assertThat(getStore().getBoundedObject(getRoot().resolve("missing"), limitBytes)).isEmpty();
    for (int sizeBytes : List.of(0, 1, limitBytes, limitBytes + 1, 1 << 20)) {
      Location location = getRoot().resolve("object-" + sizeBytes);
      byte[] content = generateBytes(sizeBytes);
      getStore().putObject(location, Payload.of(content), WriteCondition.NONE);
      assertThat(getStore().getBoundedObject(location, limitBytes))
          .hasValueSatisfying(
              read -> {
                assertThat(read.sizeBytes()).isEqualTo(sizeBytes);
                assertThat(read.content()).isEqualTo(sizeBytes <= limitBytes ? content : null);
              });
    }
  }

  @Test
  void returnsEmptyForMissingObjectsAndPrefixes() {
    putText("directory/object", "text", WriteCondition.NONE);
    for (String name : List.of("missing", "directory", "directory/object/below")) {
      assertThat(getStore().getObject(getRoot().resolve(name))).isEmpty();
      assertThat(getStore().headObject(getRoot().resolve(name))).isEmpty();
    }
    assertThat(listNames(getRoot().resolve("missing"), Depth.DESCENDANTS)).isEmpty();
    assertThat(getStore().listIncompleteUploads(getRoot())).isEmpty();
  }

  @Test
  void reportsOneEtagAndSizeEverywhere() {
    Location location = getRoot().resolve("object");
    Set<String> etags = new HashSet<>();
    for (int sizeBytes : new int[] {0, 1, 4097, 65_537, 3_000_001}) {
      byte[] content = generateBytes(sizeBytes);
      int half = sizeBytes / 2;
      Payload payload =
          Payload.of(
              List.of(
                  ByteBuffer.allocateDirect(half).put(content, 0, half).flip(),
                  ByteBuffer.wrap(content, half, sizeBytes - half)));
      String etag = getStore().putObject(location, payload, WriteCondition.NONE).orElseThrow();
      assertThat(etags.add(etag)).isTrue();
      assertThat(getStore().readObject(location)).isEqualTo(content);
      assertThat(getStore().getObject(location).orElseThrow().etag()).isEqualTo(etag);
      assertThat(getStore().headObject(location))
          .hasValue(new ObjectInfo(location, sizeBytes, etag));
      assertThat(getStore().listPage(getRoot(), Depth.CHILDREN, null).objects())
          .containsExactly(new ObjectInfo(location, sizeBytes, etag));
    }
  }

  @Test
  void enforcesConditions() {
    assertThat(putText("key", "zero", WriteCondition.ifUnchanged("\"0\""))).isEmpty();
    String etag = putText("key", "first", WriteCondition.IF_ABSENT).orElseThrow();
    assertThat(putText("key", "second", WriteCondition.IF_ABSENT)).isEmpty();
    assertThat(putText("key", "third", WriteCondition.ifUnchanged(etag))).isPresent();
    assertThat(putText("key", "fourth", WriteCondition.ifUnchanged(etag))).isEmpty();
    assertThat(getText("key")).isEqualTo("third");
  }

  @Test
  void admitsOneOfRacingWriters() {
    String etag = null;
    for (int round = 0; round < 10; round++) {
      WriteCondition condition = WriteCondition.ifUnchanged(etag);
      String prefix = round + "-";
      List<Integer> winners =
          IntStream.range(0, 8)
              .parallel()
              .filter(index -> putText("key", prefix + index, condition).isPresent())
              .boxed()
              .toList();
      assertThat(winners).hasSize(1);
      assertThat(getText("key")).isEqualTo(prefix + winners.get(0));
      etag = getStore().headObject(getRoot().resolve("key")).orElseThrow().etag();
    }
  }

  @Test
  void readsRangesOfPinnedObject() {
    Location location = getRoot().resolve("object");
    byte[] content = generateBytes(1_000_000);
    String etag =
        getStore().putObject(location, Payload.of(content), WriteCondition.NONE).orElseThrow();
    for (int[] range : new int[][] {{0, 1_000_000}, {5, 5}, {999_999, 1_000_000}, {123, 700_001}}) {
      assertThat(getStore().readBytes(location, etag, range[0], range[1] - range[0]))
          .isEqualTo(Arrays.copyOfRange(content, range[0], range[1]));
    }
    assertFailure(
        ErrorCode.OBJECT_CHANGED,
        location.uri(),
        () -> getStore().readBytes(location, null, 999_999, 2));
    assertFailure(
        ErrorCode.OBJECT_CHANGED,
        location.uri(),
        () -> getStore().readBytes(location, null, 1_000_000, 1));
    putText("object", "replaced", WriteCondition.NONE);
    assertFailure(ErrorCode.OBJECT_CHANGED, etag, () -> getStore().readBytes(location, etag, 0, 1));
    assertFailure(
        ErrorCode.OBJECT_CHANGED,
        "missing",
        () -> getStore().readBytes(getRoot().resolve("missing"), null, 0, 1));
  }

  @Test
  void listsAndDeletesKeysWithSpecialCharacters() {
    List<String> names =
        List.of("a b+c%20d", "<x>&\"'", "line\r\nfeed", "q?x=1#y;z*~", "d=1/e/f", "d=1/g");
    names.forEach(name -> putText("table/" + name, name, WriteCondition.IF_ABSENT));
    putText("table-2/object", "text", WriteCondition.NONE);
    Location table = getRoot().resolve("table");
    names.forEach(name -> assertThat(getText("table/" + name)).isEqualTo(name));
    assertThat(listNames(table, Depth.DESCENDANTS)).containsExactlyInAnyOrderElementsOf(names);
    assertThat(listNames(table.resolve("d=1"), Depth.CHILDREN))
        .containsExactlyInAnyOrder("e/", "g");
    assertThat(
            getStore()
                .deleteObjects(
                    Stream.concat(names.stream(), Stream.of("missing"))
                        .map(table::resolve)
                        .toList()))
        .isEmpty();
    assertThat(listNames(getRoot(), Depth.CHILDREN)).containsExactly("table-2/");
  }
}
