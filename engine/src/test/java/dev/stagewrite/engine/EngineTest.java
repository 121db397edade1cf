package dev.stagewrite.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class EngineTest {
  private static final String SPILLING_SQL =
      "SELECT count(*) FROM (SELECT DISTINCT md5(range::VARCHAR) FROM range(1500000))";
  @TempDir Path root;

  @Test
  void deniesFilesOutsideItsDirectoryAndSettingChanges() throws IOException {
    Path outside = Files.writeString(root.resolve("outside.csv"), "a\n1\n");
    try (Engine engine = new Engine(root, 1)) {
      for (String sql :
          List.of(
              "FROM read_csv(" + Sql.quoteLiteral(outside) + ")",
              "COPY (SELECT 1) TO " + Sql.quoteLiteral(root.resolve("new.csv")),
              "SET enable_external_access = true")) {
        assertThatThrownBy(() -> engine.execute(sql))
            .extracting(StagewriteException::getCodeOf)
            .isEqualTo(ErrorCode.INVALID_INPUT);
      }
      engine.execute(
          "COPY (SELECT 1) TO " + Sql.quoteLiteral(engine.getDirectory().resolve("new.csv")));
    }
    assertThat(root.toFile().list()).containsExactly("outside.csv");
  }

  @Test
  void runsRepeatedConstantQueryOnce() {
    try (Engine engine = new Engine(root, 1)) {
      engine.execute("CREATE SEQUENCE executions");
      String sql = "SELECT nextval('executions')::VARCHAR";

      assertThat(Stream.of(sql, sql, "SELECT 'other'", sql).map(engine::queryConstant))
          .containsExactly("1", "1", "other", "2");
    }
  }

  @Test
  void appliesTimeZoneAndRefusesUnknownOne() {
    try (Engine engine = new Engine(EngineSettings.of(root, 1).withTimeZone("Asia/Tokyo"))) {
      assertThat(
              engine.query(
                  "SELECT hour(TIMESTAMPTZ '2027-01-01 00:00:00+00')", row -> row.getInt(1)))
          .containsExactly(9);
    }
    assertThatThrownBy(() -> new Engine(EngineSettings.of(root, 1).withTimeZone("Mars/Base")))
        .hasMessageContaining("Mars/Base")
        .extracting(StagewriteException::getCodeOf)
        .isEqualTo(ErrorCode.INVALID_INPUT);
    assertThat(root).isEmptyDirectory();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void scansParquetInTheRecursivePartOfACteOnOneThread() {
    try (Engine engine = new Engine(root, 1)) {
      String file = Sql.quoteLiteral(engine.getDirectory().resolve("edges.parquet"));
      engine.execute("COPY (SELECT range AS parent, range + 1 AS child FROM range(3)) TO " + file);
      assertThat(
              engine.query(
                  """
                  WITH RECURSIVE nodes(id) AS (
                    SELECT 0::BIGINT UNION ALL SELECT child FROM nodes JOIN %s ON id = parent)
                  FROM nodes"""
                      .formatted(file),
                  row -> row.getInt(1)))
          .containsExactlyInAnyOrder(0, 1, 2, 3);
    }
  }

  @Test
  void reportsConversionErrorAsInvalidInput() {
    try (Engine engine = new Engine(root, 1)) {
      assertThatThrownBy(
              () ->
                  engine.query(
                      "SELECT CASE WHEN range = 2900000 THEN 'x' ELSE '1' END::INT FROM range(3000000)",
                      row -> 0))
          .extracting(StagewriteException::getCodeOf)
          .isEqualTo(ErrorCode.INVALID_INPUT);
    }
  }

  @Test
  void spillsAboveMemoryLimitAndFailsAboveSpillLimit() {
    EngineSettings settings = EngineSettings.of(root, 1).withMemoryLimitBytes(48 << 20);
    try (Engine engine = new Engine(settings)) {
      assertThat(engine.query(SPILLING_SQL, row -> row.getInt(1))).containsExactly(1_500_000);
    }
    try (Engine engine = new Engine(settings.withSpillLimitBytes(1 << 20))) {
      assertThatThrownBy(() -> engine.query(SPILLING_SQL, row -> 0))
          .hasMessageContaining("max_temp_directory_size");
    }
  }

  @Test
  void cancelFailsRunningQueryAndLaterQueries() throws SQLException {
    try (Engine engine = new Engine(root, 1);
        Statement statement = engine.getConnection().createStatement()) {
      engine.cancel();
      // The statement starts after the first interrupt, so only a repeated one can stop it.
      assertThatThrownBy(
              () -> statement.execute("SELECT max(hash(range)) FROM range(100000000000)"))
          .hasMessageContaining("nterrupt");
      assertThatThrownBy(() -> engine.execute("SELECT 1")).hasMessageContaining("cancelled");
    }
  }

  @Test
  void opensAfterFailureToCreateScratchDirectory() throws IOException {
    Path directory;
    try (ScratchSpace space = ScratchSpace.open(root)) {
      directory = space.createDirectory().getParent();
    }
    // Like a full disk, this allows the lock file but not the directory.
    Files.createFile(directory);
    assertThatThrownBy(() -> ScratchSpace.open(root))
        .hasMessageContaining("Cannot create a scratch directory");
    Files.delete(directory);
    try (ScratchSpace space = ScratchSpace.open(root)) {
      assertThat(space.createDirectory()).hasParent(directory);
    }
  }

  @Test
  void choosesMemoryRootOnlyIfTheDiskLacksSpace() {
    assertThat(ScratchSpace.chooseRoot(root, 1)).isEqualTo(root);
    assertThat(ScratchSpace.chooseRoot(root, Long.MAX_VALUE))
        .isEqualTo(ScratchSpace.findMemoryRoot().orElse(root));
  }

  @Test
  void deletesOnlyScratchDirectoriesWhoseLockIsFree() throws IOException {
    for (String name : List.of("stagewrite-scratch-dead", "stagewrite-scratch-alive")) {
      Files.writeString(Files.createDirectory(root.resolve(name)).resolve("spill"), "content");
      Files.createFile(root.resolve(name + ".lock"));
    }
    try (FileChannel channel =
        FileChannel.open(root.resolve("stagewrite-scratch-alive.lock"), StandardOpenOption.WRITE)) {
      channel.lock();
      new Engine(root, 1).close();
    }
    assertThat(root.toFile().list())
        .containsExactlyInAnyOrder("stagewrite-scratch-alive", "stagewrite-scratch-alive.lock");
  }
}
