package dev.stagewrite.core.table;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;

/** Refuses a location at which readers could not use a new table. */
public final class NewTableChecker {
  private NewTableChecker() {}

  /** Refuses a location that readers would parse as a URI with a query or a fragment. */
  public static void checkName(Location location) {
    if (location.uri().contains("#") || location.uri().contains("?")) {
      throw StagewriteException.ofInvalidInput(
          "Table location %s contains '#' or '?', which pyiceberg and other readers take for the start of a URI fragment or query",
          location);
    }
  }
}
