package dev.stagewrite.cluster.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.EngineSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpareEnginesTest {
  @Test
  void startsOneSpareForEachTakenEngineUpToTheLimit(@TempDir Path directory) throws IOException {
    EngineSettings settings = EngineSettings.of(directory, 1);
    try (SpareEngines spares = new SpareEngines(2)) {
      for (int index = 0; index < 3; index++) {
        spares.takeEngine(settings).close();
      }
      spares.replenishSpares();
      List<Path> sparePaths;
      try (Stream<Path> paths = Files.walk(directory)) {
        sparePaths = paths.toList();
      }
      for (int index = 0; index < 3; index++) {
        try (Engine engine = spares.takeEngine(settings)) {
          assertThat(sparePaths.contains(engine.getDirectory())).isEqualTo(index < 2);
        }
      }
    }
  }

  @Test
  void returnsUnusedEngineInRequestedTimeZoneAndLeavesNoFiles(@TempDir Path directory) {
    try (SpareEngines spare = new SpareEngines(1)) {
      for (String timeZone : List.of("UTC", "UTC", "Asia/Tokyo")) {
        try (Engine engine =
            spare.takeEngine(EngineSettings.of(directory, 1).withTimeZone(timeZone))) {
          engine.execute("CREATE TABLE settings AS SELECT current_setting('TimeZone')");
          List<String> timeZones = engine.query("FROM settings", row -> row.getString(1));
          assertThat(timeZones).containsExactly(timeZone);
        }
        spare.replenishSpares();
        assertThat(directory).isNotEmptyDirectory();
      }
    }
    assertThat(directory).isEmptyDirectory();
  }
}
