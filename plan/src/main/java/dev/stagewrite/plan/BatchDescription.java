package dev.stagewrite.plan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;

/**
 * The rows that one batch reads of the sources that are not WHOLE, by view name. A view without an
 * entry has no rows.
 */
public record BatchDescription(
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, BatchInput> splits,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, ExchangeRange> ranges) {
  /** The description of a batch that reads only WHOLE sources. */
  public static final BatchDescription EMPTY = new BatchDescription(Map.of());

  /** Replaces the maps that JSON omits by empty ones. */
  @JsonCreator
  public BatchDescription {
    splits = Objects.requireNonNullElse(splits, Map.of());
    ranges = Objects.requireNonNullElse(ranges, Map.of());
  }

  /** Describes a batch that reads SPLIT scans. */
  public BatchDescription(Map<String, BatchInput> splits) {
    this(splits, Map.of());
  }

  /** Returns the description of a batch that reads one SPLIT scan. */
  public static BatchDescription of(String viewName, BatchInput split) {
    return new BatchDescription(Map.of(viewName, split));
  }

  /** Returns the number of stored bytes that the batch covers. */
  public long sumSizeBytes() {
    // Planning calls this several times for each batch, where streams would take most of its time.
    long sizeBytes = 0;
    for (BatchInput split : splits.values()) {
      sizeBytes += split.sumSizeBytes();
    }
    for (ExchangeRange range : ranges.values()) {
      sizeBytes += range.sizeBytes();
    }
    return sizeBytes;
  }

  /** Names the input of this batch of {@code stage}, for messages. */
  public String describeInput(StagePlan stage) {
    StringJoiner names = new StringJoiner(", ").setEmptyValue("the only batch of its query stage");
    splits.values().forEach(split -> names.add(split.describeInput()));
    for (ExchangeSource source : stage.listExchanges()) {
      ExchangeRange range = ranges.get(source.viewName());
      if (range != null && source.mode() != ReadMode.BY_SPLIT) {
        names.add(
            source.mode() == ReadMode.PARTITIONED
                ? "exchange partitions %s-%s of %s from query stage %s"
                    .formatted(
                        range.firstPart(),
                        range.endPart() - 1,
                        range.partCount(),
                        source.producerStage())
                : "rows of %s batches of query stage %s"
                    .formatted(
                        range.endProducer() - range.firstProducer(), source.producerStage()));
      }
    }
    return names.toString();
  }
}
