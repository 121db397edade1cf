package dev.stagewrite.exchange;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.exchange.ExchangeStorage;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.ReadMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the segments and sizes that the records of a job's batches state. The first process that
 * needs a group of records stores it as an {@link IndexGroup}, which the others read instead.
 * Records never change, so every copy has the same content, and a lost or damaged one is built
 * again. Thread-safe.
 */
final class ExchangeIndex {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExchangeIndex.class);
  private static final int GROUP_SIZE = 256;
  private static final int MAXIMUM_INLINE_TABLE_BYTES = 64 << 10;

  /** Building a group of thousands of partitions takes about 50 MB of heap. */
  private static final int GROUP_CONCURRENCY = 4;

  /** A merge batch needs only the groups of its producers, so a worker need not keep them all. */
  private static final long CACHE_LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /**
   * Each attempt lasts for the store client's retry timeout. If a group stays missing, hundreds of
   * readers build and store it at once, which overloads the store nodes that have just failed.
   */
  private static final int STORE_ATTEMPT_COUNT = 5;

  private final JobStages stages;
  private final Job job;
  private final IndexTables tables;
  private final int groupSize;
  private final int maximumInlineBytes;
  private final Cache<GroupKey, IndexGroup> groups =
      Caffeine.newBuilder()
          .initialCapacity(1024)
          .maximumWeight(CACHE_LIMIT_BYTES)
          .<GroupKey, IndexGroup>weigher((key, group) -> group.estimateHeapBytes())
          .executor(Runnable::run)
          .build();
  private final Map<GroupKey, Map<Integer, Fragment>> reportedFragments = new ConcurrentHashMap<>();

  private final Map<GroupKey, CompletableFuture<Void>> backgroundWrites = new ConcurrentHashMap<>();

  private final Semaphore buildPermits = new Semaphore(GROUP_CONCURRENCY);

  private record GroupKey(int stageIndex, int groupIndex) {}

  /** Creates an index that has read nothing yet. */
  ExchangeIndex(JobStages stages) {
    this(stages, GROUP_SIZE, MAXIMUM_INLINE_TABLE_BYTES);
  }

  ExchangeIndex(JobStages stages, int groupSize, int maximumInlineBytes) {
    this.stages = stages;
    this.job = stages.getJob();
    this.tables = new IndexTables(job.getTable().getStore(), getParallelism());
    this.groupSize = groupSize;
    this.maximumInlineBytes = maximumInlineBytes;
  }

  /**
   * Keeps a batch's record until its group is complete, and then stores the group in the
   * background.
   */
  void addFragment(Fragment fragment) {
    int stageIndex = job.getPlan().getStageIndex(fragment.batchIndex());

    GroupKey key =
        new GroupKey(
            stageIndex, (fragment.batchIndex() - getFirstBatchIndex(stageIndex)) / groupSize);
    if (groups.getIfPresent(key) != null) {
      return;
    }
    Map<Integer, Fragment> fragments =
        reportedFragments.computeIfAbsent(key, unused -> new ConcurrentHashMap<>());
    if (fragments.putIfAbsent(fragment.batchIndex(), fragment) == null
        && fragments.size() == countBatches(key)) {
      backgroundWrites.put(
          key,
          CompletableFuture.runAsync(
              () -> preloadGroup(key, fragments), getParallelism().executor()));
    }
  }

  /**
   * Waits for the groups that are being stored in the background, which readers would otherwise
   * build again.
   */
  void awaitWrites() {
    backgroundWrites.values().forEach(CompletableFuture::join);
  }

  private void preloadGroup(GroupKey key, Map<Integer, Fragment> fragments) {
    try {
      IndexGroup group = buildGroup(key, fragments);
      groups.put(key, toStoredGroup(group));
      reportedFragments.remove(key);
      storeGroupDespiteOutage(key, group);
    } catch (StagewriteException e) {
      LOGGER.info(
          "Cannot store exchange index {}, so its readers will: {}",
          getLocation(key),
          e.getMessage());
    }
  }

  private void storeGroupDespiteOutage(GroupKey key, IndexGroup group) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        storeGroup(key, group, WriteCondition.IF_ABSENT);
        return;
      } catch (StagewriteException e) {
        if (e.getCode() != ErrorCode.STORE_UNAVAILABLE || attemptCount == STORE_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  /** Returns all groups of a stage, or throws FRAGMENTS_MISSING. */
  List<IndexGroup> readGroups(int stageIndex) {
    return getParallelism()
        .limitTo(GROUP_CONCURRENCY)
        .map(
            listGroups(stageIndex, ExchangeRange.ofAll(stages.readBatchCount(stageIndex))),
            this::getGroup);
  }

  /**
   * Returns the segments that hold {@code range} of a stage, in batch order, or throws
   * FRAGMENTS_MISSING. Those of a PARTITIONED source also hold other rows, unless the range is
   * aligned.
   */
  List<ObjectRange> findSegments(int stageIndex, ReadMode mode, ExchangeRange range) {
    List<GroupKey> keys = new ArrayList<>(listGroups(stageIndex, range));
    // Consumers start together, each with another group, so that a missing one is built about once.
    Collections.rotate(keys, range.firstPart());
    return getParallelism()
        .limitTo(ExchangeFetcher.REQUEST_CONCURRENCY)
        .map(keys, key -> findSegments(key, mode, range))
        .stream()
        .flatMap(List::stream)
        .sorted(Comparator.comparingInt(ObjectRange::batchIndex))
        .toList();
  }

  private List<ObjectRange> findSegments(GroupKey key, ReadMode mode, ExchangeRange range) {
    IndexGroup group = getGroup(key);
    int first = Math.max(0, range.firstProducer() - key.groupIndex() * groupSize);
    int end =
        Math.min(group.producers().size(), range.endProducer() - key.groupIndex() * groupSize);
    List<IndexRange> indexes =
        group.producers().subList(first, end).stream()
            .map(producer -> IndexRange.of(range, mode, producer.indexCount()))
            .toList();
    int firstRow = indexes.stream().mapToInt(IndexRange::first).min().orElse(0);
    int endRow = indexes.stream().mapToInt(IndexRange::end).max().orElse(0);
    if (firstRow == endRow) {
      return List.of();
    }
    List<SegmentList> segments;
    try {
      segments = group.readSegments(tables, getTableLocation(key), firstRow, endRow);
    } catch (StagewriteException e) {
      segments = rebuildGroup(key, e).readSegments(tables, getTableLocation(key), firstRow, endRow);
    }
    List<ObjectRange> ranges = new ArrayList<>();
    for (int offset = first; offset < end; offset++) {
      IndexGroup.Producer producer = group.producers().get(offset);
      List<Segment> selected = indexes.get(offset - first).selectSegments(segments.get(offset));
      if (!selected.isEmpty()) {
        ranges.add(
            new ObjectRange(
                producer.batchIndex(),
                Objects.requireNonNullElseGet(
                    producer.location(),
                    () ->
                        job.getStageLayout(key.stageIndex())
                            .getFragmentRecord(producer.batchIndex(), null)),
                selected,
                producer.content(),
                producer.sizeBytes()));
      }
    }
    return ranges;
  }

  /**
   * Returns, by batch index, the recorded objects of a stage's batches outside {@code
   * missingOffsets}.
   */
  Map<Integer, Location> readLocations(int stageIndex, BitSet missingOffsets) {
    Map<Integer, Location> locations = new ConcurrentHashMap<>();
    getParallelism()
        .limitTo(GROUP_CONCURRENCY)
        .forEach(
            listGroups(stageIndex, ExchangeRange.ofAll(stages.readBatchCount(stageIndex))),
            key -> {
              int firstOffset = key.groupIndex() * groupSize;
              List<Integer> stagedIndexes =
                  IntStream.range(firstOffset, firstOffset + countBatches(key))
                      .filter(offset -> !missingOffsets.get(offset))
                      .mapToObj(offset -> getFirstBatchIndex(stageIndex) + offset)
                      .toList();
              if (stagedIndexes.size() == countBatches(key)) {
                for (IndexGroup.Producer producer : getGroup(key).producers()) {
                  if (producer.location() != null) {
                    locations.put(producer.batchIndex(), producer.location());
                  }
                }
              } else {
                getParallelism()
                    .forEach(
                        stagedIndexes,
                        index ->
                            job.findFragment(index, null)
                                .ifPresent(
                                    fragment ->
                                        fragment
                                            .files()
                                            .forEach(
                                                file -> locations.put(index, file.location()))));
              }
            });
    return locations;
  }

  private List<GroupKey> listGroups(int stageIndex, ExchangeRange range) {
    return IntStream.range(
            range.firstProducer() / groupSize, (range.endProducer() + groupSize - 1) / groupSize)
        .mapToObj(groupIndex -> new GroupKey(stageIndex, groupIndex))
        .toList();
  }

  private IndexGroup getGroup(GroupKey key) {
    IndexGroup group = groups.get(key, this::loadGroup);
    reportedFragments.remove(key);
    return group;
  }

  private IndexGroup loadGroup(GroupKey key) {
    Map<Integer, Fragment> fragments = reportedFragments.getOrDefault(key, Map.of());
    if (fragments.size() == countBatches(key)) {
      return toStoredGroup(buildGroup(key, fragments));
    }
    Optional<IndexGroup> stored;
    try {
      stored = IndexGroup.FORMAT.findRecord(job.getTable().getStore(), getLocation(key));
    } catch (StagewriteException e) {
      stored = Optional.of(rebuildGroup(key, e));
    }
    return toStoredGroup(
        stored.orElseGet(
            () -> storeGroup(key, buildGroup(key, fragments), WriteCondition.IF_ABSENT)));
  }

  private IndexGroup toStoredGroup(IndexGroup group) {
    return group.rowOffsets()[group.sizes().length] > maximumInlineBytes
        ? group.withoutTable()
        : group;
  }

  private IndexGroup rebuildGroup(GroupKey key, StagewriteException failure) {
    if (!ExchangeStorage.indicatesLoss(failure)) {
      throw failure;
    }
    return storeGroup(key, buildGroup(key, Map.of()), WriteCondition.NONE);
  }

  private IndexGroup buildGroup(GroupKey key, Map<Integer, Fragment> knownFragments) {
    int firstIndex = getFirstBatchIndex(key.stageIndex()) + key.groupIndex() * groupSize;
    buildPermits.acquireUninterruptibly();
    try {
      return IndexGroup.of(readFragments(job, firstIndex, countBatches(key), knownFragments));
    } finally {
      buildPermits.release();
    }
  }

  private IndexGroup storeGroup(GroupKey key, IndexGroup group, WriteCondition condition) {
    IndexGroup stored = toStoredGroup(group);
    ObjectStore store = job.getTable().getStore();
    if (stored.table() == null) {
      tables.writeTable(getTableLocation(key), requireNonNull(group.table()), condition);
    }
    store.putObject(
        getLocation(key), Payload.of(IndexGroup.FORMAT.encodeRecord(stored)), condition);
    return group;
  }

  /** Returns the records of {@code count} batches of one stage, or throws FRAGMENTS_MISSING. */
  static List<Fragment> readFragments(
      Job job, int firstIndex, int count, Map<Integer, Fragment> knownFragments) {
    List<Integer> indexes = IntStream.range(firstIndex, firstIndex + count).boxed().toList();
    List<Optional<Fragment>> fragments =
        job.getTable()
            .getEnvironment()
            .parallelism()
            .limitTo(Math.max(1, count - knownFragments.size()))
            .map(
                indexes,
                index ->
                    Optional.ofNullable(knownFragments.get(index))
                        .or(() -> job.findFragment(index, null)));
    List<Integer> missingIndexes =
        indexes.stream().filter(index -> fragments.get(index - firstIndex).isEmpty()).toList();
    if (!missingIndexes.isEmpty()) {
      throw StagewriteException.of(
          ErrorCode.FRAGMENTS_MISSING,
          "All batches of stage %d are needed first, but these are not staged: %s",
          job.getPlan().getStageIndex(firstIndex),
          missingIndexes);
    }
    return fragments.stream().flatMap(Optional::stream).toList();
  }

  private int countBatches(GroupKey key) {
    return Math.min(
        groupSize, stages.readBatchCount(key.stageIndex()) - key.groupIndex() * groupSize);
  }

  private int getFirstBatchIndex(int stageIndex) {
    return job.getPlan().stages().get(stageIndex).firstBatchIndex();
  }

  private Location getLocation(GroupKey key) {
    return job.getStageLayout(key.stageIndex()).getExchangeIndex("index-" + key.groupIndex());
  }

  private Location getTableLocation(GroupKey key) {
    return job.getStageLayout(key.stageIndex()).getExchangeIndex("table-" + key.groupIndex());
  }

  private Parallelism getParallelism() {
    return job.getTable().getEnvironment().parallelism();
  }
}
