package dev.stagewrite.core.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.storage.Location;

/** Makes the objects of a table look as if release 0.1.0 had written them. */
public final class ReleasedFormat {
  private ReleasedFormat() {}

  /** Removes the pointer records, every checksum of a file and the table UUID of every state. */
  public static void downgradeTable(TestTable fixture) {
    for (String path : fixture.listPaths("")) {
      Location location = TestTable.LOCATION.resolve(path);
      String content = new String(fixture.store.readObject(location), ISO_8859_1);
      if (path.startsWith("_pointers/")) {
        fixture.store.getObjects().remove(location);
      } else if (path.startsWith("_states/")) {
        fixture.table.writeFile(
            location,
            content
                .replaceFirst("3,\"crc32c\":-?\\d+", "1")
                .replaceAll(",\"(generations\":\\[.*?]|tableUuid\":\".*?\"|isExpired\":\\w+)", "")
                .getBytes(ISO_8859_1));
      } else if (path.startsWith("metadata/")) {
        // A name of the same length keeps the lengths that manifest lists state.
        fixture.table.writeFile(
            location,
            content.replaceFirst("stagewrite(.)crc32c", "stagewrite$1unused").getBytes(ISO_8859_1));
      }
    }
  }

  /** Encodes {@code value} in the envelope of another {@code formatVersion}. */
  public static byte[] encodeRecord(int formatVersion, Object value) {
    byte[] content = Json.encodeValue(value);
    String checksum =
        formatVersion == 1
            ? ""
            : ",\"crc32c\":" + Digests.computeCrc32c(content, 0, content.length);
    return "{\"formatVersion\":%d%s,\"value\":%s}"
        .formatted(formatVersion, checksum, new String(content, UTF_8))
        .getBytes(UTF_8);
  }
}
