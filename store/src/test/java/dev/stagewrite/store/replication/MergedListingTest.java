package dev.stagewrite.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.Listing;
import io.vertx.core.Future;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MergedListingTest {
  private static MergedListing.Group createGroup(NavigableSet<String> keys) {
    return listing -> {
      Set<String> childPrefixes = new HashSet<>();
      return Future.succeededFuture(
          keys.tailSet(listing.startAfter(), false).stream()
              .filter(key -> listing.findChildPrefix(key).map(childPrefixes::add).orElse(true))
              .limit(listing.limit())
              .map(key -> new Entry(key, 0, "", 0, Map.of(), new byte[0]))
              .toList());
    };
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
          new MergedListing(groups.stream().map(MergedListingTest::createGroup).toList());
      Listing request = new Listing("k", startAfter, limit, seed % 2 == 0 ? null : "3");
      assertThat(listing.listEntries(request).result())
          .as("seed=%d", seed)
          .extracting(Entry::key)
          .isEqualTo(
              createGroup(keys).listEntries(request).result().stream().map(Entry::key).toList());
    }
  }
}
