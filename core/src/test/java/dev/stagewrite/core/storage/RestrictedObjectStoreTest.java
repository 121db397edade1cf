package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestrictedObjectStoreTest {
  @TempDir Path directory;

  private ObjectStore createStore() {
    return ObjectStores.fromVariables(
        Map.of(
            ObjectStores.ALLOWED_LOCATIONS_VARIABLE,
            "s3://warehouse/tables, " + directory.resolve("allowed")));
  }

  @Test
  void passesRequestsBelowAnAllowedLocation() {
    Location location = Location.of(directory.resolve("allowed/table/file"));

    createStore().putObject(location, Payload.of(new byte[] {7}), WriteCondition.IF_ABSENT);

    assertThat(createStore().readObject(location)).containsExactly(7);
  }

  @Test
  void rootDirectoryAllowsEveryLocalPath() throws IOException {
    Path file = Files.write(directory.resolve("file"), new byte[] {7});
    ObjectStore store =
        ObjectStores.fromVariables(Map.of(ObjectStores.ALLOWED_LOCATIONS_VARIABLE, "s3://,/"));

    assertThat(store.readObject(Location.of(file))).containsExactly(7);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "allowed-not/file",
        "allowed/../allowed-not/file",
        "allowed/link/file",
        "allowed/link/new/file"
      })
  void refusesEveryPathToAnotherDirectory(String path) throws IOException {
    Path other = Files.createDirectory(directory.resolve("allowed-not"));
    Path file = Files.writeString(other.resolve("file"), "content");
    Files.createSymbolicLink(
        Files.createDirectory(directory.resolve("allowed")).resolve("link"), other);
    Location location = Location.of(directory).resolve(path);

    assertThatThrownBy(() -> createStore().getObject(location))
        .hasMessageContainingAll(path, "STAGEWRITE_ALLOWED_LOCATIONS");
    assertThatThrownBy(
            () ->
                createStore()
                    .deleteObjects(
                        List.of(Location.of(directory.resolve("allowed/first")), location)))
        .hasMessageContaining(path);
    assertThat(file).exists();
  }
}
