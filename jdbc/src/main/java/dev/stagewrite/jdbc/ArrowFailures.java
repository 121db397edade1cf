package dev.stagewrite.jdbc;

import java.sql.SQLException;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.FlightStatusCode;

/** Converts the failures of Arrow's driver, which are often unchecked and quote the envelope. */
final class ArrowFailures {
  /** A coordinator says this of a write that it knows not to have committed. */
  private static final String UNPUBLISHED_PHRASE = "' published nothing: ";

  private static final String OUTDATED_PLAN_TRAILER = "stagewrite-plan-outdated";

  private static final String UNKNOWN_OUTCOME_STATE = "08007";

  private ArrowFailures() {}

  /**
   * Returns {@code failure} with the message of the coordinator or the transport, if it has one.
   */
  static SQLException convertFailure(Throwable failure) {
    Throwable cause =
        Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
            .filter(FlightRuntimeException.class::isInstance)
            .findFirst()
            .orElse(failure);
    return cause instanceof SQLException converted
        ? converted
        : new SQLException(Objects.toString(cause.getMessage(), cause.toString()), cause);
  }

  /** Returns whether a coordinator refused the statement of a converted {@code failure}. */
  static boolean isInvalidArgument(SQLException failure) {
    return failure.getCause() instanceof FlightRuntimeException cause
        && cause.status().code() == FlightStatusCode.INVALID_ARGUMENT;
  }

  /** Returns whether a commit was refused because a view, a macro or an input has changed. */
  static boolean isOutdatedPlan(SQLException failure) {
    return failure.getCause() instanceof FlightRuntimeException cause
        && cause.status().metadata().containsKey(OUTDATED_PLAN_TRAILER);
  }

  /** Converts the failure of a call that only stages the write of {@code scriptId}. */
  static SQLException convertStagingFailure(Throwable failure, String scriptId) {
    SQLException converted = convertFailure(failure);
    return String.valueOf(converted.getMessage()).contains(UNPUBLISHED_PHRASE)
        ? converted
        : new SQLException(
            "Job '" + scriptId + "-1" + UNPUBLISHED_PHRASE + converted.getMessage(), converted);
  }

  /** Converts the failure of a call that commits the write of {@code scriptId}. */
  static SQLException convertWriteFailure(Throwable failure, String scriptId) {
    SQLException converted = convertFailure(failure);
    return String.valueOf(converted.getMessage()).contains(UNPUBLISHED_PHRASE)
        ? converted
        : new SQLException(
            "The outcome of the write with the job id '%s-1' is unknown. Before you repeat it, run 'stagewrite job abort' with that id, which ends the job or reports its version. Cause: %s"
                .formatted(scriptId, converted.getMessage()),
            UNKNOWN_OUTCOME_STATE,
            converted);
  }
}
