package dev.stagewrite.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyPairTest {
  private static final String ATTEMPT_URI = "s3://warehouse/t/_exchange/job/1-7/ab/3-attempt-";
  private static final String WORKER_SUFFIX = "@http,10.0.0.1,8200,0123";
  private static final Payload PAYLOAD = Payload.of(new byte[1]);
  private static final int NODE_COUNT = 4;

  private final List<Location> storedLocations = new ArrayList<>();
  private String uploadOutcomes = "";
  private int uploadCount;

  /** Abandons each upload for which {@code uploadOutcomes} has a minus sign. */
  private final ObjectStore store =
      new InterceptingObjectStore() {
        @Override
        protected <T> T intercept(
            Operation operation, Location location, Function<ObjectStore, T> request) {
          throw new AssertionError("Unexpected " + operation + " of " + location);
        }

        @Override
        public Optional<String> putObject(
            Location location, Payload payload, WriteCondition condition) {
          if (uploadOutcomes.charAt(uploadCount++) == '-') {
            return Optional.empty();
          }
          storedLocations.add(location);
          return Optional.of("etag");
        }

        @Override
        public boolean hasSeparateNodes(Location first, Location second) {
          return getNodeIndex(first) != getNodeIndex(second);
        }
      };

  @ParameterizedTest
  @ValueSource(strings = {"++", "+-+", "-++"})
  void recordedNameLeadsToTheCachedCopyAndToTwoSeparateNodes(String outcomes) {
    uploadOutcomes = outcomes.repeat(20);
    for (int fileNumber = 0; fileNumber < 20; fileNumber++) {
      Location cached = new Location(ATTEMPT_URI + fileNumber + WORKER_SUFFIX);
      storedLocations.clear();

      Location recorded = uploadCopies(cached);

      assertThat(CachedCopy.findLocation(recorded)).contains(cached);
      assertThat(ExchangeStorage.hasSingleCopy(recorded)).isFalse();
      assertThat(ExchangeStorage.listStoredCopies(recorded))
          .containsExactlyInAnyOrderElementsOf(storedLocations)
          .allMatch(copy -> copy.uri().endsWith(ObjectStore.SINGLE_COPY_SUFFIX))
          .map(CopyPairTest::getNodeIndex)
          .hasSize(2)
          .doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--+", "+--+", "-+-+"})
  void objectIsReplicatedAfterTwoSlowUploads(String outcomes) {
    uploadOutcomes = outcomes;
    Location cached = new Location(ATTEMPT_URI + 0 + WORKER_SUFFIX);

    Location recorded = uploadCopies(cached);

    assertThat(recorded).isEqualTo(CachedCopy.getStoredLocation(cached)).isIn(storedLocations);
  }

  private Location uploadCopies(Location cached) {
    return CopyPair.selectPair(store, cached, PAYLOAD.getSizeBytes())
        .orElseThrow()
        .uploadCopies(store, Parallelism.SEQUENTIAL, PAYLOAD);
  }

  @ParameterizedTest
  @ValueSource(strings = {"+", "-+"})
  void ordinarySingleCopyIsReplicatedIfItsUploadIsAbandoned(String outcomes) {
    uploadOutcomes = outcomes;
    WorkerAddress address = new WorkerAddress(false, "127.0.0.1", 1, "0");
    ExchangeStorage storage =
        ExchangeStorage.fromVariables(
            new ExchangeSettings(ExchangeMode.SINGLE_COPY, "unused", address),
            Map.of("STAGEWRITE_TOKEN", "token"));

    Location location =
        storage.writeObject(
            store,
            new ExchangeDirectory.Owner(new Location("s3://warehouse/t"), "job", 1, 7),
            (suffix, sizeBytes) -> new Location(ATTEMPT_URI + uploadCount + suffix),
            Payload.of(new byte[1 << 20]),
            /* isReproducible= */ true,
            /* producerCount= */ 1);

    assertThat(storedLocations).containsExactly(location);
    assertThat(ExchangeStorage.hasSingleCopy(location)).isEqualTo(outcomes.equals("+"));
  }

  @Test
  void storeWithUnknownPlacementGetsNoPair() {
    Location cached = new Location(ATTEMPT_URI + 0 + WORKER_SUFFIX);
    assertThat(CopyPair.selectPair(new LocalObjectStore(), cached, 1)).isEmpty();
  }

  @Test
  void ordinarySingleCopyIsNoPair() {
    Location single = new Location(ATTEMPT_URI + 0 + ObjectStore.SINGLE_COPY_SUFFIX);
    assertThat(ExchangeStorage.hasSingleCopy(single)).isTrue();
    assertThat(CachedCopy.findLocation(single)).isEmpty();
    assertThat(ExchangeStorage.listStoredCopies(single)).containsExactly(single);
  }

  private static int getNodeIndex(Location location) {
    return location.uri().hashCode() & (NODE_COUNT - 1);
  }
}
