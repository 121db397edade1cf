package dev.stagewrite.executor;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.exchange.ExchangeFetcher;
import dev.stagewrite.exchange.ExchangeOutputs;
import dev.stagewrite.exchange.FetchedExchange;
import dev.stagewrite.exchange.IndexAccess;
import dev.stagewrite.exchange.OutputHandle;
import dev.stagewrite.exchange.RefinedRows;
import dev.stagewrite.exchange.SegmentSource;
import dev.stagewrite.exchange.block.SortedRows;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchInput;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.JoinFilter;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StageSource;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the sources of a job's batches. A WHOLE source of a stage with several batches is fetched
 * once, and kept until this fetcher is closed. Thread-safe.
 */
final class SourceFetcher implements AutoCloseable {
  private final ExchangeOutputs outputs;
  private final QueryPlan plan;
  private final JoinFilterEvaluator joinFilters;

  private final long sortHeapBytes;
  private final Path scratchRoot;
  private final InputFetcher inputFetcher;
  private final SegmentSource exchangeFetcher;

  private final Map<StageSource, SharedSource> sharedSources = new ConcurrentHashMap<>();

  private static final class SharedSource {
    private @Nullable BatchSource fetched;

    synchronized BatchSource fetchOnce(Supplier<BatchSource> fetcher) {
      if (fetched == null) {
        fetched = fetcher.get();
      }
      return fetched;
    }

    synchronized void close() {
      if (fetched != null) {
        fetched.close();
      }
    }
  }

  SourceFetcher(
      JobStages stages,
      EnginePool engines,
      Path scratchRoot,
      long sortHeapBytes,
      IndexAccess indexAccess) {
    this.sortHeapBytes = sortHeapBytes;
    this.scratchRoot = scratchRoot;
    Job job = stages.getJob();
    this.outputs = new ExchangeOutputs(stages, indexAccess);
    this.joinFilters =
        new JoinFilterEvaluator(engines, job.getTable().getEnvironment().parallelism().executor());
    this.plan = stages.getPlan();

    this.inputFetcher =
        new InputFetcher(job.getTable().getEnvironment(), scratchRoot, job::getAttachment);
    this.exchangeFetcher = new ExchangeFetcher(job, scratchRoot);
  }

  boolean isEvaluatingJoinFilter() {
    return joinFilters.isEvaluating();
  }

  /** Returns a WHOLE source, which the caller must not close. */
  BatchSource fetchShared(StageSource source, Runnable checkCancellation) {
    return sharedSources
        .computeIfAbsent(source, unused -> new SharedSource())
        .fetchOnce(() -> fetchSource(source, BatchDescription.EMPTY, checkCancellation));
  }

  /**
   * Returns the source of a filter by the keys of {@code buildStage}, which the caller must not
   * close.
   */
  BatchSource fetchKeyFilter(int buildStage, Runnable checkCancellation) {
    ExchangeSource source = new ExchangeSource("stagewrite_build_keys", buildStage, ReadMode.WHOLE);
    return sharedSources
        .computeIfAbsent(source, unused -> new SharedSource())
        .fetchOnce(
            () ->
                new KeyFilterSource(
                    (ExchangeScan)
                        fetchExchange(source, BatchDescription.EMPTY, checkCancellation)));
  }

  /** Returns the rows of {@code source} that {@code batch} reads. The caller closes them. */
  BatchSource fetchSource(StageSource source, BatchDescription batch, Runnable checkCancellation) {
    if (source instanceof ExchangeSource exchange) {
      return fetchExchange(exchange, batch, checkCancellation);
    }
    ScanSource scan = (ScanSource) source;
    PinnedInput input = plan.getInput(scan.inputName());
    InputFetcher fetcher = inputFetcher.withCancellationCheck(checkCancellation);

    List<InputFilter> filters = new ArrayList<>(scan.filters());
    for (JoinFilter filter : scan.joinFilters()) {
      filters.addAll(
          joinFilters.evaluateFilter(
              filter,
              filter.sources().stream().map(keys -> fetchShared(keys, checkCancellation)).toList(),
              checkCancellation));
    }
    if (scan.mode() == ReadMode.WHOLE) {
      return new WholeScan(fetcher, input, scan.withFilters(filters));
    }
    return new SplitScan(
        fetcher,
        input,
        scan.withFilters(filters),
        batch.splits().getOrDefault(scan.viewName(), BatchInput.of(List.of())));
  }

  /** Returns the rows that {@code batch} of a merge stage combines. The caller closes them. */
  BatchSource fetchUnmerged(
      ExchangeSource source, BatchDescription batch, Runnable checkCancellation) {
    return fetchOutput(
        outputs.getUnmergedOutput(source.producerStage()), source, batch, checkCancellation);
  }

  private BatchSource fetchExchange(
      ExchangeSource source, BatchDescription batch, Runnable checkCancellation) {
    return fetchOutput(
        outputs.resolveOutput(source.producerStage()), source, batch, checkCancellation);
  }

  private BatchSource fetchOutput(
      OutputHandle output,
      ExchangeSource source,
      BatchDescription batch,
      Runnable checkCancellation) {
    if (source.mode() == ReadMode.BY_SPLIT) {
      // The plan has the partitions, but only the producer's stage record has its batch count.
      Map<String, ExchangeRange> ranges = new HashMap<>(batch.ranges());
      ranges.computeIfPresent(
          source.viewName(), (view, range) -> range.withProducerCount(output.readProducerCount()));
      return fetchOutput(
          output,
          new ExchangeSource(source.viewName(), source.producerStage(), ReadMode.PARTITIONED),
          new BatchDescription(batch.splits(), ranges),
          checkCancellation);
    }
    ExchangeSink sink = output.readSink();
    ExchangeRange range =
        source.mode() == ReadMode.WHOLE
            ? ExchangeRange.ofAll(output.readProducerCount())
            : batch.ranges().get(source.viewName());
    if (range == null) {
      return new ExchangeScan(
          plan,
          source,
          sink,
          FetchedExchange.EMPTY,
          ExchangeRange.ofAll(0),
          new SortedRows(sortHeapBytes),
          new RefinedRows(scratchRoot));
    }
    return new ExchangeScan(
        plan,
        source,
        sink,
        exchangeFetcher.fetchRange(output, source, range, checkCancellation),
        range,
        new SortedRows(sortHeapBytes),
        new RefinedRows(scratchRoot));
  }

  @Override
  public void close() {
    sharedSources.values().forEach(SharedSource::close);
    exchangeFetcher.close();
  }
}
