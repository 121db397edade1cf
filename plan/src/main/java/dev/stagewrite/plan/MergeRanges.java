package dev.stagewrite.plan;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.job.Stage;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The batches of a merge stage that may read each of its producers (rule 30). The producers form
 * ranges, each of which consecutive merge batches read. Immutable.
 */
public final class MergeRanges {
  /** By the batch index of each range's first producer. */
  private final NavigableMap<Integer, Readers> readersByFirstProducer = new TreeMap<>();

  /** The batches of {@code stageIndex} with indexes from {@code first} to before {@code end}. */
  public record Readers(int stageIndex, int first, int end) {}

  /** Reads the record of a merge stage. */
  public MergeRanges(JobStages stages, int stageIndex) {
    StageDecision decision = stages.readDecision(stageIndex);
    ExchangeSource source = decision.plan().findMergedSource().orElseThrow();
    List<Stage> stored = stages.getJob().getPlan().stages();
    int firstProducerIndex = stored.get(source.producerStage()).firstBatchIndex();
    int batchIndex = stored.get(stageIndex).firstBatchIndex();
    int firstReader = batchIndex;
    int firstProducer = 0;
    int endProducer = 0;
    long coveredCount = 0;
    for (BatchDescription batch : decision.listExchangeBatches()) {
      ExchangeRange range = requireNonNull(batch.ranges().get(source.viewName()));
      endProducer = Math.max(endProducer, range.endProducer());
      batchIndex++;
      // The batches never overlap, so this count tells when they cover all producers so far.
      coveredCount +=
          (long) (range.endProducer() - range.firstProducer())
              * (range.endPart() - range.firstPart());
      if (coveredCount == (long) endProducer * range.partCount()) {
        readersByFirstProducer.put(
            firstProducerIndex + firstProducer, new Readers(stageIndex, firstReader, batchIndex));
        firstReader = batchIndex;
        firstProducer = endProducer;
      }
    }
  }

  /** Returns the readers of a batch of the merged stage; empty if the exchange stays direct. */
  public Optional<Readers> findReaders(int producerBatchIndex) {
    return Optional.ofNullable(readersByFirstProducer.floorEntry(producerBatchIndex))
        .map(Map.Entry::getValue);
  }
}
