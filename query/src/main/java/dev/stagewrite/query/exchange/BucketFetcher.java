package dev.stagewrite.query.exchange;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.engine.ScratchDirectory;
import dev.stagewrite.query.input.FetchedInput;
import dev.stagewrite.query.input.InputFetcher;
import dev.stagewrite.query.input.InputFile;
import dev.stagewrite.query.input.PinnedInput;
import dev.stagewrite.query.input.parquet.ParquetFooter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Copies the segments of a bucket from the objects of all map batches to a local file. Thread-safe.
 */
public final class BucketFetcher {
  private static final int REQUEST_CONCURRENCY = 16;

  /** Small, because the last bytes of all segments of a window are held in memory together. */
  private static final int TAIL_BYTES = 1024;

  private static final int WINDOW_SEGMENT_COUNT = Exchange.MAXIMUM_MAP_COUNT;
  private final ObjectStore localStore = new LocalObjectStore();
  private final Environment environment;
  private final MapIndex mapIndex;
  private final Path scratchRoot;
  private final InputFetcher assembler;

  /** {@code scratchRoot} is that of the engines that will read the buckets. */
  public BucketFetcher(Job job, Path scratchRoot) {
    environment = job.getTable().getEnvironment();
    mapIndex = new MapIndex(job);
    this.scratchRoot = scratchRoot;
    assembler =
        new InputFetcher(
            new Environment(
                localStore,
                environment.clock(),
                environment.sleeper(),
                environment.random(),
                Parallelism.SEQUENTIAL),
            scratchRoot);
  }

  /**
   * Returns the rows of a bucket in input order, with the columns that {@link
   * Exchange#formatSelect} converts. {@code checkCancellation} runs before each request and may
   * throw.
   */
  public FetchedInput fetchBucket(Exchange exchange, int bucket, Runnable checkCancellation) {
    List<List<Segments.Range>> rangesByObject = mapIndex.findRanges(bucket);
    try (ScratchDirectory scratch = new ScratchDirectory(scratchRoot)) {
      Path directory = scratch.getPath();
      List<List<InputFile>> files =
          environment
              .parallelism()
              .limitTo(REQUEST_CONCURRENCY)
              .map(
                  rangesByObject,
                  ranges -> {
                    checkCancellation.run();
                    return SegmentDownload.fetchSegments(environment.store(), ranges, directory);
                  });
      return assembleSegments(exchange, files.stream().flatMap(List::stream).toList());
    }
  }

  private FetchedInput assembleSegments(Exchange exchange, List<InputFile> files) {
    PinnedInput input =
        PinnedInput.ofParquet(
            "exchange", exchange.columns().stream().map(exchange::toStoredColumn).toList(), files);
    return assembler.fetchInput(
        input,
        input.listColumnNames(),
        file ->
            Optional.of(
                ParquetFooter.read(
                    localStore, file.location(), null, file.sizeBytes(), TAIL_BYTES, unused -> {})),
        WINDOW_SEGMENT_COUNT);
  }
}
