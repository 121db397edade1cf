package dev.stagewrite.cluster.scheduling;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.exchange.CachedCopy;
import dev.stagewrite.core.exchange.Replacement;
import dev.stagewrite.core.exchange.WorkerAddress;
import dev.stagewrite.core.storage.Location;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The workers that hold the current copies of one job's exchange objects. */
final class CopyDirectory {
  private final Map<Integer, String> holderByBatch = new HashMap<>();

  /**
   * The hash code of each object's location, by batch index. It tells the attempts of a batch apart
   * in a fiftieth of the memory; after a collision, a consumer reports the object as lost.
   */
  private final Map<String, Map<Integer, Integer>> objectsByHolder = new HashMap<>();

  private final Map<Integer, Replacement> replacementByBatch = new HashMap<>();
  private final Set<String> uploaders = new HashSet<>();

  /** Takes the location in a batch's record, unless that object has been replaced. */
  void addRecordedCopy(int batchIndex, Location location) {
    if (!hasReplacement(batchIndex)) {
      setLocation(batchIndex, location);
    }
  }

  void addReplacement(Replacement replacement) {
    replacementByBatch.put(replacement.batchIndex(), replacement);
    setLocation(replacement.batchIndex(), replacement.location());
  }

  void removeCopy(int batchIndex) {
    String previous = holderByBatch.remove(batchIndex);
    if (previous != null) {
      requireNonNull(objectsByHolder.get(previous)).remove(batchIndex);
    }
  }

  private void setLocation(int batchIndex, Location location) {
    removeCopy(batchIndex);
    // The loss of a cached copy is announced, but needs no recomputation.
    CachedCopy.findLocation(location)
        .flatMap(WorkerAddress::findHolder)
        .ifPresent(holder -> objectsByHolder.putIfAbsent(holder.instanceId(), new HashMap<>()));
    WorkerAddress.findHolder(location)
        .ifPresent(
            holder -> {
              holderByBatch.put(batchIndex, holder.instanceId().intern());
              objectsByHolder
                  .computeIfAbsent(holder.instanceId(), unused -> new HashMap<>())
                  .put(batchIndex, location.uri().hashCode());
            });
  }

  /** Forgets the current objects of {@code holder} that are among the uploads. */
  void removeUploads(String holder, List<Location> storedLocations) {
    Map<Integer, Integer> hashByBatch = objectsByHolder.getOrDefault(holder, Map.of());
    if (hashByBatch.isEmpty()) {
      return;
    }
    Set<Integer> uploadedHashes =
        storedLocations.stream()
            .flatMap(stored -> CachedCopy.findLocation(stored).stream())
            .map(local -> local.uri().hashCode())
            .collect(Collectors.toSet());
    for (int index : List.copyOf(hashByBatch.keySet())) {
      if (uploadedHashes.contains(hashByBatch.get(index))) {
        removeCopy(index);
        uploaders.add(holder);
      }
    }
  }

  boolean hasUploads(String holder) {
    return uploaders.contains(holder);
  }

  boolean hasReplacement(int batchIndex) {
    return replacementByBatch.containsKey(batchIndex);
  }

  List<Replacement> listReplacements() {
    return List.copyOf(replacementByBatch.values());
  }

  Optional<String> findHolder(int batchIndex) {
    return Optional.ofNullable(holderByBatch.get(batchIndex));
  }

  /** Returns the instance ids of the workers that hold or have held an object. */
  Set<String> getHolders() {
    return objectsByHolder.keySet();
  }

  /** Returns the batches whose objects are on {@code holders}, those of the last stage first. */
  List<Integer> listBatches(Set<String> holders) {
    return holders.stream()
        .flatMap(holder -> objectsByHolder.getOrDefault(holder, Map.of()).keySet().stream())
        .sorted(Comparator.reverseOrder())
        .toList();
  }
}
