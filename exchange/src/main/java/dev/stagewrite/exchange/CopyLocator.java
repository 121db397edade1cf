package dev.stagewrite.exchange;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.exchange.CachedCopy;
import dev.stagewrite.core.exchange.ExchangeStorage;
import dev.stagewrite.core.exchange.Replacement;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Chooses between the recorded object of a batch and its replacements (rule 16). Thread-safe. */
final class CopyLocator {
  private final Job job;
  private final Environment environment;
  private final Set<Location> lostLocations = ConcurrentHashMap.newKeySet();

  /** By recorded location, so that the batches of a process read and verify each hint once. */
  private final Cache<Location, @Nullable LocationHint> hints =
      Caffeine.newBuilder().initialCapacity(1024).softValues().executor(Runnable::run).build();

  CopyLocator(Job job) {
    this.job = job;
    this.environment = job.getTable().getEnvironment();
  }

  /**
   * Makes later fetches prefer replacements of {@code locations}, whose reads can take seconds to
   * fail.
   */
  void addLosses(Set<Location> locations) {
    lostLocations.addAll(locations);
  }

  /** Returns, by batch index, a copy outside {@code failedLocations} of each range that has one. */
  Map<Integer, ObjectRange> findCopies(
      List<ObjectRange> recordedRanges, Set<Location> failedLocations) {
    ExchangeStorage storage = environment.exchange();
    Map<Integer, ObjectRange> copies = new ConcurrentHashMap<>();
    List<ObjectRange> hintedRanges = new ArrayList<>();
    for (ObjectRange recorded : recordedRanges) {
      Replacement announced =
          recorded.content() != null
              ? null
              : storage.findReplacement(recorded.location(), recorded.batchIndex()).orElse(null);
      ObjectRange copy =
          announced != null && announced.hasRecordedSegments()
              ? recorded.withLocation(announced.location())
              : recorded;
      copies.put(recorded.batchIndex(), copy);

      if ((announced != null && !announced.hasRecordedSegments())
          || (lostLocations.contains(copy.location())
              && !storage.expectsAnnouncement(copy.location()))) {
        hintedRanges.add(recorded);
      }
    }
    environment
        .parallelism()
        .limitTo(ExchangeFetcher.REQUEST_CONCURRENCY)
        .forEach(
            hintedRanges,
            recorded -> {
              LocationHint hint = findHint(recorded);
              if (hint != null) {
                // A hint is not rewritten when its object is uploaded.
                Location location =
                    storage
                        .findReplacement(recorded.location(), recorded.batchIndex())
                        .map(Replacement::location)
                        .filter(CachedCopy.getStoredLocation(hint.location())::equals)
                        .orElse(hint.location());
                if (chooseLocation(location, failedLocations).isPresent()) {
                  copies.put(
                      recorded.batchIndex(), hint.relocateRange(recorded).withLocation(location));
                }
              }
            });
    for (ObjectRange recorded : recordedRanges) {
      copies.computeIfPresent(
          recorded.batchIndex(),
          (index, copy) ->
              chooseLocation(copy.location(), failedLocations)
                  .map(copy::withLocation)
                  .orElse(null));
    }
    return copies;
  }

  /** Chooses between an object's copies on a worker, which is preferred, and in the store. */
  private Optional<Location> chooseLocation(Location location, Set<Location> failedLocations) {
    ExchangeStorage storage = environment.exchange();
    return storage
        .findCachedCopy(location)
        .filter(cached -> !failedLocations.contains(cached))
        .or(
            () ->
                ExchangeStorage.listStoredCopies(location).stream()
                    .filter(copy -> !failedLocations.contains(copy))
                    .min(Comparator.comparing(lostLocations::contains)))
        .or(
            () ->
                storage
                    .findEvictedCopy(location)
                    .filter(stored -> !failedLocations.contains(stored)));
  }

  private @Nullable LocationHint findHint(ObjectRange recorded) {
    LocationHint cached = hints.getIfPresent(recorded.location());
    if (cached != null && lostLocations.contains(cached.location())) {
      hints.invalidate(recorded.location());
    }
    return hints.get(
        recorded.location(), unused -> LocationHint.findHint(job, recorded).orElse(null));
  }
}
