package dev.stagewrite.core.maintenance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.Tombstone;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Recognizes another engine's metadata files, which have names like Stagewrite's. They share a
 * location with a table that was created while listings failed or were stale.
 */
final class ForeignMetadata {
  /** Outside a catalog, every metadata file of every release names such a manifest list. */
  private static final Pattern OWN_MANIFEST_LIST_PATTERN =
      Pattern.compile(
          "/metadata/[^/\"]+/snap-[0-9]+" + Tombstone.NAME_SUFFIX_PATTERN + "\\.avro\"");

  private ForeignMetadata() {}

  /** Returns {@code objects} without such files, and adds those to {@code unknownLocations}. */
  static List<ObjectInfo> excludeFiles(
      Table table, List<ObjectInfo> objects, Set<Location> unknownLocations) {
    List<Location> candidates =
        objects.stream()
            .map(ObjectInfo::location)
            .filter(location -> location.getName().endsWith(".metadata.json"))
            .toList();
    table
        .getEnvironment()
        .parallelism()
        .map(candidates, location -> Optional.of(location).filter(file -> isForeign(table, file)))
        .forEach(file -> file.ifPresent(unknownLocations::add));
    return objects.stream()
        .filter(object -> !unknownLocations.contains(object.location()))
        .toList();
  }

  private static boolean isForeign(Table table, Location location) {
    try {
      return table
          .getStore()
          .getObject(location)
          .filter(
              file ->
                  !OWN_MANIFEST_LIST_PATTERN.matcher(new String(file.content(), ISO_8859_1)).find())
          .map(file -> Table.parseMetadata(location, file.content()))
          .isPresent();
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.CORRUPT_DATA) {
        throw e;
      }
      // No engine can read the file, and a damaged table must be removable.
      return false;
    }
  }
}
