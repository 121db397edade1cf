package dev.stagewrite.planner.source;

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
        Map.of(
            ObjectStores.ALLOWED_LOCATIONS_VARIABLE,
            directory.resolve("allowed") + "," + directory.resolve("data"),
            Environment.PLAIN_PREFIXES_VARIABLE,
            "s3://other, "
                + directory.resolve("data/plain")
                + ","
                + directory.resolve("allowed/table"));
    TableDirectories.checkAncestors(
        Environment.fromVariables(variables), "events", Location.of(directory.resolve(path)));
  }

  @Test
  void prefixNeedsNoAccessToItsAncestors() throws IOException {
    Files.createDirectories(directory.resolve("allowed/events/day=1"));
    assertThatCode(() -> checkAncestors("allowed/events/day=1")).doesNotThrowAnyException();
  }

  @Test
  void dataDirectoryOfDeniedAncestorNeedsDeclaration() throws IOException {
    Files.createDirectories(directory.resolve("data/plain/events"));

    assertThatCode(() -> checkAncestors("data/plain/events")).doesNotThrowAnyException();
    assertThatThrownBy(() -> checkAncestors("data/plain2"))
        .hasMessageContaining(Environment.PLAIN_PREFIXES_VARIABLE);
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
