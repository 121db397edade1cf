package dev.stagewrite.store.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.Listing;
import io.vertx.core.Future;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Merges the sorted entries that all groups hold below one prefix. */
record MergedListing(List<Group> groups) {
  private static final Comparator<Entry> KEY_ORDER =
      Comparator.comparing(entry -> entry.key().getBytes(UTF_8), Arrays::compareUnsigned);

  /** Lists the entries of one group in key order. */
  @FunctionalInterface
  interface Group {
    Future<List<Entry>> listEntries(Listing listing);
  }

  Future<List<Entry>> listEntries(Listing listing) {
    // Keys are hashed, so a group rarely exceeds its mean share by four standard deviations.
    double meanCount = (double) listing.limit() / groups.size();
    return listGroups(listing, (int) (meanCount + 4 * Math.sqrt(meanCount) + 1));
  }

  private Future<List<Entry>> listGroups(Listing listing, int maximumGroupLimit) {
    Listing groupListing =
        listing.withRange(listing.startAfter(), Math.min(listing.limit(), maximumGroupLimit));
    List<Future<List<Entry>>> pages =
        groups.stream().map(group -> group.listEntries(groupListing)).toList();
    return Future.all(pages)
        .compose(
            unused ->
                mergePages(
                    pages.stream().map(Future::result).toList(), groupListing.limit(), listing));
  }

  private Future<List<Entry>> mergePages(List<List<Entry>> pages, int groupLimit, Listing listing) {
    // A group whose page is full may have further entries, which sort before those of other pages.
    Entry lastComplete =
        pages.stream()
            .filter(page -> !page.isEmpty() && page.size() == groupLimit)
            .map(page -> page.get(groupLimit - 1))
            .min(KEY_ORDER)
            .orElse(null);
    Map<String, Entry> firstEntries =
        pages.stream()
            .flatMap(List::stream)
            .collect(
                Collectors.toMap(
                    entry -> listing.findChildPrefix(entry.key()).orElse(entry.key()),
                    entry -> entry,
                    BinaryOperator.minBy(KEY_ORDER),
                    LinkedHashMap::new));
    List<Entry> entries =
        firstEntries.values().stream()
            .sorted(KEY_ORDER)
            .takeWhile(entry -> lastComplete == null || KEY_ORDER.compare(entry, lastComplete) <= 0)
            .limit(listing.limit())
            .toList();
    if (lastComplete == null || entries.size() == listing.limit()) {
      return Future.succeededFuture(entries);
    }
    // Every group may hold every child prefix, so the pages grow.
    Listing remainder =
        listing.withRange(
            listing.getPositionAfter(lastComplete.key()), listing.limit() - entries.size());
    return listGroups(remainder, 2 * groupLimit)
        .map(rest -> Stream.concat(entries.stream(), rest.stream()).toList());
  }
}
