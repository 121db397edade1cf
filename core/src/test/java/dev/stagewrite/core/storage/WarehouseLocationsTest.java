package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.testing.InMemoryObjectStore;
import org.junit.jupiter.api.Test;

class WarehouseLocationsTest {
  private final InMemoryObjectStore store = new InMemoryObjectStore();

  @Test
  void refusesTrailingSlashOnlyIfKeysStartWithSlash() {
    putObject("s3://lake/raw/orders/object");
    assertThatCode(() -> WarehouseLocations.checkBucketRoot(store, "s3://lake/"))
        .doesNotThrowAnyException();

    putObject("s3://lake//raw/events/object");
    assertThatThrownBy(() -> WarehouseLocations.checkBucketRoot(store, "s3://lake/"))
        .hasMessageContaining("copy --table s3://lake//NAMESPACE/TABLE");
    assertThatCode(() -> WarehouseLocations.checkBucketRoot(store, "s3://lake"))
        .doesNotThrowAnyException();
  }

  private void putObject(String uri) {
    store.putObject(new Location(uri), Payload.of(new byte[1]), WriteCondition.NONE);
  }
}
