package dev.stagewrite.query.plan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import java.util.Objects;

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
    return splits.values().stream().mapToLong(BatchInput::sumSizeBytes).sum()
        + ranges.values().stream().mapToLong(ExchangeRange::sizeBytes).sum();
  }
}
