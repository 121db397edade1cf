package dev.stagewrite.query.exchange;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.WriteCondition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Finds the segments that the records of a job's map batches name. The first reducer that needs a
 * group of records copies them into one create-only object, which the others read instead. Records
 * never change, so every copy has the same content. Thread-safe.
 */
public final class MapIndex {
  private static final int GROUP_SIZE = 256;
  private final Job job;
  private final int groupSize;
  private final Map<Integer, Group> groups = new ConcurrentHashMap<>();

  private record MapObject(Location location, Segments segments) {}

  private record Group(List<MapObject> objects) {}

  public MapIndex(Job job) {
    this(job, GROUP_SIZE);
  }

  MapIndex(Job job, int groupSize) {
    this.job = job;
    this.groupSize = groupSize;
  }

  /**
   * Returns the segments of a bucket for each map batch that has any, in batch order, or throws
   * FRAGMENTS_MISSING.
   */
  List<List<Segments.Range>> findRanges(int bucket) {
    int groupCount = (job.getPlan().intermediateBatchCount() + groupSize - 1) / groupSize;
    List<List<List<Segments.Range>>> rangesOfGroups =
        new ArrayList<>(Collections.nCopies(groupCount, List.of()));
    for (int step = 0; step < groupCount; step++) {
      // Reducers start together, each with another group, so that each group is built about once.
      int groupIndex = (bucket + step) % groupCount;
      rangesOfGroups.set(
          groupIndex,
          groups.computeIfAbsent(groupIndex, this::loadGroup).objects().stream()
              .map(object -> object.segments().findRanges(object.location(), bucket))
              .filter(ranges -> !ranges.isEmpty())
              .toList());
    }
    return rangesOfGroups.stream().flatMap(List::stream).toList();
  }

  private Group loadGroup(int groupIndex) {
    ObjectStore store = job.getTable().getStore();
    Location location = job.getTable().getLayout().getExchangeIndex(job.getId(), groupIndex);
    Optional<StoredObject> stored = store.getObject(location);
    if (stored.isPresent()) {
      return Json.decodeRecord(stored.get().content(), Group.class, location);
    }
    List<Integer> indexes =
        IntStream.range(
                groupIndex * groupSize,
                Math.min((groupIndex + 1) * groupSize, job.getPlan().intermediateBatchCount()))
            .boxed()
            .toList();
    List<Optional<Fragment>> fragments =
        job.getTable()
            .getEnvironment()
            .parallelism()
            .map(indexes, index -> job.findFragment(index, null));
    List<Integer> missingIndexes =
        indexes.stream().filter(index -> fragments.get(index % groupSize).isEmpty()).toList();
    if (!missingIndexes.isEmpty()) {
      throw StagewriteException.of(
          ErrorCode.FRAGMENTS_MISSING,
          "A reducer needs all map batches (0-%d), but these are not staged: %s",
          job.getPlan().intermediateBatchCount() - 1,
          missingIndexes);
    }
    Group group =
        new Group(
            fragments.stream()
                .flatMap(Optional::stream)
                .filter(fragment -> !fragment.files().isEmpty())
                .map(
                    fragment ->
                        new MapObject(
                            fragment.files().get(0).location(),
                            Json.MAPPER.convertValue(
                                requireNonNull(fragment.producer()), Segments.class)))
                .toList());
    store.putObject(location, Payload.of(Json.encodeRecord(group)), WriteCondition.IF_ABSENT);
    return group;
  }
}
