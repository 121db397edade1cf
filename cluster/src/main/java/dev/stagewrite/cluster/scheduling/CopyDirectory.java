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

/** The workers that hold the current copies of one job's exchange objects. */
final class CopyDirectory {
  private final Map<Integer, String> holderByBatch = new HashMap<>();
  private final Map<String, Set<Integer>> batchesByHolder = new HashMap<>();
  private final Map<Integer, Replacement> replacementByBatch = new HashMap<>();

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
      requireNonNull(batchesByHolder.get(previous)).remove(batchIndex);
    }
  }

  private void setLocation(int batchIndex, Location location) {
    removeCopy(batchIndex);
    // The loss of a cached copy is announced, but needs no recomputation.
    CachedCopy.findLocation(location)
        .flatMap(WorkerAddress::findHolder)
        .ifPresent(holder -> batchesByHolder.putIfAbsent(holder.instanceId(), new HashSet<>()));
    WorkerAddress.findHolder(location)
        .ifPresent(
            holder -> {
              holderByBatch.put(batchIndex, holder.instanceId().intern());
              batchesByHolder
                  .computeIfAbsent(holder.instanceId(), unused -> new HashSet<>())
                  .add(batchIndex);
            });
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
    return batchesByHolder.keySet();
  }

  /** Returns the batches whose objects are on {@code holders}, those of the last stage first. */
  List<Integer> listBatches(Set<String> holders) {
    return holders.stream()
        .flatMap(holder -> batchesByHolder.getOrDefault(holder, Set.of()).stream())
        .sorted(Comparator.reverseOrder())
        .toList();
  }
}
