package dev.stagewrite.cluster.http;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cluster.messages.MessageEndpoint;
import dev.stagewrite.core.Json;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.WebSocketBase;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries the messages of an endpoint over a WebSocket, as JSON. */
final class WebSocketConnections {
  /** Workers before release 0.4.0 use another path, and so cannot connect. */
  static final String WORK_PATH = "/api/v2/work";

  static final int MESSAGE_LIMIT_BYTES = 256 << 20;
  private static final Logger LOGGER = LoggerFactory.getLogger(WebSocketConnections.class);

  private WebSocketConnections() {}

  /**
   * Connects {@code endpoint} to an open socket. Call it on the socket's event loop.
   *
   * @param messageListener runs for each received message
   * @return an idempotent action that closes both; the socket's close handler must run it
   */
  static <I, O> Runnable attachEndpoint(
      WebSocketBase socket,
      MessageEndpoint<I, O> endpoint,
      Class<I> inputType,
      Runnable messageListener) {
    Context eventLoop = requireNonNull(Vertx.currentContext());
    AtomicBoolean isClosed = new AtomicBoolean();
    // Every write goes through the event loop's queue, which keeps the order of messages from
    // different threads.
    MessageEndpoint.Receiver<I> receiver =
        endpoint.acceptConnection(
            message -> {
              if (!isClosed.get()) {
                eventLoop.runOnContext(
                    unused ->
                        MessageEncoder.encodeMessage(
                            requireNonNull(message),
                            MESSAGE_LIMIT_BYTES,
                            content -> socket.writeBinaryMessage(Buffer.buffer(content))));
              }
            });
    Runnable close =
        () -> {
          if (isClosed.compareAndSet(false, true)) {
            receiver.closeConnection();
            socket.close();
          }
        };
    socket.binaryMessageHandler(
        buffer -> {
          try {
            if (!isClosed.get()) {
              messageListener.run();
              receiver.receiveMessage(Json.decodeValue(buffer.getBytes(), inputType));
            }
          } catch (RuntimeException e) {
            // The next connection starts from the worker's whole state, so nothing is lost with
            // this one.
            LOGGER.error(
                "Closing the connection to {} after a message failed", socket.remoteAddress(), e);
            close.run();
          }
        });
    socket.exceptionHandler(failure -> close.run());
    return close;
  }
}
