package dev.stagewrite.core.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.TableDefinition;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a producer declares before any batch runs.
 *
 * @param definition the output schema and partition spec, from {@link SchemaAssigner}
 * @param readsTable whether the output depends on the table itself, which forbids a rebase
 * @param isDeterministic false if two attempts of a batch may cover different rows; such attempts
 *     are staged under a generation
 * @param stages in topological order
 * @param producer the producer's own description of the job; the protocol only stores it
 * @param attachments named files that are stored with the plan
 * @param properties the table properties that the commit sets
 * @param rewrite present exactly if {@link WriteMode#isRewrite}
 */
public record JobDefinition(
    WriteMode mode,
    TableDefinition definition,
    boolean readsTable,
    boolean isDeterministic,
    List<StageDefinition> stages,
    JsonNode producer,
    Map<String, Payload> attachments,
    Map<String, String> properties,
    @Nullable Rewrite rewrite) {
  /** Copies the caller's collections. */
  public JobDefinition {
    stages = List.copyOf(stages);
    producer = producer.deepCopy();
    attachments = Map.copyOf(attachments);
    properties = Map.copyOf(properties);
  }

  /** Defines a job without a {@link Rewrite}. */
  public JobDefinition(
      WriteMode mode,
      TableDefinition definition,
      boolean readsTable,
      boolean isDeterministic,
      List<StageDefinition> stages,
      JsonNode producer,
      Map<String, Payload> attachments,
      Map<String, String> properties) {
    this(
        mode,
        definition,
        readsTable,
        isDeterministic,
        stages,
        producer,
        attachments,
        properties,
        null);
  }

  /**
   * Defines a job of one stage, or of two if {@code intermediateBatchCount} is positive.
   *
   * @param intermediateBatchCount the number of leading batches whose files only feed later batches
   *     and are not published
   * @param batchInputs one description for each batch; its size is the batch count
   */
  public JobDefinition(
      WriteMode mode,
      TableDefinition definition,
      boolean readsTable,
      boolean isDeterministic,
      int intermediateBatchCount,
      JsonNode producer,
      List<?> batchInputs,
      Map<String, Payload> attachments) {
    this(
        mode,
        definition,
        readsTable,
        isDeterministic,
        defineStages(batchInputs, intermediateBatchCount),
        producer,
        attachments,
        Map.of());
  }

  /**
   * Returns a definition for a deterministic producer that identifies its batches by index alone.
   */
  public static JobDefinition of(WriteMode mode, TableDefinition definition, int batchCount) {
    return new JobDefinition(
        mode,
        definition,
        false,
        true,
        0,
        Json.MAPPER.createObjectNode(),
        Collections.nCopies(PlanWriter.checkBatchCount(batchCount), Map.of()),
        Map.of());
  }

  /** Returns a copy whose table gets {@code newDefinition}. */
  public JobDefinition withDefinition(TableDefinition newDefinition) {
    return new JobDefinition(
        mode,
        newDefinition,
        readsTable,
        isDeterministic,
        stages,
        producer,
        attachments,
        properties,
        rewrite);
  }

  /** Returns a copy whose commit sets {@code newProperties}. */
  public JobDefinition withProperties(Map<String, String> newProperties) {
    return new JobDefinition(
        mode,
        definition,
        readsTable,
        isDeterministic,
        stages,
        producer,
        attachments,
        newProperties,
        rewrite);
  }

  /** Returns a copy that replaces files of the version that its planner was given. */
  public JobDefinition withRewrite(Rewrite newRewrite) {
    return new JobDefinition(
        mode,
        definition,
        readsTable,
        isDeterministic,
        stages,
        producer,
        attachments,
        properties,
        newRewrite);
  }

  /** Returns a copy that stores {@code newAttachments} with its plan. */
  public JobDefinition withAttachments(Map<String, Payload> newAttachments) {
    return new JobDefinition(
        mode,
        definition,
        readsTable,
        isDeterministic,
        stages,
        producer,
        newAttachments,
        properties,
        rewrite);
  }

  /** Returns a copy with other stages, which {@code newProducer} describes. */
  public JobDefinition withStages(List<StageDefinition> newStages, JsonNode newProducer) {
    return new JobDefinition(
        mode,
        definition,
        readsTable,
        isDeterministic,
        newStages,
        newProducer,
        attachments,
        properties,
        rewrite);
  }

  /** Returns the batch descriptions of all stages. */
  public List<?> batchInputs() {
    return stages.stream().flatMap(stage -> stage.batchInputs().stream()).toList();
  }

  private static List<StageDefinition> defineStages(List<?> inputs, int intermediateCount) {
    return intermediateCount == 0
        ? List.of(StageDefinition.ofFixed(inputs, List.of(), true))
        : List.of(
            StageDefinition.ofFixed(inputs.subList(0, intermediateCount), List.of(), false),
            StageDefinition.ofFixed(
                inputs.subList(intermediateCount, inputs.size()), List.of(0), true));
  }
}
