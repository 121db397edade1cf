package dev.stagewrite.core.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.table.TableDefinition;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * What a producer declares before any batch runs.
 *
 * @param definition the output schema and partition spec, from {@link SchemaAssigner}
 * @param readsTable whether the output depends on the table itself, which forbids a rebase
 * @param isDeterministic false if two attempts of a batch may cover different rows; such attempts
 *     are staged under a generation
 * @param intermediateBatchCount the number of leading batches whose files only feed later batches
 *     and are not published
 * @param producer the producer's own description of the job; the protocol only stores it
 * @param batchInputs one description for each batch; its size is the batch count
 * @param attachments named files that are stored with the plan
 */
public record JobDefinition(
    WriteMode mode,
    TableDefinition definition,
    boolean readsTable,
    boolean isDeterministic,
    int intermediateBatchCount,
    JsonNode producer,
    List<?> batchInputs,
    Map<String, Payload> attachments) {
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
        Collections.nCopies(batchCount, Map.of()),
        Map.of());
  }
}
