package dev.stagewrite.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.ObjectStores;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskObjectCacheTest {
  @Test
  void copiesLeaveMostFreeSpaceForSpilling(
      @TempDir Path tableDirectory, @TempDir Path scratchDirectory) {
    int sizeBytes = 1000;
    ObjectStore store = ObjectStores.createUnrestrictedStore(Map.of());
    Location table = Location.of(tableDirectory);
    ExchangeDirectory.Owner owner = new ExchangeDirectory.Owner(table, "job", 0, 1);
    DiskObjectCache cache =
        new DiskObjectCache(new ExchangeDirectory(scratchDirectory), () -> 32L * sizeBytes);

    for (int index = 0; index < 4; index++) {
      Location location = table.resolve("stage/00/" + index);
      store.putObject(location, Payload.of(new byte[sizeBytes]), WriteCondition.NONE);
      RangeRead read = new RangeRead(location, 0, 1, (position, data) -> {}, sizeBytes, owner);
      assertThat(cache.findRange(store, read).isPresent())
          .as("index=%d", index)
          .isEqualTo(index < 2);
    }
  }
}
