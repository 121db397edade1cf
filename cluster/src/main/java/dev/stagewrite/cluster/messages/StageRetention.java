package dev.stagewrite.cluster.messages;

import dev.stagewrite.core.exchange.ExchangeDirectory;

/**
 * Tells a worker whether to keep its exchange files of a stage, so that it need not poll the store.
 *
 * @param isReleased if false, the stage is retained until another message releases it, its job is
 *     among the {@code endedPlans}, or the worker's active coordinator changes
 */
public record StageRetention(ExchangeDirectory.Owner stage, boolean isReleased) {}
