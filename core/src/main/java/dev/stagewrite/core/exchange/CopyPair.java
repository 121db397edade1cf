package dev.stagewrite.core.exchange;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A merged object that the store has as two single copies on separate nodes (rule 30,
 * journal/merged-copies.md). The other names follow from {@code recorded}.
 *
 * @param recorded the single copy that the fragment record names: {@code cached}, two or more
 *     numbers and the suffix of a single copy
 * @param spare the other single copy, whose name lacks the last of those numbers
 * @param cached the copy on the worker's disk
 */
record CopyPair(Location recorded, Location spare, Location cached) {
  private static final Pattern RECORDED_SUFFIX =
      Pattern.compile(
          "((?:\\.\\d+)+)\\.\\d+" + Pattern.quote(ObjectStore.SINGLE_COPY_SUFFIX) + "$");

  /** In a store of six nodes, which is the least, every sixth name is separate from another. */
  private static final int CANDIDATE_LIMIT = 200;

  /** Returns the pair of which {@code location} is the recorded copy. */
  static Optional<CopyPair> findPair(Location location) {
    String uri = location.uri();
    if (!uri.endsWith(ObjectStore.SINGLE_COPY_SUFFIX)) {
      return Optional.empty();
    }
    Matcher matcher = RECORDED_SUFFIX.matcher(uri);
    if (!matcher.find()) {
      return Optional.empty();
    }
    String cachedUri = uri.substring(0, matcher.start());
    return Optional.of(
        new CopyPair(
            location,
            new Location(cachedUri + matcher.group(1) + ObjectStore.SINGLE_COPY_SUFFIX),
            new Location(cachedUri)));
  }

  /** Chooses names on nodes with little load. Returns empty if the store cannot separate them. */
  static Optional<CopyPair> selectPair(ObjectStore store, Location cached, long sizeBytes) {
    return selectCopy(store, cached.uri(), candidate -> true, sizeBytes)
        .flatMap(spare -> selectSecondCopy(store, spare, spare, sizeBytes))
        .flatMap(CopyPair::findPair);
  }

  /** Returns a name that forms a pair with {@code spare}, on other nodes than {@code avoided}. */
  private static Optional<Location> selectSecondCopy(
      ObjectStore store, Location spare, Location avoided, long sizeBytes) {
    return selectCopy(
        store,
        spare.uri().substring(0, spare.uri().lastIndexOf('.')),
        name -> store.hasSeparateNodes(spare, name) && store.hasSeparateNodes(avoided, name),
        sizeBytes);
  }

  private static Optional<Location> selectCopy(
      ObjectStore store, String uriPrefix, Predicate<Location> isAllowed, long sizeBytes) {
    List<Location> allowed =
        IntStream.range(0, CANDIDATE_LIMIT)
            .mapToObj(
                number -> new Location(uriPrefix + "." + number + ObjectStore.SINGLE_COPY_SUFFIX))
            .filter(isAllowed)
            .toList();
    if (allowed.isEmpty()) {
      return Optional.empty();
    }
    Iterator<Location> candidates =
        Stream.iterate(0, index -> (index + 1) % allowed.size()).map(allowed::get).iterator();
    return Optional.of(store.selectLocation(candidates.next(), candidates::next, sizeBytes));
  }

  List<Location> listStoredCopies() {
    return List.of(recorded, spare);
  }

  /**
   * Stores the object, and returns the location for its record. One copy whose node is slow or full
   * gets another name; after a second, the object is replicated.
   */
  Location uploadCopies(ObjectStore store, Parallelism parallelism, Payload payload) {
    Predicate<Location> uploadCopy =
        copy -> store.putObject(copy, payload.withAbandonment(), WriteCondition.NONE).isPresent();
    List<Location> copies = listStoredCopies();
    List<Boolean> successes = parallelism.map(copies, uploadCopy::test);
    int slowIndex = successes.indexOf(false);
    if (slowIndex < 0) {
      return recorded;
    }
    int storedIndex = successes.indexOf(true);
    if (storedIndex >= 0) {
      Optional<Location> substitute =
          selectSecondCopy(
              store, copies.get(storedIndex), copies.get(slowIndex), payload.getSizeBytes());
      if (substitute.isPresent() && uploadCopy.test(substitute.get())) {
        return substitute.get();
      }
    }
    Location replicated = CachedCopy.getStoredLocation(cached);
    store.putObject(replicated, payload, WriteCondition.NONE);
    return replicated;
  }
}
