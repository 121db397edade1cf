package dev.stagewrite.cluster.messages;

import java.util.function.Consumer;

/**
 * One side of ordered, bidirectional connections.
 *
 * @param <I> the messages that this side receives
 * @param <O> the messages that this side sends
 */
@FunctionalInterface
public interface MessageEndpoint<I, O> {
  /**
   * Accepts a connection. {@code sender} must not block, and drops messages once the connection has
   * failed.
   */
  Receiver<I> acceptConnection(Consumer<O> sender);

  /** The receiving side of one connection. Its methods do not block. */
  interface Receiver<I> {
    /** Handles the next message. */
    void receiveMessage(I message);

    /** Handles the end of the connection. */
    void closeConnection();
  }
}
