package dev.stagewrite.plan;

import org.jspecify.annotations.Nullable;

/**
 * The result of an earlier stage. Its view has the columns of that stage's {@link ExchangeSink}.
 * Rows arrive in the order of their producers' batch indexes. The rows of one producer batch keep
 * their order if the sink has no key columns; otherwise rows with equal keys do.
 *
 * @param inputName if not null, the view has the columns of this input instead; those that the
 *     exchange lacks are NULL
 * @param order if not null, the view is sorted instead
 */
public record ExchangeSource(
    String viewName,
    int producerStage,
    ReadMode mode,
    @Nullable String inputName,
    @Nullable RowOrder order)
    implements StageSource {
  /** Creates a source that is not sorted. */
  public ExchangeSource(
      String viewName, int producerStage, ReadMode mode, @Nullable String inputName) {
    this(viewName, producerStage, mode, inputName, null);
  }

  /** Creates a source whose view has the columns of the exchange. */
  public ExchangeSource(String viewName, int producerStage, ReadMode mode) {
    this(viewName, producerStage, mode, null);
  }
}
