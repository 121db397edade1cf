package dev.stagewrite.core.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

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
                .replaceFirst("2,\"crc32c\":-?\\d+", "1")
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
}
