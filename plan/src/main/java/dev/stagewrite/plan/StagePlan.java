package dev.stagewrite.plan;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One query stage. Each of its batches runs {@code sql} over its share of the sources, and the
 * stage's result is the concatenation of the batches' results.
 *
 * <p>The batches are, in this order: those that the plan describes, which read the SPLIT scans;
 * those of each SPLIT exchange source, in the order of {@code sources}; and those of the
 * PARTITIONED sources. A batch sees no rows of the sources of the other groups, and all rows of
 * every WHOLE source. A stage with only WHOLE sources, or none, has exactly one batch.
 *
 * @param sql one SELECT over the views of {@code sources}
 * @param description what the stage does, in words for the user
 * @param estimatedInputBytes the stored size of what the stage reads
 * @param estimatedOutputBytes the stored size of what the stage writes
 * @param isOrderSensitive whether the result depends on the order of rows, so that a batch must run
 *     on one thread
 * @param hotKeys the stage's part in a plan for hot keys, if it has one
 */
public record StagePlan(
    StageKind kind,
    String sql,
    String description,
    List<StageSource> sources,
    StageSink sink,
    long estimatedInputBytes,
    long estimatedOutputBytes,
    Reproducibility reproducibility,
    boolean isOrderSensitive,
    StageHints hints,
    @Nullable HotKeyRole hotKeys) {

  /** The most stored bytes of a WHOLE source. */
  public static final long WHOLE_SOURCE_LIMIT_BYTES = 8_000_000_000L;

  /** Gives the kind CUSTOM to a stage of format version 2, which has no {@code kind}. */
  @JsonCreator
  public StagePlan {
    kind = Objects.requireNonNullElse(kind, StageKind.CUSTOM);
  }

  /** Creates a stage that has no part in a plan for hot keys. */
  public StagePlan(
      StageKind kind,
      String sql,
      String description,
      List<StageSource> sources,
      StageSink sink,
      long estimatedInputBytes,
      long estimatedOutputBytes,
      Reproducibility reproducibility,
      boolean isOrderSensitive,
      StageHints hints) {
    this(
        kind,
        sql,
        description,
        sources,
        sink,
        estimatedInputBytes,
        estimatedOutputBytes,
        reproducibility,
        isOrderSensitive,
        hints,
        null);
  }

  /** Creates a stage of the kind CUSTOM. */
  public StagePlan(
      String sql,
      String description,
      List<StageSource> sources,
      StageSink sink,
      long estimatedInputBytes,
      long estimatedOutputBytes,
      Reproducibility reproducibility,
      boolean isOrderSensitive,
      StageHints hints) {
    this(
        StageKind.CUSTOM,
        sql,
        description,
        sources,
        sink,
        estimatedInputBytes,
        estimatedOutputBytes,
        reproducibility,
        isOrderSensitive,
        hints);
  }

  /** Returns the sources that read an input. */
  public List<ScanSource> listScans() {
    return sources.stream()
        .filter(ScanSource.class::isInstance)
        .map(ScanSource.class::cast)
        .toList();
  }

  /** Returns the sources that read another stage. */
  public List<ExchangeSource> listExchanges() {
    return sources.stream()
        .filter(ExchangeSource.class::isInstance)
        .map(ExchangeSource.class::cast)
        .toList();
  }

  /** Returns the sources that read another stage in {@code mode}. */
  public List<ExchangeSource> listExchanges(ReadMode mode) {
    return listExchanges().stream().filter(source -> source.mode() == mode).toList();
  }

  /** Returns the source whose rows a stage of the kind MERGE returns. */
  public Optional<ExchangeSource> findMergedSource() {
    return kind == StageKind.MERGE ? Optional.of(listExchanges().get(0)) : Optional.empty();
  }

  /** Returns whether the stage has that part in a plan for hot keys. */
  public boolean hasRole(HotKeyRole.Type type) {
    return hotKeys != null && hotKeys.type() == type;
  }

  /** Returns whether the stage exists only for hot keys, so that it usually has no batches. */
  public boolean servesHotKeys() {
    return hotKeys != null && !hasRole(HotKeyRole.Type.CONSUMER);
  }

  /** Returns the same stage with another part in a plan for hot keys. */
  public StagePlan withHotKeys(@Nullable HotKeyRole role) {
    return new StagePlan(
        kind,
        sql,
        description,
        sources,
        sink,
        estimatedInputBytes,
        estimatedOutputBytes,
        reproducibility,
        isOrderSensitive,
        hints,
        role);
  }

  /** Returns the same stage with another sink. */
  public StagePlan withSink(StageSink otherSink) {
    return new StagePlan(
        kind,
        sql,
        description,
        sources,
        otherSink,
        estimatedInputBytes,
        estimatedOutputBytes,
        reproducibility,
        isOrderSensitive,
        hints,
        hotKeys);
  }

  /**
   * Returns the stage for a consumer that reads it SPLIT. Each batch of that may read a part of a
   * producer's rows, so a replay must not replace them in another order.
   */
  public StagePlan prepareForSplitReads() {
    Reproducibility value =
        reproducibility == Reproducibility.SAME_ROWS ? Reproducibility.NONE : reproducibility;
    return new StagePlan(
        kind,
        sql,
        description,
        sources,
        sink,
        estimatedInputBytes,
        estimatedOutputBytes,
        value,
        isOrderSensitive,
        hints,
        hotKeys);
  }

  /** Returns the same stage with another description. */
  public StagePlan withDescription(String otherDescription) {
    return new StagePlan(
        kind,
        sql,
        otherDescription,
        sources,
        sink,
        estimatedInputBytes,
        estimatedOutputBytes,
        reproducibility,
        isOrderSensitive,
        hints,
        hotKeys);
  }

  /** Returns the same stage with other sources. */
  public StagePlan withSources(List<StageSource> otherSources) {
    return new StagePlan(
        kind,
        sql,
        description,
        otherSources,
        sink,
        estimatedInputBytes,
        estimatedOutputBytes,
        reproducibility,
        isOrderSensitive,
        hints,
        hotKeys);
  }

  /**
   * Returns the same stage with {@code mapper} applied to its SQL and to its unreduced SQL. A
   * consumer loses its role, since its variant would compute something else; {@link
   * HotKeyVariants#mapSql} changes both.
   */
  public StagePlan mapSql(UnaryOperator<String> mapper) {
    String unreducedSql = hints.unreducedSql();
    return new StagePlan(
        kind,
        mapper.apply(sql),
        description,
        sources,
        sink,
        estimatedInputBytes,
        estimatedOutputBytes,
        reproducibility,
        isOrderSensitive,
        hints.withUnreducedSql(unreducedSql == null ? null : mapper.apply(unreducedSql)),
        servesHotKeys() ? hotKeys : null);
  }
}
