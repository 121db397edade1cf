package dev.stagewrite.core.exchange;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.exchange.AdoptionRequest.Item;
import dev.stagewrite.core.exchange.AdoptionRequest.Status;
import dev.stagewrite.core.storage.Location;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Directs one fetch's short reads of stored objects to the workers that adopt them
 * (journal/exchange-adoption.md). All readers rank the adopters of an object in the same order, so
 * the store's requests do not grow with the number of readers. One thread uses it at a time.
 */
public final class AdoptedReads {
  /** After this many adopters have refused an object or served it wrongly, the store serves it. */
  private static final int FAILURE_LIMIT = 3;

  /** As above, including the adopters that have not answered, each of which costs a timeout. */
  private static final int EXCLUSION_LIMIT = 8;

  /**
   * The time that the first adopter has before the second is asked too, beside that of the
   * transfer. Each further one has twice as long, so an outage adds few readers of the store.
   */
  private static final Duration LOADING_TIMEOUT = Duration.ofSeconds(10);

  /**
   * As above, for an adopter that receives nothing. It doubles only from the fourth, because
   * several workers can lose their link to the store together.
   */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

  private static final long MINIMUM_BYTES_PER_MILLISECOND = 10_000;
  private static final Duration INITIAL_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration MAXIMUM_POLL_INTERVAL = Duration.ofSeconds(1);

  /** The workers as a reading process sees them. */
  interface Adopters {
    /** Returns whether a range of {@code length} bytes should be read through an adopter. */
    boolean shouldAdopt(Item object, long length);

    /** Returns those that are not known to be lost, unreachable or slow. */
    List<WorkerAddress> listAdopters();

    /** Returns empty if the adopter is unreachable. */
    Optional<List<Status>> requestAdoption(AdoptionRequest request);
  }

  /** The search for a worker that serves one object. */
  private static final class Search {
    final Item object;
    final Set<WorkerAddress> excluded = new HashSet<>();

    /** The adopter of the next read; null if that goes to the store. */
    @Nullable WorkerAddress adopter;

    /** Whether {@link #adopter} has said that it has the copy. */
    boolean isConfirmed;

    boolean isFinished;
    int failureCount;
    int askedCount = 1;

    Search(Item object) {
      this.object = object;
    }

    void excludeAdopter(WorkerAddress failed) {
      excluded.add(failed);
      failureCount++;
    }
  }

  private final Adopters adopters;
  private final ExchangeDirectory.Owner owner;
  private final Parallelism parallelism;
  private final Sleeper sleeper;
  private final Map<Location, Search> searchesByObject = new HashMap<>();
  private final Map<Location, Search> searchesByCopy = new HashMap<>();
  private @Nullable List<WorkerAddress> initialAdopters;

  AdoptedReads(
      Adopters adopters, ExchangeDirectory.Owner owner, Parallelism parallelism, Sleeper sleeper) {
    this.adopters = adopters;
    this.owner = owner;
    this.parallelism = parallelism;
    this.sleeper = sleeper;
  }

  /**
   * Returns the location from which to read {@code length} bytes of an object. The first read of an
   * adopter's copy assumes that another reader has already requested it.
   */
  public Location selectCopy(Location location, long sizeBytes, long length) {
    Search search = searchesByObject.get(location);
    if (search == null) {
      Item object = new Item(location, sizeBytes);
      if (!adopters.shouldAdopt(object, length)) {
        return location;
      }
      if (initialAdopters == null) {
        initialAdopters = adopters.listAdopters();
      }
      search = new Search(object);
      search.adopter = initialAdopters.stream().max(createRanking(location)).orElse(null);
      searchesByObject.put(location, search);
    }
    if (search.adopter == null) {
      return location;
    }
    Location copy = AdoptionRequest.getCopyLocation(location, search.adopter);
    searchesByCopy.put(copy, search);
    return copy;
  }

  /** Returns whether {@link #selectCopy} has returned {@code location} for an adopter's copy. */
  public boolean isAdoptedCopy(Location location) {
    return searchesByCopy.containsKey(location);
  }

  /**
   * Waits until {@link #selectCopy} has another result for each adopted copy among {@code
   * failures}. Returns the other failures, and those of the objects that the store has lost.
   */
  public Map<Location, String> resolveFailures(
      Map<Location, String> failures, Runnable checkCancellation) {
    Map<Location, String> losses = new HashMap<>();
    List<Search> searches = new ArrayList<>();
    failures.forEach(
        (location, cause) -> {
          Search search = searchesByCopy.remove(location);
          if (search == null) {
            losses.put(location, cause);
            return;
          }
          if (search.isConfirmed) {
            search.excludeAdopter(requireNonNull(search.adopter));
          }
          search.adopter = null;
          search.isFinished = false;
          searches.add(search);
        });
    Duration interval = INITIAL_POLL_INTERVAL;
    while (!searches.isEmpty()) {
      checkCancellation.run();
      int triedCount = countTriedAdopters(searches);
      askAdopters(searches, losses);
      boolean hasNewAdopter = countTriedAdopters(searches) > triedCount;
      searches.removeIf(search -> search.isFinished);
      if (!searches.isEmpty() && !hasNewAdopter) {
        sleeper.sleep(interval);
        interval = Collections.min(List.of(interval.multipliedBy(2), MAXIMUM_POLL_INTERVAL));
      }
    }
    return losses;
  }

  private static int countTriedAdopters(List<Search> searches) {
    return searches.stream().mapToInt(search -> search.askedCount + search.excluded.size()).sum();
  }

  private void askAdopters(List<Search> searches, Map<Location, String> losses) {
    List<WorkerAddress> available = adopters.listAdopters();
    Map<WorkerAddress, List<Search>> searchesByAdopter = new HashMap<>();
    Map<Search, List<WorkerAddress>> askedBySearch = new HashMap<>();
    for (Search search : searches) {
      List<WorkerAddress> asked =
          available.stream()
              .filter(adopter -> !search.excluded.contains(adopter))
              .sorted(createRanking(search.object.location()).reversed())
              .limit(search.askedCount)
              .toList();
      search.isFinished =
          asked.size() < search.askedCount
              || search.failureCount >= FAILURE_LIMIT
              || search.excluded.size() >= EXCLUSION_LIMIT;
      if (!search.isFinished) {
        askedBySearch.put(search, asked);
        asked.forEach(
            adopter ->
                searchesByAdopter.computeIfAbsent(adopter, key -> new ArrayList<>()).add(search));
      }
    }
    List<AdoptionRequest> requests = new ArrayList<>();
    searchesByAdopter.forEach(
        (adopter, group) -> {
          List<Item> objects = group.stream().map(search -> search.object).toList();
          for (int start = 0; start < objects.size(); start += FileRange.MAXIMUM_COUNT) {
            int end = Math.min(objects.size(), start + FileRange.MAXIMUM_COUNT);
            requests.add(new AdoptionRequest(adopter, owner, objects.subList(start, end)));
          }
        });
    List<Optional<List<Status>>> answers = parallelism.map(requests, adopters::requestAdoption);
    for (int index = 0; index < requests.size(); index++) {
      AdoptionRequest request = requests.get(index);
      List<Status> statuses = answers.get(index).orElse(null);
      for (int objectIndex = 0; objectIndex < request.objects().size(); objectIndex++) {
        Search search =
            requireNonNull(searchesByObject.get(request.objects().get(objectIndex).location()));
        if (statuses == null) {
          search.excluded.add(request.adopter());
        } else if (!search.isFinished) {
          int rank = requireNonNull(askedBySearch.get(search)).indexOf(request.adopter());
          applyStatus(search, request.adopter(), rank, statuses.get(objectIndex), losses);
        }
      }
    }
  }

  private static void applyStatus(
      Search search, WorkerAddress adopter, int rank, Status status, Map<Location, String> losses) {
    Location location = search.object.location();
    switch (status.state()) {
      case READY -> {
        search.adopter = adopter;
        search.isConfirmed = true;
        search.isFinished = true;
      }
      case LOST -> {
        losses.put(location, "Exchange object " + location + " is lost: " + status.cause());
        search.isFinished = true;
      }
      case REFUSED -> search.excludeAdopter(adopter);
      case LOADING -> {
        long timeoutMillis =
            LOADING_TIMEOUT.toMillis() + search.object.sizeBytes() / MINIMUM_BYTES_PER_MILLISECOND;
        if (status.loadingMillis() >> rank > timeoutMillis
            || status.stalledMillis() >> Math.max(0, rank - 2) > STALL_TIMEOUT.toMillis()) {
          search.askedCount = Math.max(search.askedCount, rank + 2);
        }
      }
    }
  }

  /** Rendezvous hashing: a worker's arrival or loss moves only its own share of the objects. */
  private static Comparator<WorkerAddress> createRanking(Location location) {
    long objectHash = (long) location.uri().hashCode() << Integer.SIZE;
    return Comparator.comparingLong(
        adopter -> new SplittableRandom(objectHash + adopter.instanceId().hashCode()).nextLong());
  }
}
