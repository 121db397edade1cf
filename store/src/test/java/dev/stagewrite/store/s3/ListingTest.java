package dev.stagewrite.store.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.KeyValueStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/** Listings against a model, with and without injected faults. */
class ListingTest extends ServerFixture {
  private List<String> listNames(String prefix, String delimiter, int pageSize) {
    List<String> names = new ArrayList<>();
    for (ListObjectsV2Response page :
        client.listObjectsV2Paginator(
            request ->
                request
                    .bucket(BUCKET)
                    .prefix(prefix)
                    .delimiter(delimiter)
                    .maxKeys(pageSize)
                    .encodingType("url"))) {
      assertThat(page.keyCount()).isLessThanOrEqualTo(pageSize);
      Stream.concat(
              page.contents().stream().map(object -> object.key()),
              page.commonPrefixes().stream().map(child -> child.prefix()))
          .sorted(Keys.ORDER)
          .forEach(names::add);
    }
    return names;
  }

  @Test
  void matchesModelForRandomKeysAndPages() throws Exception {
    Random random = new Random(1);
    List<String> alphabet =
        List.of("a", "b", "/", "/", " ", "\uffee", Character.toString(Character.MAX_CODE_POINT));
    IntFunction<String> generateText =
        length ->
            random
                .ints(length, 0, alphabet.size())
                .mapToObj(alphabet::get)
                .collect(Collectors.joining());
    List<String> keys =
        Stream.generate(() -> generateText.apply(1 + random.nextInt(6)))
            .distinct()
            .limit(1200)
            .toList();
    keys.stream()
        .map(key -> Keys.formatObjectKey(BUCKET, key))
        .forEach(
            key ->
                backend.entries.put(
                    key, new KeyValueStore.Entry(key, 0, "\"0\"", 0, Map.of(), new byte[0])));
    for (int round = 0; round < 24; round++) {
      setFaults(
          round % 2 == 0
              ? "{}"
              : "{\"seed\":" + round + ",\"listingPageSize\":200,\"emptyPageRate\":0.3}");
      String prefix = generateText.apply(random.nextInt(3));
      String delimiter = List.of("", "/", "ab").get(random.nextInt(3));
      List<String> expected =
          keys.stream()
              .filter(key -> key.startsWith(prefix))
              .map(
                  key -> {
                    int index = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
                    return index < 0 ? key : key.substring(0, index + delimiter.length());
                  })
              .distinct()
              .sorted(Keys.ORDER)
              .toList();
      assertThat(listNames(prefix, delimiter, List.of(23, 128, 1000).get(random.nextInt(3))))
          .as("round %d", round)
          .isEqualTo(expected);
    }
  }

  @Test
  void continuesAfterMarker() {
    List.of("a", "b", "c").forEach(key -> putText(key, key));
    assertThat(client.listObjectsV2(request -> request.bucket(BUCKET).startAfter("a")).contents())
        .extracting(object -> object.key())
        .containsExactly("b", "c");
    assertThat(
            client
                .listObjects(request -> request.bucket(BUCKET).marker("a").maxKeys(1))
                .nextMarker())
        .isEqualTo("b");
    assertError(
        400,
        "InvalidArgument",
        () -> client.listObjectsV2(request -> request.bucket(BUCKET).continuationToken("?")));
  }

  @Test
  void omitsNewKeysAndKeepsDeletedKeysWhileStale() throws Exception {
    String oldKey = Keys.formatObjectKey(BUCKET, "old");
    backend.entries.put(
        oldKey, new KeyValueStore.Entry(oldKey, 0, "\"0\"", 0, Map.of(), new byte[0]));
    setFaults("{\"listingStalenessMillis\":3600000}");
    putText("new", "text");
    client.deleteObject(request -> request.bucket(BUCKET).key("old"));
    assertThat(listNames("", "", 10)).containsExactly("old");
    assertThat(getText("new")).isEqualTo("text");
    assertError(404, "NoSuchKey", () -> getText("old"));
    assertThat(
            client
                .headBucket(request -> request.bucket(BUCKET))
                .sdkHttpResponse()
                .firstMatchingHeader("x-stagewrite-listing-staleness-ms"))
        .hasValue("3600000");
    setFaults("{}");
    assertThat(listNames("", "", 10)).containsExactly("new");
  }

  @Test
  void listsKeyFromNodeWhoseClockIsAheadWhileStale() throws Exception {
    String key = Keys.formatObjectKey(BUCKET, "future");
    long modifiedAtMillis = System.currentTimeMillis() + Duration.ofHours(5).toMillis();
    backend.entries.put(
        key, new KeyValueStore.Entry(key, 0, "\"0\"", modifiedAtMillis, Map.of(), new byte[0]));
    setFaults("{\"listingStalenessMillis\":200}");
    assertThat(listNames("", "", 10)).containsExactly("future");
  }

  @Test
  void emptyPagesRepeatNoToken() throws Exception {
    putText("key", "text");
    setFaults("{\"emptyPageRate\":1}");
    String first = client.listObjectsV2(request -> request.bucket(BUCKET)).nextContinuationToken();
    String second =
        client
            .listObjectsV2(request -> request.bucket(BUCKET).continuationToken(first))
            .nextContinuationToken();
    assertThat(second).isNotEqualTo(first);
    setFaults("{}");
    assertThat(
            client
                .listObjectsV2(request -> request.bucket(BUCKET).continuationToken(second))
                .contents())
        .extracting(object -> object.key())
        .contains("key");
  }
}
