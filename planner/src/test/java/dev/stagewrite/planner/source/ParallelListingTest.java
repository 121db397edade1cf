package dev.stagewrite.planner.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.ListPage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.ObjectStore.Depth;
import dev.stagewrite.core.table.Environment;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ParallelListingTest {
  private static final Location PREFIX = Location.parse("s3://warehouse/events");
  private static final List<IntFunction<String>> LAYOUTS =
      List.of(
          index -> "%06d.parquet".formatted(index),
          index -> "part-" + index,
          index -> "%08x.parquet".formatted(index * 0x9E3779B9),
          index -> "day=2027-01-%02d/part-%05d-c000.parquet".formatted(index % 31, index / 31),
          index ->
              Integer.toString(index, 5).replace("2", "/a").replace("3", "-").replace("4", "😀"));

  /**
   * Lists in the given order. With {@code isStartIgnored}, every listing starts at the first key.
   */
  private static final class ListingStore extends InterceptingObjectStore {
    private final Comparator<String> order;
    private final List<ObjectInfo> objects;
    private final IntUnaryOperator pageSizes;
    private final AtomicInteger requestCount = new AtomicInteger();
    private final AtomicInteger longestChain = new AtomicInteger();
    private boolean isStartIgnored;

    ListingStore(
        IntFunction<String> layout,
        int keyCount,
        Comparator<String> order,
        IntUnaryOperator pageSizes) {
      this.order = order;
      this.pageSizes = pageSizes;
      objects =
          IntStream.range(0, keyCount)
              .mapToObj(index -> PREFIX.resolve(layout.apply(index)).uri())
              .sorted(order)
              .map(uri -> new ObjectInfo(new Location(uri), 1, "etag"))
              .toList();
    }

    @Override
    protected <T> T intercept(
        Operation operation, Location location, Function<ObjectStore, T> request) {
      throw new UnsupportedOperationException(operation.name());
    }

    /** A token holds the index of the next key and the number of pages before it. */
    @Override
    public ListPage listPage(Location prefix, Depth depth, @Nullable String token) {
      String[] fields = (token == null ? "0 0" : token).split(" ", -1);
      int start = Integer.parseInt(fields[0]);
      int pageCount = Integer.parseInt(fields[1]) + 1;
      int end = Math.min(objects.size(), start + pageSizes.applyAsInt(start + pageCount));
      requestCount.incrementAndGet();
      longestChain.accumulateAndGet(pageCount, Math::max);
      return new ListPage(
          objects.subList(start, end),
          List.of(),
          end < objects.size() ? end + " " + pageCount : null);
    }

    @Override
    public ListPage listPageAfter(Location prefix, Location startAfter) {
      long start =
          objects.stream()
              .takeWhile(
                  object ->
                      !isStartIgnored
                          && order.compare(object.location().uri(), startAfter.uri()) <= 0)
              .count();
      return listPage(prefix, Depth.DESCENDANTS, start + " 0");
    }
  }

  @Test
  void equalsTheSequentialListingForAnyKeyOrderAndPageSize() {
    List<Comparator<String>> orders =
        List.of(
            Comparator.naturalOrder(),
            Comparator.comparing(uri -> uri.replace('/', '\0')),
            Comparator.comparingInt(uri -> uri.hashCode() * 0x9E3779B9));
    for (int seed = 0; seed < 150; seed++) {
      Random random = new Random(seed);
      int pageSizeBound = 4 + random.nextInt(60);
      long pageSeed = random.nextLong();
      ListingStore store =
          new ListingStore(
              LAYOUTS.get(seed % LAYOUTS.size()),
              random.nextInt(1500),
              orders.get(seed % orders.size()),
              position -> new SplittableRandom(pageSeed + position).nextInt(pageSizeBound));
      store.isStartIgnored = seed % 7 == 0;
      assertThat(ParallelListing.listObjects(Environment.of(store), PREFIX))
          .as("seed=%d", seed)
          .isEqualTo(store.objects);
    }
  }

  @Test
  void listsPageWhoseLastKeyIsShorterThanThePrefixOfItsOtherKeys() {
    ListingStore store =
        new ListingStore(
            index -> index < 4 ? "0000000000" + index : String.valueOf(index),
            8,
            Comparator.naturalOrder(),
            position -> 5);
    assertThat(ParallelListing.listObjects(Environment.of(store), PREFIX)).isEqualTo(store.objects);
  }

  @Test
  void throwsTheFailureOfAnyRange() {
    RuntimeException failure = new IllegalStateException("Injected failure");
    ListingStore store =
        new ListingStore(
            LAYOUTS.get(0),
            5000,
            Comparator.naturalOrder(),
            position -> {
              if (position > 3000) {
                throw failure;
              }
              return 100;
            });
    assertThatThrownBy(() -> ParallelListing.listObjects(Environment.of(store), PREFIX))
        .isSameAs(failure);
  }

  @Test
  void dividesCommonLayoutsIntoShortRangesWithFewExtraRequests() {
    for (IntFunction<String> layout : LAYOUTS.subList(0, 4)) {
      ListingStore store =
          new ListingStore(layout, 25_000, Comparator.naturalOrder(), position -> 100);
      assertThat(ParallelListing.listObjects(Environment.of(store), PREFIX))
          .isEqualTo(store.objects);
      assertThat(store.longestChain.get()).as(layout.apply(0)).isLessThan(50);
      assertThat(store.requestCount.get()).as(layout.apply(0)).isLessThan(625);
    }
  }
}
