package dev.stagewrite.planner;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a new {@link QueryFixture}. */
abstract class QueryTestBase {
  @TempDir Path directory;
  QueryFixture fixture;

  @BeforeEach
  void openFixture() throws SQLException {
    fixture = new QueryFixture(directory);
  }

  @AfterEach
  void closeFixture() throws SQLException {
    fixture.close();
  }
}
