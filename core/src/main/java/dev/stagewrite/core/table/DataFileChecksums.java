package dev.stagewrite.core.table;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.RecordFormat;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.apache.iceberg.DataFile;
import org.jspecify.annotations.Nullable;

/**
 * The CRC32C of each data file of one manifest. Iceberg has no field for it, so a property of the
 * manifest's header lists them in the order of its entries. A manifest of release 0.1.0 has them in
 * a separate file, which another engine's orphan cleaner may have deleted.
 */
public final class DataFileChecksums {
  private static final String PROPERTY = "stagewrite.data-file-crc32cs";

  private record ChecksumFile(Map<String, Integer> crc32cByName) {}

  private final List<String> valuesByPosition;
  private final Map<String, Integer> valuesByName;

  private DataFileChecksums(List<String> valuesByPosition, Map<String, Integer> valuesByName) {
    this.valuesByPosition = valuesByPosition;
    this.valuesByName = valuesByName;
  }

  /** Returns the header property for one checksum of each entry, which is null if unknown. */
  public static Map<String, String> encodeProperty(List<@Nullable Integer> checksums) {
    StringJoiner values = new StringJoiner(",");
    for (Integer checksum : checksums) {
      values.add(checksum == null ? "" : HexFormat.of().toHexDigits(checksum));
    }
    return Map.of(PROPERTY, values.toString());
  }

  /** Returns the location of the separate file that a manifest of release 0.1.0 has. */
  public static Location getSeparateFile(Location manifest) {
    return new Location(manifest + ".checksums");
  }

  /** Reads the checksums of the manifest that has {@code content}. */
  public static DataFileChecksums read(ObjectStore store, Location manifest, byte[] content) {
    String values = AvroHeader.readProperties(manifest, content).get(PROPERTY);
    if (values != null) {
      return new DataFileChecksums(List.of(values.split(",", -1)), Map.of());
    }
    Location file = getSeparateFile(manifest);
    return new DataFileChecksums(
        List.of(),
        store
            .getObject(file)
            .map(
                object ->
                    RecordFormat.of("checksums", ChecksumFile.class)
                        .decodeRecord(object.content(), file)
                        .crc32cByName())
            .orElse(Map.of()));
  }

  /** Returns the checksum of a file that was read from the manifest, or null if it is unknown. */
  public @Nullable Integer getCrc32c(DataFile file) {
    if (valuesByPosition.isEmpty()) {
      return valuesByName.get(Location.parse(file.location()).getName());
    }
    String value = valuesByPosition.get(Math.toIntExact(file.pos()));
    return value.isEmpty() ? null : HexFormat.fromHexDigits(value);
  }
}
