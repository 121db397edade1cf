package dev.stagewrite.exchange;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.exchange.AdoptedReads;
import dev.stagewrite.core.exchange.ExchangeDirectory;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.StagePlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Copies a batch's segments from the objects of their producers to one local file, with about one
 * request for each worker. Thread-safe.
 */
public final class ExchangeFetcher implements SegmentSource {
  static final int REQUEST_CONCURRENCY = 16;

  /** How long a fetch is kept for the next attempt of its batch, which may run elsewhere. */
  public static final Duration RETENTION = Duration.ofMinutes(5);

  private record FetchKey(int stageIndex, ExchangeSource source, ExchangeRange range) {}

  private final Job job;

  private final Path scratchRoot;
  private final CopyLocator locator;
  private final Cache<FetchKey, PartialFetch> retainedFetches =
      Caffeine.newBuilder()
          .expireAfterWrite(RETENTION)
          .executor(Runnable::run)
          .<FetchKey, PartialFetch>evictionListener(
              (key, fetch, cause) -> requireNonNull(fetch).close())
          .build();

  /** Keeps files that do not fit in memory below {@code scratchRoot}. */
  public ExchangeFetcher(Job job, Path scratchRoot) {
    this.locator = new CopyLocator(job);
    this.job = job;

    this.scratchRoot = scratchRoot;
  }

  @Override
  public FetchedExchange fetchRange(
      OutputHandle output, ExchangeSource source, ExchangeRange range, Runnable checkCancellation) {
    FetchKey key = new FetchKey(output.stageIndex, source, range);
    try {
      PartialFetch retained = retainedFetches.asMap().remove(key);
      if (retained != null) {
        return completeFetch(key, retained, checkCancellation);
      }
      List<ObjectRange> objects = output.findSegments(source.mode(), range);
      checkSize(source, objects);
      return objects.isEmpty()
          ? FetchedExchange.EMPTY
          : completeFetch(key, new PartialFetch(objects, scratchRoot), checkCancellation);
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

  private static void checkSize(ExchangeSource source, List<ObjectRange> objects) {
    long sizeBytes = objects.stream().mapToLong(ObjectRange::sumSizeBytes).sum();
    if (source.mode() == ReadMode.WHOLE && sizeBytes > StagePlan.WHOLE_SOURCE_LIMIT_BYTES) {
      throw StagewriteException.of(
          ErrorCode.DATA_ERROR,
          "One batch would have to read the whole result of query stage %d. It has %d bytes, and the limit is %d. Rewrite the part of the query that cannot be divided, which --dry-run shows",
          source.producerStage(),
          sizeBytes,
          StagePlan.WHOLE_SOURCE_LIMIT_BYTES);
    }
  }

  private FetchedExchange completeFetch(
      FetchKey key, PartialFetch fetch, Runnable checkCancellation) throws IOException {
    Map<Location, String> failures = new HashMap<>();
    try {
      Environment environment = job.getTable().getEnvironment();
      ExchangeDirectory.Owner owner = job.getExchangeOwner(key.stageIndex());
      AdoptedReads adopted =
          environment.exchange().startAdoptedReads(owner, environment.parallelism());
      while (true) {
        Map<Integer, ObjectRange> copies =
            locator.findCopies(fetch.listMissingRanges(), failures.keySet());
        if (copies.isEmpty()) {
          break;
        }
        copies.replaceAll(
            (index, copy) ->
                copy.content() != null
                    ? copy
                    : copy.withLocation(
                        adopted.selectCopy(
                            copy.location(), copy.objectSizeBytes(), copy.sumSizeBytes())));
        failures.putAll(
            adopted.resolveFailures(
                fetch.readCopies(
                    job.getTable(), owner, copies, adopted::isAdoptedCopy, checkCancellation),
                checkCancellation));
        locator.addLosses(failures.keySet());
      }
    } catch (IOException | RuntimeException e) {
      fetch.deleteFile();
      throw e;
    }
    List<Integer> lostIndexes =
        fetch.listMissingRanges().stream().map(ObjectRange::batchIndex).toList();
    if (lostIndexes.isEmpty()) {
      return new FetchedExchange(fetch.toBlockFile(), fetch::close, () -> retainFetch(key, fetch));
    }
    retainFetch(key, fetch);
    throw new ExchangeLostException(
        "The exchange data of "
            + lostIndexes.size()
            + " batches of stage "
            + key.stageIndex()
            + " is lost: "
            + failures.values().iterator().next(),
        lostIndexes,
        true);
  }

  private void retainFetch(FetchKey key, PartialFetch fetch) {
    if (retainedFetches.asMap().putIfAbsent(key, fetch) != null) {
      fetch.close();
    }
  }

  @Override
  public void close() {
    for (FetchKey key : List.copyOf(retainedFetches.asMap().keySet())) {
      Optional.ofNullable(retainedFetches.asMap().remove(key)).ifPresent(PartialFetch::close);
    }
    retainedFetches.invalidateAll();
  }
}
