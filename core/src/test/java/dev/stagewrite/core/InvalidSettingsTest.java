package dev.stagewrite.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.exchange.WorkerAddress;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mistyped setting is refused as invalid input, before any request is sent. */
class InvalidSettingsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "lake.uri=",
        "lake.uri=localhost:8181",
        "lake.uri=http://a b",
        "lake.state-location=C:\\users"
      })
  void refusesMalformedCatalogFile(String text, @TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("catalogs.properties"), text);
    Catalogs catalogs = Catalogs.fromVariables(Map.of(Catalogs.FILE_VARIABLE, file.toString()));
    assertRefusal(
        () -> catalogs.getClient(Location.parse("iceberg://lake/billing/invoices")),
        Catalogs.FILE_VARIABLE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " , "})
  void refusesEmptyListOfAllowedLocations(String text) {
    assertRefusal(
        () -> ObjectStores.fromVariables(Map.of(ObjectStores.ALLOWED_LOCATIONS_VARIABLE, text)),
        "names no location");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"encryption.key-id", "schema.name-mapping.default", "commit.retry.num-retries"})
  void refusesUnusablePropertyValueButAllowsRemoval(String key) {
    assertRefusal(() -> TableProperties.checkChanges(Map.of(key, "x")), key);
    TableProperties.checkChanges(Map.of(key, ""));
  }

  @Test
  void refusesAdvertisedHostWithPort() {
    assertRefusal(() -> new WorkerAddress(false, "localhost:8200", 8200, "1"), "without a port");
    assertThat(new WorkerAddress(false, "::1", 8200, "1").host()).isEqualTo("::1");
  }

  private static void assertRefusal(ThrowingCallable call, String expectedMessage) {
    assertThatThrownBy(call)
        .hasMessageContaining(expectedMessage)
        .isInstanceOfSatisfying(
            StagewriteException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_INPUT));
  }
}
