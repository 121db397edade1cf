package dev.stagewrite.plan;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.input.InputFile;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that batches cover their input once, with no gap or overlap. Each range counts +1 at its
 * start and -1 at its end. Ranges of non-negative length tile a domain exactly if these counts
 * cancel everywhere but at the domain's bounds, so the check needs no sorting.
 */
public final class BatchTiling {

  private BatchTiling() {}

  /** A null key is the start of the key's domain. */
  private record KeyBound(String viewName, @Nullable Long key) {}

  private record FileOffset(String viewName, Location location, long offset) {}

  /** A producer offset, and a position among the parts as a reduced fraction. */
  private record Corner(int producer, int numerator, int denominator) {
    static Corner of(int producer, int part, int partCount) {
      int divisor = BigInteger.valueOf(part).gcd(BigInteger.valueOf(partCount)).intValueExact();
      return new Corner(producer, part / divisor, partCount / divisor);
    }
  }

  /** Checks the key ranges and file parts of a stage, which it reads once and does not retain. */
  public static void checkScans(StagePlan stage, Stream<BatchDescription> batches) {
    if (stage.kind() == StageKind.SAMPLE) {
      return;
    }
    Map<Object, Integer> counts = new HashMap<>();
    Map<String, Boolean> isKeyedByView = new HashMap<>();
    batches.forEach(
        batch ->
            batch
                .splits()
                .forEach(
                    (view, split) -> {
                      KeyRange range = split.keyRange();
                      Boolean wasKeyed = isKeyedByView.put(view, range != null);
                      if (wasKeyed != null && wasKeyed != (range != null)) {
                        throw createException("only some batches of " + view + " have key ranges");
                      }
                      if (range == null) {
                        split.files().forEach(file -> addFilePart(counts, view, file));
                      } else {
                        addKeyRange(counts, view, range);
                      }
                    }));
    isKeyedByView.forEach(
        (view, isKeyed) -> addCount(counts, new KeyBound(view, null), isKeyed ? -1 : 0));
    checkCancelled(counts);
  }

  /**
   * Checks that the batches without key ranges start each of {@code files} once, and no other. With
   * {@link #checkScans}, they then read exactly those files.
   */
  public static void checkFiles(
      String viewName, Stream<InputFile> files, List<BatchDescription> batches) {
    List<BatchInput> splits = streamSplits(viewName, batches).toList();
    if (splits.stream().anyMatch(split -> split.keyRange() != null)) {
      return;
    }
    Map<Object, Integer> counts = new HashMap<>();
    files.forEach(file -> addFileStart(counts, viewName, file, -1));
    splits.forEach(split -> split.files().forEach(file -> addFileStart(counts, viewName, file, 1)));
    checkCancelled(counts);
  }

  /** Returns what each of {@code batches} reads of a scan. */
  public static Stream<BatchInput> streamSplits(String viewName, List<BatchDescription> batches) {
    return batches.stream().map(batch -> batch.splits().get(viewName)).filter(Objects::nonNull);
  }

  /**
   * Checks the ranges of a stage's SPLIT and PARTITIONED exchanges. Batches that divide the probe
   * rows of one partition may share a range of the build side. A {@link HotKeyRole} leaves some
   * parts to other stages.
   */
  public static void checkExchanges(
      StagePlan stage,
      List<BatchDescription> batches,
      ToIntFunction<ExchangeSource> getProducerCount) {
    List<ExchangeSource> partitioned = stage.listExchanges(ReadMode.PARTITIONED);
    Map<ExchangeSource, Set<ExchangeRange>> rangesBySource = new HashMap<>();
    Stream.concat(stage.listExchanges(ReadMode.SPLIT).stream(), partitioned.stream())
        .forEach(source -> rangesBySource.put(source, new HashSet<>()));
    for (BatchDescription batch : batches) {
      Set<ExchangeRange> keyParts = new HashSet<>();
      boolean hasRange = false;
      boolean hasOwnRange = false;
      for (Map.Entry<ExchangeSource, Set<ExchangeRange>> entry : rangesBySource.entrySet()) {
        ExchangeRange range = batch.ranges().get(entry.getKey().viewName());
        if (range != null) {
          hasRange = true;
          hasOwnRange |= entry.getValue().add(removeSize(range));
          if (partitioned.contains(entry.getKey())) {
            keyParts.add(removeSize(range).withProducerCount(0));
          }
        }
      }
      if (hasRange != hasOwnRange || keyParts.size() > 1) {
        throw createException(batch.ranges() + " are repeated, or have different parts");
      }
    }
    rangesBySource.forEach(
        (source, ranges) -> {
          int producerCount = getProducerCount.applyAsInt(source);
          List<ExchangeRange> tiles = new ArrayList<>(ranges);
          Stream.ofNullable(stage.hotKeys())
              .flatMap(role -> role.listOmittedParts(source.viewName()).stream())
              .forEach(parts -> tiles.add(parts.withProducerCount(producerCount)));
          checkRanges(ExchangeRange.ofAll(producerCount), tiles);
        });
  }

  /** As {@link #checkExchanges}, for as many producers as the stored {@code batches} name. */
  static void checkStoredExchanges(StagePlan stage, List<BatchDescription> batches) {
    checkExchanges(
        stage,
        batches,
        source ->
            batches.stream()
                .flatMap(batch -> Stream.ofNullable(batch.ranges().get(source.viewName())))
                .mapToInt(ExchangeRange::endProducer)
                .max()
                .orElse(0));
  }

  /** Checks that {@code ranges} tile {@code domain}. */
  public static void checkRanges(ExchangeRange domain, Collection<ExchangeRange> ranges) {
    Map<Object, Integer> counts = new HashMap<>();
    addCorners(counts, domain, -1);
    ranges.forEach(range -> addCorners(counts, range, 1));
    checkCancelled(counts);
  }

  private static ExchangeRange removeSize(ExchangeRange range) {
    return new ExchangeRange(
        range.firstProducer(),
        range.endProducer(),
        range.firstPart(),
        range.endPart(),
        range.partCount(),
        0);
  }

  private static void addCorners(Map<Object, Integer> counts, ExchangeRange range, int count) {
    if (range.firstProducer() > range.endProducer()
        || range.firstPart() > range.endPart()
        || range.partCount() < 1) {
      throw createException(range + " is reversed");
    }
    addCount(counts, Corner.of(range.firstProducer(), range.firstPart(), range.partCount()), count);
    addCount(counts, Corner.of(range.firstProducer(), range.endPart(), range.partCount()), -count);
    addCount(counts, Corner.of(range.endProducer(), range.firstPart(), range.partCount()), -count);
    addCount(counts, Corner.of(range.endProducer(), range.endPart(), range.partCount()), count);
  }

  private static void addKeyRange(Map<Object, Integer> counts, String viewName, KeyRange range) {
    Long lowerBound = range.lowerBound();
    Long upperBound = range.upperBound();
    addCount(counts, new KeyBound(viewName, lowerBound), 1);
    if (upperBound != null) {
      if (lowerBound != null && lowerBound > upperBound) {
        throw createException(range + " is reversed");
      }
      addCount(counts, new KeyBound(viewName, upperBound), -1);
    }
  }

  /** Counts only the cuts inside a file, so that whole files take no memory. */
  private static void addFilePart(Map<Object, Integer> counts, String viewName, InputFile file) {
    InputFile.Range range = file.byteRange();
    if (range != null) {
      long end = range.start() + range.length();
      if (range.length() < 0) {
        throw createException(range + " of " + file.location() + " is reversed");
      }
      addCount(
          counts,
          new FileOffset(viewName, file.location(), range.start()),
          range.start() == 0 ? 0 : 1);
      addCount(
          counts, new FileOffset(viewName, file.location(), end), end == file.sizeBytes() ? 0 : -1);
    }
  }

  private static void addFileStart(
      Map<Object, Integer> counts, String viewName, InputFile file, int count) {
    if (file.byteRange() == null || file.byteRange().start() == 0) {
      addCount(counts, new FileOffset(viewName, file.location(), 0), count);
    }
  }

  private static void addCount(Map<Object, Integer> counts, Object bound, int count) {
    if (count != 0 && counts.merge(bound, count, Integer::sum) == 0) {
      counts.remove(bound);
    }
  }

  private static void checkCancelled(Map<Object, Integer> counts) {
    if (!counts.isEmpty()) {
      throw createException("there is a gap or an overlap at " + counts.keySet().iterator().next());
    }
  }

  private static StagewriteException createException(String reason) {
    return StagewriteException.ofInvalidInput(
        "The job's batches do not cover their input exactly once: %s. %s",
        reason, Job.RESTART_ADVICE);
  }
}
