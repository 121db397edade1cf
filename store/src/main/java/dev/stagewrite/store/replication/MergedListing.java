package dev.stagewrite.store.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.store.backend.KeyValueStore.Entry;
import io.vertx.core.Future;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Merges the sorted entries that all groups hold below one prefix. */
record MergedListing(List<Group> groups, String prefix) {
  private static final Comparator<Entry> KEY_ORDER =
      Comparator.comparing(entry -> entry.key().getBytes(UTF_8), Arrays::compareUnsigned);

  /** Lists the entries of one group in key order. */
  @FunctionalInterface
  interface Group {
    Future<List<Entry>> listEntries(ReadRequest.Listing listing);
  }

  /** Returns the first {@code limit} entries after the key {@code startAfter}. */
  Future<List<Entry>> listEntries(String startAfter, int limit) {
    // Keys are hashed, so a group rarely exceeds its mean share by four standard deviations.
    double meanCount = (double) limit / groups.size();
    int groupLimit = (int) Math.min(limit, meanCount + 4 * Math.sqrt(meanCount) + 1);
    List<Future<List<Entry>>> pages =
        groups.stream()
            .map(
                group -> group.listEntries(new ReadRequest.Listing(prefix, startAfter, groupLimit)))
            .toList();
    return Future.all(pages)
        .compose(
            unused -> mergePages(pages.stream().map(Future::result).toList(), groupLimit, limit));
  }

  private Future<List<Entry>> mergePages(List<List<Entry>> pages, int groupLimit, int limit) {
    // A group whose page is full may have further entries, which sort before those of other pages.
    Entry lastComplete =
        pages.stream()
            .filter(page -> !page.isEmpty() && page.size() == groupLimit)
            .map(page -> page.get(groupLimit - 1))
            .min(KEY_ORDER)
            .orElse(null);
    List<Entry> entries =
        pages.stream()
            .flatMap(List::stream)
            .sorted(KEY_ORDER)
            .takeWhile(entry -> lastComplete == null || KEY_ORDER.compare(entry, lastComplete) <= 0)
            .limit(limit)
            .toList();
    return lastComplete == null || entries.size() == limit
        ? Future.succeededFuture(entries)
        : listEntries(lastComplete.key(), limit - entries.size())
            .map(rest -> Stream.concat(entries.stream(), rest.stream()).toList());
  }
}
