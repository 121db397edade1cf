package dev.stagewrite.exchange;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.StageDecision;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The output of a merge stage (rule 30). It needs no index: the stage record says which few batches
 * have a partition, and a consumer reads their fragment records.
 */
final class MergedOutput extends OutputHandle {
  private final Job job;
  private @Nullable Tiles tiles;
  private @Nullable Totals totals;

  /**
   * For each batch, the parts from {@code firstParts} to before {@code endParts} that it merged.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Tiles(int[] firstParts, int[] endParts, int partCount) {}

  /** The sums of the records seen so far, which are too many to keep. */
  private static final class Totals {
    final BitSet addedOffsets = new BitSet();
    final long[] producerBytes;
    final long[] partitionBytes;
    final long[] partitionRowCounts;
    long decodedBytes;

    Totals(int producerCount, int partitionCount) {
      producerBytes = new long[producerCount];
      partitionBytes = new long[partitionCount];
      partitionRowCounts = new long[partitionCount];
    }

    synchronized void addOutput(int offset, ExchangeOutput output, List<Segment> segments) {
      if (!addedOffsets.get(offset)) {
        addedOffsets.set(offset);
        decodedBytes += output.decodedBytes();
        for (Segment segment : segments) {
          // Without keys, all segments of an object belong to the only partition.
          int partition = segment.index() % partitionBytes.length;
          producerBytes[offset] += segment.length();
          partitionBytes[partition] += segment.length();
          partitionRowCounts[partition] += segment.rowCount();
        }
      }
    }

    synchronized List<Integer> listMissingOffsets() {
      return IntStream.range(0, producerBytes.length)
          .filter(offset -> !addedOffsets.get(offset))
          .boxed()
          .toList();
    }
  }

  MergedOutput(JobStages stages, int stageIndex) {
    super(stages, stageIndex);
    this.job = stages.getJob();
  }

  @Override
  void addFragment(Fragment fragment) {
    ExchangeOutput output = ExchangeOutput.of(fragment);
    getTotals()
        .addOutput(fragment.batchIndex() - getFirstBatchIndex(), output, output.decodeSegments());
  }

  @Override
  public ExchangeSizes measureRows() {
    Totals sums = getTotals();
    getParallelism()
        .forEach(sums.listMissingOffsets(), offset -> addFragment(readFragment(offset)));
    long[] partitionBytes = new long[sums.partitionBytes.length];
    addWeightedSizes(partitionBytes, sums.partitionBytes, sums.partitionRowCounts);
    Tiles all = getTiles();
    long coveredPartCount =
        IntStream.range(0, all.firstParts().length)
            .mapToLong(offset -> all.endParts()[offset] - all.firstParts()[offset])
            .sum();
    return new ExchangeSizes(
        sums.producerBytes,
        partitionBytes,
        Arrays.stream(sums.partitionRowCounts).sum(),
        sums.decodedBytes,
        coveredPartCount / all.partCount(),
        this::measureRange);
  }

  @Override
  List<ObjectRange> findSegments(ReadMode mode, ExchangeRange range) {
    Tiles all = getTiles();
    IndexRange parts =
        mode == ReadMode.PARTITIONED
            ? IndexRange.of(range, mode, all.partCount())
            : new IndexRange(0, all.partCount());
    List<Integer> offsets =
        IntStream.range(range.firstProducer(), range.endProducer())
            .filter(
                offset ->
                    all.firstParts()[offset] < parts.end()
                        && all.endParts()[offset] > parts.first())
            .boxed()
            .toList();
    return getParallelism()
        .limitTo(ExchangeFetcher.REQUEST_CONCURRENCY)
        .map(offsets, offset -> selectSegments(readFragment(offset), mode, range))
        .stream()
        .filter(object -> !object.segments().isEmpty())
        .toList();
  }

  private ObjectRange selectSegments(Fragment fragment, ReadMode mode, ExchangeRange range) {
    ExchangeOutput output = ExchangeOutput.of(fragment);
    return new ObjectRange(
        fragment.batchIndex(),
        fragment.files().isEmpty()
            ? job.getStageLayout(stageIndex).getFragmentRecord(fragment.batchIndex(), null)
            : fragment.files().get(0).location(),
        IndexRange.of(range, mode, output.indexCount()).selectSegments(output.decodeSegments()),
        output.content(),
        fragment.sumSizeBytes());
  }

  private Fragment readFragment(int offset) {
    return ExchangeIndex.readFragments(job, getFirstBatchIndex() + offset, 1, Map.of()).get(0);
  }

  private synchronized Totals getTotals() {
    if (totals == null) {
      totals = new Totals(readProducerCount(), readSink().partitionCount());
    }
    return totals;
  }

  private synchronized Tiles getTiles() {
    if (tiles == null) {
      StageDecision decision = stages.readDecision(stageIndex);
      String viewName = decision.plan().findMergedSource().orElseThrow().viewName();
      List<BatchDescription> batches = decision.listExchangeBatches();
      int[] firstParts = new int[batches.size()];
      int[] endParts = new int[batches.size()];
      int partCount = 1;
      for (int offset = 0; offset < firstParts.length; offset++) {
        ExchangeRange range = requireNonNull(batches.get(offset).ranges().get(viewName));
        firstParts[offset] = range.firstPart();
        endParts[offset] = range.endPart();
        partCount = range.partCount();
      }
      tiles = new Tiles(firstParts, endParts, partCount);
    }
    return tiles;
  }

  private Parallelism getParallelism() {
    return job.getTable().getEnvironment().parallelism();
  }
}
