package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalFileNameTest {
  @ParameterizedTest
  @ValueSource(strings = {"k%F6ln.parquet", "k%F6ln/0.parquet"})
  void refusesToListUndecodableName(String escapedName, @TempDir Path root) throws IOException {
    Path path = Path.of(URI.create(root.toUri() + escapedName));
    Files.createDirectories(path.resolveSibling(""));
    Files.writeString(path, "rows");
    LocalObjectStore store = new LocalObjectStore();
    assertThatThrownBy(() -> store.listPage(Location.of(root), ObjectStore.Depth.DESCENDANTS, null))
        .hasMessageContainingAll(root + "/k", "Rename it");
    assertThat(path).exists();
  }

  @ParameterizedTest
  @ValueSource(strings = {".k%F6ln.txt", "_k%F6ln/0.parquet", ".trash/k%F6ln.parquet"})
  void omitsUndecodableHiddenName(String escapedName, @TempDir Path root) throws IOException {
    Path path = Path.of(URI.create(root.toUri() + escapedName));
    Files.createDirectories(path.resolveSibling(""));
    Files.writeString(path, "notes");
    Path dataPath = Files.writeString(root.resolve("0.parquet"), "rows");
    assertThat(
            new LocalObjectStore()
                .listPage(Location.of(root), ObjectStore.Depth.DESCENDANTS, null)
                .objects())
        .extracting(ObjectInfo::location)
        .containsExactly(Location.of(dataPath));
  }
}
