package dev.stagewrite.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.KeyValueStore.Entry;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MergedListingTest {
  private static MergedListing.Group createGroup(NavigableSet<String> keys) {
    return listing ->
        Future.succeededFuture(
            keys.tailSet(listing.startAfter(), false).stream()
                .limit(listing.limit())
                .map(key -> new Entry(key, 0, "", 0, Map.of(), new byte[0]))
                .toList());
  }

  @Test
  void omitsNoKeyHoweverUnevenTheGroupsAre() {
    for (long seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<NavigableSet<String>> groups =
          Stream.<NavigableSet<String>>generate(TreeSet::new)
              .limit(1 + random.nextInt(12))
              .toList();
      NavigableSet<String> keys = new TreeSet<>();
      random.ints(random.nextInt(500), 0, 1000).forEach(number -> keys.add("k" + number));
      double skew = random.nextDouble();
      keys.forEach(
          key ->
              groups.get(random.nextDouble() < skew ? 0 : random.nextInt(groups.size())).add(key));
      String startAfter = "k" + random.nextInt(500);
      int limit = 1 + random.nextInt(300);
      MergedListing listing =
          new MergedListing(groups.stream().map(MergedListingTest::createGroup).toList(), "k");
      assertThat(listing.listEntries(startAfter, limit).result())
          .as("seed=%d", seed)
          .extracting(Entry::key)
          .isEqualTo(keys.tailSet(startAfter, false).stream().limit(limit).toList());
    }
  }
}
