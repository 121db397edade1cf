package dev.stagewrite.query.source;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStores;
import dev.stagewrite.core.table.Environment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AllowedLocationsTest {
  @TempDir Path directory;

  private void checkAncestors(String path) {
    Map<String, String> variables =
        Map.of(ObjectStores.ALLOWED_LOCATIONS_VARIABLE, directory.resolve("allowed").toString());
    TableDirectories.checkAncestors(
        Environment.of(ObjectStores.fromVariables(variables)),
        "events",
        Location.of(directory.resolve(path)));
  }

  @Test
  void prefixNeedsNoAccessToItsAncestors() throws IOException {
    Files.createDirectories(directory.resolve("allowed/events/day=1"));
    assertThatCode(() -> checkAncestors("allowed/events/day=1")).doesNotThrowAnyException();
  }

  @Test
  void allowedTableAboveAPrefixIsStillFound() throws IOException {
    Files.createDirectories(directory.resolve("allowed/table/data"));
    Files.createDirectories(directory.resolve("allowed/table/metadata"));
    Files.writeString(directory.resolve("allowed/table/metadata/version-hint.text"), "1");
    assertThatThrownBy(() -> checkAncestors("allowed/table/data"))
        .hasMessageContaining("lies inside the Iceberg table");
  }
}
