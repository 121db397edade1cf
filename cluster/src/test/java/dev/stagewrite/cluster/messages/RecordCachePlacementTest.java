package dev.stagewrite.cluster.messages;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.ScopedStore;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RecordCachePlacementTest {
  @Test
  void storeOfWorkerChoosesNamesAsItsClientDoes() {
    Location preferred = Location.parse("s3://warehouse/preferred");
    Location alternative = Location.parse("s3://warehouse/alternative");
    ObjectStore client =
        new InterceptingObjectStore() {
          @Override
          protected <T> T intercept(
              Operation operation, Location location, Function<ObjectStore, T> request) {
            throw new AssertionError("Unexpected operation=" + operation);
          }

          @Override
          public boolean isBalancedLocation(Location location, long ordinal) {
            return false;
          }

          @Override
          public Location selectLocation(
              Location first, Supplier<Location> alternatives, long sizeBytes) {
            return alternatives.get();
          }
        };
    ObjectStore store = ScopedStore.of(new RecordCache(client));

    assertThat(store.isBalancedLocation(preferred, 0)).isFalse();
    assertThat(store.selectLocation(preferred, () -> alternative, 1)).isEqualTo(alternative);
  }
}
