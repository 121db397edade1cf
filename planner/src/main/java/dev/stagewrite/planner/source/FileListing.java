package dev.stagewrite.planner.source;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import java.util.List;
import java.util.stream.Stream;

/**
 * The files of an input, in input order.
 *
 * @param problems what refuses a query, unless its filters exclude the directory of the problem
 */
record FileListing(List<ObjectInfo> files, List<Problem> problems) {
  static final FileListing EMPTY = new FileListing(List.of(), List.of());

  /** Why the directory that contains {@code location} could give missing or repeated rows. */
  record Problem(Location location, String message) {}

  /** Returns the locations of the files and of the problems. */
  List<Location> listLocations() {
    return Stream.concat(
            files.stream().map(ObjectInfo::location), problems.stream().map(Problem::location))
        .toList();
  }
}
