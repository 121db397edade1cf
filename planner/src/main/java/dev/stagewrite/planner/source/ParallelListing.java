package dev.stagewrite.planner.source;

import dev.stagewrite.core.storage.ListPage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists a prefix as adjoining key ranges, whose pages are requested concurrently. The boundaries
 * come from the keys seen so far, and affect only the speed. See journal/planning-time.md.
 */
final class ParallelListing {
  private final Environment environment;
  private final Location prefix;
  private final Queue<CompletableFuture<Void>> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger openRangeCount = new AtomicInteger();
  private volatile boolean isCancelled;

  private ParallelListing(Environment environment, Location prefix) {
    this.environment = environment;
    this.prefix = prefix;
  }

  /** Returns what a sequential listing of the descendants of {@code prefix} returns. */
  static List<ObjectInfo> listObjects(Environment environment, Location prefix) {
    List<Range> ranges = new ParallelListing(environment, prefix).listRanges();
    List<ObjectInfo> objects = new ArrayList<>();
    if (IntStream.rangeClosed(1, ranges.size())
        .allMatch(
            index ->
                Objects.equals(
                    ranges.get(index - 1).followingKey,
                    index < ranges.size() ? ranges.get(index).firstKey : null))) {
      ranges.forEach(range -> objects.addAll(range.objects));
    } else {
      // The prefix changed meanwhile, or the store has another key order.
      environment
          .store()
          .forEachPage(
              prefix, ObjectStore.Depth.DESCENDANTS, page -> objects.addAll(page.objects()));
    }
    return objects;
  }

  /** Each range has its own task, so that a slow page delays no other range. */
  private List<Range> listRanges() {
    Range first = new Range(null, null);
    startRange(first);
    try {
      while (!tasks.isEmpty()) {
        tasks.remove().join();
      }
    } catch (CompletionException e) {
      isCancelled = true;
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
    List<Range> ranges = new ArrayList<>();
    for (Range range = first; range != null; range = range.next) {
      ranges.add(range);
    }
    return ranges;
  }

  private void startRange(Range range) {
    openRangeCount.incrementAndGet();
    tasks.add(
        CompletableFuture.runAsync(() -> listRange(range), environment.parallelism().executor()));
  }

  private void listRange(Range range) {
    while (!isCancelled && range.readPage()) {
      if (openRangeCount.get() < environment.parallelism().limit()) {
        range.splitRemainder().forEach(this::startRange);
      }
    }
    openRangeCount.decrementAndGet();
  }

  /** The keys above {@code lowerBound}, up to and including {@code upperBound}. */
  private final class Range {
    private final @Nullable Location lowerBound;
    private final List<ObjectInfo> objects = new ArrayList<>();
    private @Nullable Location upperBound;

    /** The first key that the store returned, even if it lies beyond this range. */
    private @Nullable Location firstKey;

    /** The key that ended this range; null at the end of the listing. */
    private @Nullable Location followingKey;

    private @Nullable String token;
    private int largestPageSize;
    private @Nullable Range next;

    Range(@Nullable Location lowerBound, @Nullable Location upperBound) {
      this.lowerBound = lowerBound;
      this.upperBound = upperBound;
    }

    /** Returns whether the range has another page. */
    boolean readPage() {
      ListPage page =
          token == null && lowerBound != null
              ? environment.store().listPageAfter(prefix, lowerBound)
              : environment.store().listPage(prefix, ObjectStore.Depth.DESCENDANTS, token);
      token = page.nextToken();
      largestPageSize = Math.max(largestPageSize, page.objects().size());
      for (ObjectInfo object : page.objects()) {
        Location key = object.location();
        firstKey = Objects.requireNonNullElse(firstKey, key);
        if ((upperBound != null && key.compareTo(upperBound) > 0)
            || (lowerBound != null && key.compareTo(lowerBound) <= 0)) {
          followingKey = key;
          break;
        }
        objects.add(object);
      }
      return token != null && followingKey == null;
    }

    /**
     * Ends this range some pages after its last key, and returns ranges for the rest. After {@code
     * 000999} in pages of 1,000 keys, they start at {@code 01} and {@code 1}.
     */
    List<Range> splitRemainder() {
      List<String> keys =
          objects.subList(objects.size() - largestPageSize, objects.size()).stream()
              .map(object -> object.location().uri())
              .toList();
      // A store that does not sort its listings, such as an S3 directory bucket, has no ranges.
      if (keys.size() < 3 || !keys.equals(keys.stream().sorted().toList())) {
        return List.of();
      }
      String lastKey = keys.get(keys.size() - 1);
      char[] middleKey = keys.get(keys.size() / 2).toCharArray();
      int sharedLength =
          Math.max(
              Arrays.mismatch(keys.get(0).toCharArray(), middleKey),
              Arrays.mismatch(middleKey, lastKey.toCharArray()));
      List<Range> parts = new ArrayList<>();
      for (int index = prefix.uri().length() + 1;
          index < Math.min(sharedLength - 1, lastKey.length());
          index++) {
        char character = lastKey.charAt(index);
        Location boundary = new Location(lastKey.substring(0, index) + (char) (character + 1));
        // Letters far before the first difference are usually the same in all keys.
        if (character < 'z'
            && Character.digit(character, index < sharedLength - 3 ? 10 : 36) >= 0
            && (upperBound == null || boundary.compareTo(upperBound) < 0)) {
          Range part = new Range(boundary, upperBound);
          parts.add(part);
          part.next = next;
          next = part;
          upperBound = boundary;
        }
      }
      return parts;
    }
  }
}
