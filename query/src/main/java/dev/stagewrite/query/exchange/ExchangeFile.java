package dev.stagewrite.query.exchange;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.storage.Payload;

/**
 * The rows that one batch wrote to an exchange, ready for upload.
 *
 * @param description the {@code producer} of the batch's record
 * @param cleanup deletes the local files behind {@code payload}
 */
public record ExchangeFile(
    Payload payload, long rowCount, JsonNode description, Runnable cleanup) {}
