package dev.stagewrite.exchange;

import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.ReadMode;
import java.util.Arrays;
import java.util.List;

/**
 * An output whose every producer may have rows of every partition. An {@link ExchangeIndex} finds
 * them.
 */
public final class DirectOutput extends OutputHandle {
  /**
   * The sizes of a range of more producers are estimated, since each group would cost a request.
   */
  private static final int MAXIMUM_MEASURED_PRODUCER_COUNT = 10_240;

  private final ExchangeIndex index;

  /**
   * The sizes of the producers from offset {@code firstProducer} to before {@code endProducer}.
   *
   * @param partitionBytes as in {@link ExchangeSizes}
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record GroupSizes(int firstProducer, int endProducer, long[] partitionBytes) {}

  DirectOutput(JobStages stages, int stageIndex, ExchangeIndex index) {
    super(stages, stageIndex);
    this.index = index;
  }

  @Override
  void addFragment(Fragment fragment) {
    index.addFragment(fragment);
  }

  @Override
  List<ObjectRange> findSegments(ReadMode mode, ExchangeRange range) {
    return index.findSegments(stageIndex, mode, range);
  }

  /** Returns the sizes of each group of consecutive producers. */
  public List<GroupSizes> measureGroups() {
    return index.readGroups(stageIndex).stream().map(this::measureGroup).toList();
  }

  private GroupSizes measureGroup(IndexGroup group) {
    long[] partitionBytes = new long[readSink().partitionCount()];
    addWeightedSizes(partitionBytes, group.sizes(), group.rowCounts());
    int firstProducer = group.producers().get(0).batchIndex() - getFirstBatchIndex();
    return new GroupSizes(firstProducer, firstProducer + group.producers().size(), partitionBytes);
  }

  @Override
  public ExchangeSizes measureRows() {
    List<IndexGroup> groups = index.readGroups(stageIndex);
    long[] partitionBytes = new long[readSink().partitionCount()];
    groups.forEach(group -> addWeightedSizes(partitionBytes, group.sizes(), group.rowCounts()));
    List<IndexGroup.Producer> producers =
        groups.stream().flatMap(group -> group.producers().stream()).toList();
    return new ExchangeSizes(
        producers.stream().mapToLong(IndexGroup.Producer::sizeBytes).toArray(),
        partitionBytes,
        producers.stream().mapToLong(IndexGroup.Producer::rowCount).sum(),
        producers.stream().mapToLong(IndexGroup.Producer::decodedBytes).sum(),
        range ->
            range.endProducer() - range.firstProducer() <= MAXIMUM_MEASURED_PRODUCER_COUNT
                ? measureRange(range)
                : estimateRange(groups, range));
  }

  /** Assumes that each producer has the same share of the range as of its group. */
  private long[] estimateRange(List<IndexGroup> groups, ExchangeRange range) {
    IndexRange partitions = IndexRange.of(range, ReadMode.PARTITIONED, readSink().partitionCount());
    long[] sizes = new long[readProducerCount()];
    for (IndexGroup group : groups) {
      double share =
          (double) Arrays.stream(group.sizes(), partitions.first(), partitions.end()).sum()
              / (double) Math.max(1, Arrays.stream(group.sizes()).sum());
      for (IndexGroup.Producer producer : group.producers()) {
        int offset = producer.batchIndex() - getFirstBatchIndex();
        if (offset >= range.firstProducer() && offset < range.endProducer()) {
          sizes[offset] = (long) Math.ceil(share * (double) producer.sizeBytes());
        }
      }
    }
    return sizes;
  }
}
