package dev.stagewrite.planner.source.text;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.text.TextFile;
import dev.stagewrite.input.text.TextOptions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Selects and reads the parts of an input from which its types are inferred. */
final class TextSampler {
  /** An input up to this size is read whole. That takes about two seconds of CPU time. */
  private static final long SAMPLE_BYTES = 256_000_000;

  /** Small enough that the sample of one large file has 64 parts, and runs on several cores. */
  private static final long PART_BYTES = 4_000_000;

  /** Bounds the requests for an input of many small files. */
  private static final int MAXIMUM_PART_COUNT = 1000;

  /** The parts that are read at once, each with a few megabytes of heap. */
  private static final int CONCURRENT_PART_COUNT = 16;

  /** A part with a longer row is read alone, because its buffer can grow to 32 MiB. */
  private static final int CONCURRENT_RECORD_BYTES = 1 << 20;

  private final Environment environment;
  private final TextOptions options;
  private final Map<Location, List<InputFile>> partsByFile = new LinkedHashMap<>();
  private long sampledBytes;
  private volatile boolean isComplete;

  /** Selects evenly spaced parts, which include the first and the last. */
  TextSampler(Environment environment, TextOptions options, List<InputFile> files) {
    this.environment = environment;
    this.options = options;
    long[] partCounts = new long[files.size()];
    long totalBytes = 1;
    for (int index = 0; index < partCounts.length; index++) {
      InputFile file = files.get(index);
      partCounts[index] =
          TextFile.isDivisible(file.location(), options)
              ? 1 + (file.sizeBytes() - 1) / PART_BYTES
              : 1;
      totalBytes += Math.min(file.sizeBytes(), partCounts[index] * PART_BYTES);
    }
    long totalCount = LongStream.of(partCounts).sum();
    long sampleCount =
        (long)
            Math.min(
                MAXIMUM_PART_COUNT,
                (double) totalCount * Math.min(1, (double) SAMPLE_BYTES / (double) totalBytes));
    isComplete = sampleCount == totalCount;
    int fileIndex = 0;
    long firstPartIndex = 0;
    for (long sampleIndex = 0; sampleIndex < sampleCount; sampleIndex++) {
      long partIndex = sampleIndex * (totalCount - 1) / Math.max(1, sampleCount - 1);
      while (partIndex >= firstPartIndex + partCounts[fileIndex]) {
        firstPartIndex += partCounts[fileIndex++];
      }
      InputFile file = files.get(fileIndex);
      long start = (partIndex - firstPartIndex) * PART_BYTES;
      long length = Math.min(PART_BYTES, file.sizeBytes() - start);
      sampledBytes += length;
      partsByFile
          .computeIfAbsent(file.location(), unused -> new ArrayList<>())
          .add(partCounts[fileIndex] == 1 ? file : file.withByteRange(start, length));
    }
  }

  /** Returns the parts of each sampled file, in order. */
  Collection<List<InputFile>> listFiles() {
    return partsByFile.values();
  }

  List<InputFile> listParts() {
    return listFiles().stream().flatMap(List::stream).toList();
  }

  /**
   * Reads {@code parts} in concurrent groups, as the caller consumes the results, so that few
   * samples wait to be merged. Each result throws its part's failure, so that the caller reports
   * the first one in file order.
   */
  <T> Iterator<Supplier<T>> readParts(List<InputFile> parts, Function<TextFile, T> reader) {
    return IntStream.iterate(
            0, start -> start < parts.size(), start -> start + CONCURRENT_PART_COUNT)
        .mapToObj(
            start -> parts.subList(start, Math.min(parts.size(), start + CONCURRENT_PART_COUNT)))
        .flatMap(
            group ->
                environment
                    .parallelism()
                    .limitTo(CONCURRENT_PART_COUNT)
                    .map(group, part -> readPart(part, reader))
                    .stream())
        .iterator();
  }

  private <T> Supplier<T> readPart(InputFile part, Function<TextFile, T> reader) {
    try {
      TextFile file = new TextFile(environment.store(), part, options);
      file.setRecordLimitBytes(CONCURRENT_RECORD_BYTES);
      T sample = reader.apply(file);
      return () -> sample;
    } catch (TextFile.LongRecordException e) {
      return () -> reader.apply(new TextFile(environment.store(), part, options));
    } catch (StagewriteException e) {
      return () -> {
        throw e;
      };
    }
  }

  /**
   * Returns a test of whether the row at an offset belongs to the sample. A compressed file has an
   * unknown size, so it is read up to its share of the sample.
   */
  LongPredicate createRowFilter(InputFile part) {
    long limit =
        TextFile.isDivisible(part.location(), options)
            ? Long.MAX_VALUE
            : Math.max(
                TextFile.HEAD_BYTES,
                SAMPLE_BYTES * Math.min(PART_BYTES, part.sizeBytes()) / sampledBytes);
    return offset -> {
      if (offset >= limit) {
        isComplete = false;
      }
      return offset < limit;
    };
  }

  /** Returns, once all parts have been read, whether they held every row of the input. */
  boolean isComplete() {
    return isComplete;
  }
}
