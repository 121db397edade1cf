package dev.stagewrite.flight;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.cluster.api.Failure;
import java.util.function.Supplier;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.ErrorFlightMetadata;
import org.apache.arrow.flight.FlightRuntimeException;

/** Converts failures to the statuses that clients see. */
final class FlightErrors {
  /** The message is a trailer, and clients refuse over 8 KiB of those after percent-encoding. */
  private static final int MESSAGE_LIMIT_BYTES = 2000;

  /** Tells Stagewrite's JDBC driver that it may stage the statement again. */
  private static final String OUTDATED_PLAN_TRAILER = "stagewrite-plan-outdated";

  private FlightErrors() {}

  /** Returns the result of {@code action}, and converts its failure. */
  static <T> T convertFailure(Supplier<T> action) {
    try {
      return action.get();
    } catch (RuntimeException e) {
      throw toFlightException(e);
    }
  }

  /** No status is UNAVAILABLE, after which a client may repeat a write that has committed. */
  static FlightRuntimeException toFlightException(Throwable thrown) {
    if (thrown instanceof FlightRuntimeException converted) {
      return converted;
    }
    Failure failure = Failure.of(thrown);
    CallStatus status =
        switch (failure.code()) {
          case INVALID_INPUT, DATA_ERROR, RESULT_NOT_DETERMINED -> CallStatus.INVALID_ARGUMENT;
          case OUTCOME_UNKNOWN -> CallStatus.UNKNOWN;
          default -> CallStatus.INTERNAL;
        };
    if (failure.isPlanOutdated()) {
      ErrorFlightMetadata trailers = new ErrorFlightMetadata();
      trailers.insert(OUTDATED_PLAN_TRAILER, "true");
      status = status.withMetadata(trailers);
    }
    byte[] message = failure.message().getBytes(UTF_8);
    return status
        .withDescription(
            message.length <= MESSAGE_LIMIT_BYTES
                ? failure.message()
                : new String(message, 0, MESSAGE_LIMIT_BYTES, UTF_8) + "...")
        .toRuntimeException();
  }
}
