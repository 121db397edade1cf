package dev.stagewrite.cluster.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.EngineSettings;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpareEngineTest {
  @Test
  void returnsUnusedEngineInRequestedTimeZoneAndLeavesNoFiles(@TempDir Path directory) {
    try (SpareEngine spare = new SpareEngine()) {
      for (String timeZone : List.of("UTC", "UTC", "Asia/Tokyo")) {
        try (Engine engine =
            spare.takeEngine(EngineSettings.of(directory, 1).withTimeZone(timeZone))) {
          engine.execute("CREATE TABLE settings AS SELECT current_setting('TimeZone')");
          List<String> timeZones = engine.query("FROM settings", row -> row.getString(1));
          assertThat(timeZones).containsExactly(timeZone);
        }
        spare.replenishSpare();
        assertThat(directory).isNotEmptyDirectory();
      }
    }
    assertThat(directory).isEmptyDirectory();
  }
}
