package dev.stagewrite.core.exchange;

/**
 * How the processes of one worker store and fetch exchange data.
 *
 * @param directory the path of the {@link ExchangeDirectory} that is served at {@code address}
 */
public record ExchangeSettings(ExchangeMode mode, String directory, WorkerAddress address) {}
