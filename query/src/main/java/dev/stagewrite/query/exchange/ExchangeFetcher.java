package dev.stagewrite.query.exchange;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.RangeSink;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.exchange.block.BlockFile;
import dev.stagewrite.query.fetch.ScratchFile;
import dev.stagewrite.query.plan.ExchangeRange;
import dev.stagewrite.query.plan.ExchangeSource;
import dev.stagewrite.query.plan.ReadMode;
import dev.stagewrite.query.plan.StagePlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Copies a batch's segments from the objects of their producers to one local file. Thread-safe. */
public final class ExchangeFetcher {
  static final int REQUEST_CONCURRENCY = 16;

  private final Job job;
  private final Environment environment;
  private final ExchangeIndex index;
  private final Path scratchRoot;
  private final Set<Location> lostLocations = ConcurrentHashMap.newKeySet();

  /** By lost location, so that the batches of a process read and verify each hint once. */
  private final Cache<Location, @Nullable LocationHint> hints =
      Caffeine.newBuilder().initialCapacity(1024).softValues().executor(Runnable::run).build();

  /** Keeps files that do not fit in memory below {@code scratchRoot}. */
  public ExchangeFetcher(Job job, ExchangeIndex index, Path scratchRoot) {
    this.environment = job.getTable().getEnvironment();
    this.job = job;
    this.index = index;
    this.scratchRoot = scratchRoot;
  }

  /**
   * Fetches and verifies the segments that hold {@code range}, with one request for each producer.
   * {@code checkCancellation} runs before each request and may throw.
   *
   * @throws ExchangeLostException after it has tried all objects, so that it names every lost one
   */
  public FetchedExchange fetchRange(
      ExchangeSource source, ExchangeRange range, Runnable checkCancellation) {
    List<ObjectRange> objects =
        new ArrayList<>(index.findSegments(source.producerStage(), source.mode(), range));
    if (objects.isEmpty()) {
      return FetchedExchange.EMPTY;
    }
    // Objects that were lost before are not tried again: reading one can take seconds to fail.
    replaceObjects(objects, object -> lostLocations.contains(object.location()));
    Set<Location> failedLocations = new HashSet<>();
    while (true) {
      Map<Location, StagewriteException> losses = new ConcurrentHashMap<>();
      FetchedExchange fetched = fetchObjects(source, objects, losses, checkCancellation);
      if (losses.isEmpty()) {
        return fetched;
      }
      fetched.close();
      lostLocations.addAll(losses.keySet());
      failedLocations.addAll(losses.keySet());
      replaceObjects(objects, object -> losses.containsKey(object.location()));
      List<Integer> lostIndexes =
          objects.stream()
              .filter(object -> failedLocations.contains(object.location()))
              .map(ObjectRange::batchIndex)
              .toList();
      if (!lostIndexes.isEmpty()) {
        throw new ExchangeLostException(
            "The exchange data of "
                + lostIndexes.size()
                + " batches of stage "
                + source.producerStage()
                + " is lost: "
                + losses.values().iterator().next().getMessage(),
            lostIndexes,
            true);
      }
    }
  }

  private void replaceObjects(List<ObjectRange> objects, Predicate<ObjectRange> isLost) {
    environment
        .parallelism()
        .limitTo(REQUEST_CONCURRENCY)
        .forEach(
            IntStream.range(0, objects.size())
                .filter(position -> isLost.test(objects.get(position)))
                .boxed()
                .toList(),
            position -> {
              ObjectRange lost = objects.get(position);
              LocationHint hint =
                  hints.get(
                      lost.location(), unused -> LocationHint.findHint(job, lost).orElse(null));
              if (hint != null) {
                objects.set(position, hint.relocateRange(lost));
              }
            });
  }

  private FetchedExchange fetchObjects(
      ExchangeSource source,
      List<ObjectRange> objects,
      Map<Location, StagewriteException> losses,
      Runnable checkCancellation) {
    long[] offsets = new long[objects.size() + 1];
    List<BlockFile.Extent> extents = new ArrayList<>();
    for (int position = 0; position < objects.size(); position++) {
      long offset = offsets[position];
      for (Segment segment : objects.get(position).segments()) {
        extents.add(
            new BlockFile.Extent(segment.index(), offset, segment.length(), segment.rowCount()));
        offset += segment.length();
      }
      offsets[position + 1] = offset;
    }
    long sizeBytes = offsets[objects.size()];
    if (source.mode() == ReadMode.WHOLE && sizeBytes > StagePlan.WHOLE_SOURCE_LIMIT_BYTES) {
      throw StagewriteException.of(
          ErrorCode.DATA_ERROR,
          "One batch would have to read the whole result of query stage %d. It has %d bytes, and the limit is %d. Rewrite the part of the query that cannot be divided, which --dry-run shows",
          source.producerStage(),
          sizeBytes,
          StagePlan.WHOLE_SOURCE_LIMIT_BYTES);
    }

    // Consumers start together. In one order, all of them would read from the same few workers.
    List<Integer> positions = new ArrayList<>(IntStream.range(0, objects.size()).boxed().toList());
    Collections.rotate(positions, environment.random().nextInt(positions.size()));
    try {
      ScratchFile file =
          writeFile(
              sizeBytes,
              sink ->
                  environment
                      .parallelism()
                      .limitTo(REQUEST_CONCURRENCY)
                      .forEach(
                          positions,
                          position -> {
                            checkCancellation.run();
                            try {
                              objects
                                  .get(position)
                                  .readSegments(
                                      job.getTable(),
                                      (offset, data) ->
                                          sink.write(offsets[position] + offset, data));
                            } catch (StagewriteException e) {
                              if (!ExchangeLostException.indicatesLoss(e)) {
                                throw e;
                              }
                              losses.put(objects.get(position).location(), e);
                            }
                          }));
      return new FetchedExchange(new BlockFile(file.getPath(), extents), file);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "Cannot store the rows of stage "
              + source.producerStage()
              + " in "
              + scratchRoot
              + ": "
              + e,
          e);
    }
  }

  private ScratchFile writeFile(long sizeBytes, Consumer<RangeSink> writer) throws IOException {
    Optional<ScratchFile> memoryFile = ScratchFile.allocateInMemory(sizeBytes);
    ScratchFile file =
        memoryFile.isPresent()
            ? memoryFile.get()
            : ScratchFile.allocateOnDisk(scratchRoot, sizeBytes);
    try (FileChannel channel = file.openChannel()) {
      writer.accept(file.createSink(channel));
      return file;
    } catch (IOException | RuntimeException e) {
      file.deleteFile();
      throw e;
    }
  }
}
