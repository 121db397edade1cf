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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the segments and sizes that the records of a job's batches state. It reads them as {@link
 * IndexGroup}s, which in a cluster only the coordinator builds and stores
 * (journal/exchange-index-owner.md). Records never change, so every copy has the same content.
 * Thread-safe.
 */
final class ExchangeIndex {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExchangeIndex.class);
  private static final int GROUP_SIZE = 256;
  private static final int MAXIMUM_INLINE_TABLE_BYTES = 64 << 10;

  /** Building a group of thousands of partitions takes about 50 MB of heap. */
  private static final int GROUP_CONCURRENCY = 4;

  /** A merge batch needs only the groups of its producers, so a worker need not keep them all. */
  private static final long CACHE_LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private final JobStages stages;
  private final Job job;
  private final IndexAccess access;
  private final IndexTables tables;
  private final int groupSize;
  private final int maximumInlineBytes;
  private final Cache<IndexGroupId, IndexGroup> groups =
      Caffeine.newBuilder()
          .initialCapacity(1024)
          .maximumWeight(CACHE_LIMIT_BYTES)
          .<IndexGroupId, IndexGroup>weigher((key, group) -> group.estimateHeapBytes())
          .executor(Runnable::run)
          .build();
  private final Map<IndexGroupId, GroupWrite> writes = new ConcurrentHashMap<>();
  private final Semaphore buildPermits = new Semaphore(GROUP_CONCURRENCY);

  /** The progress of storing one group. Its monitor is held during the write. */
  private static final class GroupWrite {
    /** The reported records by batch index, until the group is stored. */
    final Map<Integer, Fragment> fragments = new ConcurrentHashMap<>();

    volatile boolean isStored;

    void markStored() {
      isStored = true;
      fragments.clear();
    }
  }

  /** Creates an index that has read nothing yet. */
  ExchangeIndex(JobStages stages, IndexAccess access) {
    this(stages, access, GROUP_SIZE, MAXIMUM_INLINE_TABLE_BYTES);
  }

  ExchangeIndex(JobStages stages, IndexAccess access, int groupSize, int maximumInlineBytes) {
    this.access = access;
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

    IndexGroupId key =
        new IndexGroupId(
            stageIndex, (fragment.batchIndex() - getFirstBatchIndex(stageIndex)) / groupSize);
    GroupWrite write = getWrite(key);
    if (!write.isStored
        && write.fragments.putIfAbsent(fragment.batchIndex(), fragment) == null
        && write.fragments.size() == countBatches(key)) {
      getParallelism().executor().execute(() -> storeGroupEarly(key));
    }
  }

  private void storeGroupEarly(IndexGroupId key) {
    try {
      ensureStored(key);
    } catch (StagewriteException e) {
      LOGGER.info("Cannot store exchange index {} yet: {}", getLocation(key), e.getMessage());
    }
  }

  /** Returns once the store has every group of a complete stage. Idempotent. */
  void storeGroups(int stageIndex) {
    getParallelism()
        .limitTo(ExchangeFetcher.REQUEST_CONCURRENCY)
        .forEach(
            listGroups(stageIndex).stream().filter(key -> !getWrite(key).isStored).toList(),
            this::ensureStored);
  }

  /** Returns once the store has every group whose records were all reported. */
  void awaitWrites() {
    writes.forEach(
        (key, write) -> {
          if (write.fragments.size() == countBatches(key)) {
            ensureStored(key);
          }
        });
  }

  private void ensureStored(IndexGroupId key) {
    GroupWrite write = getWrite(key);
    synchronized (write) {
      if (write.isStored) {
        return;
      }
      Map<Integer, Fragment> fragments = Map.copyOf(write.fragments);
      // A group is written after the shards of its table.
      if (fragments.size() == countBatches(key)
          || job.getTable().getStore().headObject(getLocation(key)).isEmpty()) {
        IndexGroup group = buildGroup(key, fragments);
        groups.put(key, toStoredGroup(group));
        storeGroup(key, group, WriteCondition.IF_ABSENT);
      }
      write.markStored();
    }
  }

  /** Builds a group from the stored records, and replaces whatever the store has of it. */
  IndexGroup rebuildGroup(IndexGroupId key) {
    return storeGroup(key, buildGroup(key, Map.of()), WriteCondition.NONE);
  }

  private GroupWrite getWrite(IndexGroupId key) {
    return writes.computeIfAbsent(key, unused -> new GroupWrite());
  }

  /** Returns all groups of a stage, or throws FRAGMENTS_MISSING. */
  List<IndexGroup> readGroups(int stageIndex) {
    return getParallelism().limitTo(GROUP_CONCURRENCY).map(listGroups(stageIndex), this::getGroup);
  }

  /**
   * Returns the segments that hold {@code range} of a stage, in batch order, or throws
   * FRAGMENTS_MISSING. Those of a PARTITIONED source also hold other rows, unless the range is
   * aligned.
   */
  List<ObjectRange> findSegments(int stageIndex, ReadMode mode, ExchangeRange range) {
    List<IndexGroupId> keys = new ArrayList<>(listGroups(stageIndex, range));
    // Consumers start together, each with another group, which spreads their requests.
    Collections.rotate(keys, range.firstPart());
    return getParallelism()
        .limitTo(ExchangeFetcher.REQUEST_CONCURRENCY)
        .map(keys, key -> findSegments(key, mode, range))
        .stream()
        .flatMap(List::stream)
        .sorted(Comparator.comparingInt(ObjectRange::batchIndex))
        .toList();
  }

  private List<ObjectRange> findSegments(IndexGroupId key, ReadMode mode, ExchangeRange range) {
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
    if (group.table() == null && !getWrite(key).isStored) {
      ensureStored(key);
    }
    List<SegmentList> segments;
    try {
      segments = group.readSegments(tables, getTableLocation(key), firstRow, endRow);
    } catch (StagewriteException e) {
      groups.invalidate(key);
      tables.invalidateShards();
      segments =
          replaceDamagedGroup(key, e).readSegments(tables, getTableLocation(key), firstRow, endRow);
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
            listGroups(stageIndex),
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

  private List<IndexGroupId> listGroups(int stageIndex) {
    return listGroups(stageIndex, ExchangeRange.ofAll(stages.readBatchCount(stageIndex)));
  }

  private List<IndexGroupId> listGroups(int stageIndex, ExchangeRange range) {
    return IntStream.range(
            range.firstProducer() / groupSize, (range.endProducer() + groupSize - 1) / groupSize)
        .mapToObj(groupIndex -> new IndexGroupId(stageIndex, groupIndex))
        .toList();
  }

  private IndexGroup getGroup(IndexGroupId key) {
    return groups.get(key, this::loadGroup);
  }

  private IndexGroup loadGroup(IndexGroupId key) {
    Map<Integer, Fragment> fragments = Map.copyOf(getWrite(key).fragments);
    if (fragments.size() == countBatches(key)) {
      return toStoredGroup(buildGroup(key, fragments));
    }
    Optional<IndexGroup> stored;
    try {
      stored = IndexGroup.FORMAT.findRecord(job.getTable().getStore(), getLocation(key));
    } catch (StagewriteException e) {
      stored = Optional.of(replaceDamagedGroup(key, e));
    }
    if (stored.isEmpty() && access == IndexAccess.READ_ONLY) {
      throw new MissingIndexException(key, null);
    }
    IndexGroup group =
        stored.orElseGet(
            () -> storeGroup(key, buildGroup(key, fragments), WriteCondition.IF_ABSENT));
    getWrite(key).markStored();
    return toStoredGroup(group);
  }

  private IndexGroup toStoredGroup(IndexGroup group) {
    return group.rowOffsets()[group.sizes().length] > maximumInlineBytes
        ? group.withoutTable()
        : group;
  }

  private IndexGroup replaceDamagedGroup(IndexGroupId key, StagewriteException failure) {
    if (!ExchangeStorage.indicatesLoss(failure)) {
      throw failure;
    }
    if (access == IndexAccess.READ_ONLY) {
      throw new MissingIndexException(key, failure);
    }
    return rebuildGroup(key);
  }

  private IndexGroup buildGroup(IndexGroupId key, Map<Integer, Fragment> knownFragments) {
    int firstIndex = getFirstBatchIndex(key.stageIndex()) + key.groupIndex() * groupSize;
    buildPermits.acquireUninterruptibly();
    try {
      return IndexGroup.of(readFragments(job, firstIndex, countBatches(key), knownFragments));
    } finally {
      buildPermits.release();
    }
  }

  private IndexGroup storeGroup(IndexGroupId key, IndexGroup group, WriteCondition condition) {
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

  private int countBatches(IndexGroupId key) {
    return Math.min(
        groupSize, stages.readBatchCount(key.stageIndex()) - key.groupIndex() * groupSize);
  }

  private int getFirstBatchIndex(int stageIndex) {
    return job.getPlan().stages().get(stageIndex).firstBatchIndex();
  }

  private Location getLocation(IndexGroupId key) {
    return job.getStageLayout(key.stageIndex()).getExchangeIndex("index-" + key.groupIndex());
  }

  private Location getTableLocation(IndexGroupId key) {
    return job.getStageLayout(key.stageIndex()).getExchangeIndex("table-" + key.groupIndex());
  }

  private Parallelism getParallelism() {
    return job.getTable().getEnvironment().parallelism();
  }
}
