package dev.stagewrite.exchange;

import dev.stagewrite.core.storage.Payload;

/**
 * The rows that one batch wrote to an exchange, ready for upload.
 *
 * @param description the {@code producer} of the batch's record
 */
public record ExchangeFile(Payload payload, long rowCount, ExchangeOutput description) {}
