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

class WarmEnginePoolTest {
  @Test
  void startsOneEngineForEachTakenEngineUpToTheLimit(@TempDir Path directory) throws IOException {
    EngineSettings settings = EngineSettings.of(directory, 1);
    try (WarmEnginePool pool = new WarmEnginePool(2)) {
      for (int index = 0; index < 3; index++) {
        pool.takeEngine(settings).close();
      }
      pool.refillPool();
      List<Path> idlePaths;
      try (Stream<Path> paths = Files.walk(directory)) {
        idlePaths = paths.toList();
      }
      for (int index = 0; index < 3; index++) {
        try (Engine engine = pool.takeEngine(settings)) {
          assertThat(idlePaths.contains(engine.getDirectory())).isEqualTo(index < 2);
        }
      }
    }
  }

  @Test
  void returnsUnusedEngineInRequestedTimeZoneAndLeavesNoFiles(@TempDir Path directory) {
    try (WarmEnginePool pool = new WarmEnginePool(1)) {
      for (String timeZone : List.of("UTC", "UTC", "Asia/Tokyo")) {
        try (Engine engine =
            pool.takeEngine(EngineSettings.of(directory, 1).withTimeZone(timeZone))) {
          engine.execute("CREATE TABLE settings AS SELECT current_setting('TimeZone')");
          List<String> timeZones = engine.query("FROM settings", row -> row.getString(1));
          assertThat(timeZones).containsExactly(timeZone);
        }
        pool.refillPool();
        assertThat(directory).isNotEmptyDirectory();
      }
    }
    assertThat(directory).isEmptyDirectory();
  }
}
