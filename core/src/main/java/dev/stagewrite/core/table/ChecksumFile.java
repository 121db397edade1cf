package dev.stagewrite.core.table;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import java.util.Map;

/**
 * The CRC32C of each data file in one manifest, by file name. Iceberg has no field for it, so it is
 * stored beside the manifest and lives as long as the manifest does.
 */
public record ChecksumFile(Map<String, Integer> crc32cByName) {
  /** Returns the location of a manifest's checksum file. */
  public static Location getLocation(Location manifest) {
    return new Location(manifest + ".checksums");
  }

  /** Reads a manifest's checksum file. */
  public static ChecksumFile read(ObjectStore store, Location manifest) {
    return Json.decodeRecord(
        store.readObject(getLocation(manifest)), ChecksumFile.class, getLocation(manifest));
  }
}
