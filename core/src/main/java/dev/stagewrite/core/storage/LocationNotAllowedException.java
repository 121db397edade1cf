package dev.stagewrite.core.storage;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.List;

/** A request was not sent, because its location is outside those that the node may access. */
public final class LocationNotAllowedException extends StagewriteException {
  private static final long serialVersionUID = 1;

  LocationNotAllowedException(
      Location location, List<Location> allowedLocations, boolean allowsAllBuckets) {
    super(
        ErrorCode.INVALID_INPUT,
        "Location %s is outside this node's %s: %s%s"
            .formatted(
                location,
                ObjectStores.ALLOWED_LOCATIONS_VARIABLE,
                allowedLocations,
                allowsAllBuckets
                    ? " and every bucket. To allow a directory, set the variable to 's3://,DIRECTORY' on every node"
                    : ""),
        null);
  }
}
